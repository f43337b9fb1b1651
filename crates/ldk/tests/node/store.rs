//! How much room B's store takes.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::{FutureExt, future::join_all};
use lab::Cluster;
use ldk_rig::{
    closes, faults,
    payments::{self, Path},
    scene::{self, Guarded},
};
use lightning::util::{persist::KVStore, ser::Writeable};
use trace::{Op, Party};

fn route(world: &mut Guarded, path: &mut Path, count: u32) -> Result<()> {
    payments::route(world, path, (count, payments::WINDOW), |_, _| Ok(()))
}

fn monitor_bytes(world: &Guarded, path: &Path) -> Result<usize> {
    Ok(world.b().monitors.get_monitor(path.bc.id).ok().context("B has no monitor")?.encode().len())
}

pub fn blocks_during_an_outage_do_not_fill_the_store(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    route(&mut world, &mut path, 200)?;
    world.save_b()?;
    // Each monitor and its updates count five times its size at most, and the two have the same.
    let quota = 40 * monitor_bytes(&world, &path)?;
    world.store_of_b().set_quota(quota as u64);
    cluster.apply(&faults::partition(&[Party::Client]))?;
    world.mine(1)?;
    world.mine(200)?;
    cluster.apply(&Op::Heal)?;
    let payment = world.pay_from_b(&path.bc, 5_000)?;
    world.run_until("a payment", |world| world.has_ended(&payment))?;
    ensure!(!world.has_alarm("the node's store takes"), "{:?}", world.b().notices);
    world.save_b()?;
    world.replace_b()?;
    world.connect_b()
}

pub fn writes_that_wait_count_as_much_as_saved_ones(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let store = world.store_of_b();
    store.set_quota(16 << 20);
    cluster.apply(&faults::partition(&[Party::Client]))?;
    let writes: Vec<_> =
        (0..400).map(|key| store.write("app", "", &key.to_string(), vec![7; 30_000])).collect();
    cluster.apply(&Op::Heal)?;
    let taken = pollster::block_on(join_all(writes)).iter().flatten().count();
    world.run_for(Duration::from_millis(300))?;
    // Each counts four times.
    ensure!((120..=125).contains(&taken), "{taken} writes were taken");
    Ok(())
}

pub fn a_monitor_grows_by_at_most_169_bytes_for_a_lone_payment(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    (0..2).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    let before = monitor_bytes(&world, &path)?;
    let stock_bytes =
        |world: &Guarded, id| world.a.monitors.get_monitor(id).map_or(0, |it| it.encode().len());
    let stock_before = stock_bytes(&world, path.ab.id);
    // Each makes two commitments of C's, and is in one.
    (0..40).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    let growth = (monitor_bytes(&world, &path)? - before) / 40;
    ensure!(growth <= 169, "it has grown by {growth} bytes a payment");
    // A is a stock node, and has offered the same HTLCs.
    let stock_growth = (stock_bytes(&world, path.ab.id) - stock_before) / 40;
    ensure!(growth <= stock_growth, "it has grown by {growth} bytes, and a stock node's by {stock_growth}");
    Ok(())
}

/// B's commit follows writes that take the cluster far longer to save than a step does.
pub fn no_step_sets_out_before_its_commit_is_saved(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let path = world.open_path()?;
    world.save_b()?;
    let number = |world: &Guarded| world.record(&path.bc).ok()?.newest()?.counterparty_number();
    let before = number(&world).context("the cluster has no commitment")?;
    let store = world.store_of_b();
    let noise = || rand::random_iter().take(30_000).collect::<Vec<u8>>();
    let values: Vec<_> = (0..2_000).map(|_| noise()).collect();
    let mut writes: Vec<_> = values
        .into_iter()
        .zip(0..)
        .map(|(value, key)| store.write("app", "", &format!("{key}"), value))
        .collect();
    let last = writes.pop().context("there is no write")?;
    world.pay_from_b(&path.bc, 5_000)?;
    world.run_until("the step", |world| number(world) > Some(before))?;
    ensure!(last.now_or_never().is_some(), "the cluster has a step that B's store lacks");
    Ok(())
}

/// LDK fails a payment that is waiting for its turn as soon as the channel closes. A standby would still send it.
pub fn a_failure_that_is_not_saved_is_in_doubt(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let bc = world.open_path()?.bc;
    world.pay_from_b(&bc, 5_000)?;
    let waiting = world.pay_from_b(&bc, 6_000)?;
    world.run_b_until("the first payment to set out", |world| world.c.has_mail())?;
    world.books.expects_closes = true;
    world.begin_outage()?;
    closes::force_close(world.b(), &bc)?;
    world.run_b_until("the failure", |world| {
        world.has_ended(&waiting) || world.books.in_doubt.contains(&waiting.hash)
    })?;
    world.end_outage()?;
    ensure!(!world.has_ended(&waiting), "the payment is said to have failed, and a standby would send it");
    let id = lightning::ln::channelmanager::PaymentId(waiting.hash.0);
    world.run_b_until("the doubt to end", |world| {
        !world.b().signing.may_have_been_paid(id, Some(waiting.hash))
    })
}

/// The cluster is there all the while.
pub fn a_failure_is_in_doubt_while_the_loop_stalls(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    world.save_b()?;
    let guard = world.b().signing.clone();
    let ask = || {
        let (guard, id) = (guard.clone(), lightning::ln::channelmanager::PaymentId([1; 32]));
        std::thread::spawn(move || guard.may_have_been_paid(id, None))
    };
    ensure!(ask().join().is_ok_and(|may| may), "a failure that no commit has is said to be sure");
    let mut asked = Some(ask());
    world.run_until("the doubt to end", |_| {
        let answer = asked.take_if(|it| it.is_finished()).map(|it| it.join().is_ok_and(|may| !may));
        if answer == Some(false) {
            asked = Some(ask());
        }
        answer == Some(true)
    })
}
