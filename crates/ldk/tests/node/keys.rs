//! LDK cannot wait for a key or a point, and only the cluster can derive either.

use std::{
    mem,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use lab::Cluster;
use ldk_rig::{
    by_hand, closes, faults,
    scene::{self, Guarded},
    world::PATIENCE,
};
use lightning::{
    ln::msgs::{BaseMessageHandler, ChannelMessageHandler},
    util::persist::KVStoreSync,
};
use trace::{Op, Party};

/// The cluster is out of reach during the call.
fn expect_no_block(cluster: &Cluster, call: impl FnOnce() + Send + 'static) -> Result<()> {
    cluster.apply(&faults::partition(&[Party::Client]))?;
    let (calling, started) = (thread::spawn(call), Instant::now());
    while !calling.is_finished() && started.elapsed() < PATIENCE / 6 {
        thread::sleep(Duration::from_millis(10));
    }
    let has_returned = calling.is_finished();
    cluster.apply(&Op::Heal)?;
    calling.join().ok().context("LDK has panicked")?;
    ensure!(has_returned, "LDK is blocked");
    Ok(())
}

pub fn a_new_channel_does_not_block_while_the_cluster_is_away(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let (manager, c) = (world.b().manager.clone(), world.c.id());
    expect_no_block(cluster, move || {
        (0..100).for_each(|_| drop(manager.create_channel(c, 1_000_000, 0, 0, None, None)));
    })?;
    let sent = format!("{:?}", world.b().handler.get_and_clear_pending_msg_events());
    let (offered, kept) = (sent.matches("SendOpenChannel").count(), world.b().manager.list_channels().len());
    // The pool has 64 keys, and one more waits for room in it.
    ensure!(offered == kept && kept <= 65, "B has offered {offered} channels, and kept {kept}");
    world.books.expects_closes = true;
    world.run_until("the alarm", |world| world.has_alarm("no keys"))?;
    // It returns once B has reached the cluster again.
    world.store_of_b().write("app", "", "key", Vec::new())?;
    world.save_b()?;
    let mut path = world.open_path()?;
    world.replace_b()?;
    world.connect_b()?;
    closes::pay(&mut world, &mut path)
}

/// LDK wants the point of the commitment that the greeting names. Once it has that, it finds the secret to be false.
pub fn a_greeting_from_long_ago_does_not_block_while_the_cluster_is_away(
    cluster: &Arc<Cluster>,
) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    let mut path = world.open_path()?;
    (0..4).try_for_each(|_| closes::pay(&mut world, &mut path))?;
    world.save_b()?;
    world.replace_b()?;
    let (b, c) = (world.b(), world.c.id());
    let mut greeting = by_hand::rehearse(&world.c, b)?;
    greeting.next_remote_commitment_number = 1;
    let handler = Arc::new(b.signing.channel_handler(b.manager.clone(), b.keys.clone()));
    handler.peer_connected(c, &by_hand::init_of(&world.c), true).map_err(scene::refused)?;
    let greet = move || handler.handle_channel_reestablish(c, &greeting);
    expect_no_block(cluster, greet.clone())?;
    ensure!(b.channel(path.bc.id).is_ok(), "B has closed the channel without the point");
    world.books.expects_closes = true;
    world.run_until("LDK's verdict", |world| {
        greet();
        world.b().channel(path.bc.id).is_err()
    })
}

/// The opening holds LDK's lock of the peer while it waits for a key, and `process` meets that lock.
pub fn openings_that_wait_for_keys_go_on_once_the_cluster_is_back(cluster: &Arc<Cluster>) -> Result<()> {
    let mut world: Guarded = scene::start(cluster)?;
    world.save_b()?;
    let (manager, guard, c) = (world.b().manager.clone(), world.b().signing.clone(), world.c.id());
    cluster.apply(&faults::partition(&[Party::Client]))?;
    let opener = manager.clone();
    let opening = thread::spawn(move || {
        (0..100).for_each(|_| drop(opener.create_channel(c, 1_000_000, 0, 0, None, None)));
    });
    // A look at the limits is due by then.
    thread::sleep(Duration::from_secs(3));
    let processing = thread::spawn(move || drop(guard.process(&*manager)));
    thread::sleep(Duration::from_millis(500));
    cluster.apply(&Op::Heal)?;
    let healed = Instant::now();
    while !(opening.is_finished() && processing.is_finished()) {
        if healed.elapsed() > PATIENCE / 2 {
            // Dropping it would wait for the guard's thread.
            mem::forget(world);
            bail!("B is deadlocked");
        }
        thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}
