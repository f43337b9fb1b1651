//! B's channels from before the guard, beside those that the cluster has finished with.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ldk_rig::{chain, closes, payments, world::World};
use lightning::{
    events::{Event, bump_transaction::BumpTransactionEvent},
    sign::KeysManager,
};

const SAT: u64 = 1_000_000;

/// B is told to close just as it has a new commitment, and is killed as soon as it has signed one.
pub fn closing_at_a_new_commitment(mut stock: World<KeysManager>) -> Result<()> {
    let path = stock.open_path()?;
    let world = &mut stock.move_in()?;
    payments::send_to_b(world, &path.ab, SAT)?;
    while !world.b().has_mail() {
        world.turn_of_a_and_c()?;
    }
    world.books.expects_closes = true;
    let b = world.b.as_mut().context("B is off")?;
    b.read_mail()?;
    closes::force_close(b, &path.ab)?;
    let mut events = b.take_events();
    let commitment = loop {
        let signed = events.into_iter().find_map(|event| match event {
            Event::BumpTransaction(BumpTransactionEvent::ChannelClose { commitment_tx, .. }) => {
                Some(commitment_tx)
            }
            _ => None,
        });
        if let Some(commitment) = signed {
            break commitment;
        }
        events = b.handle()?;
        b.monitors.rebroadcast_pending_claims();
    };
    let image = world.crash_b();
    chain::broadcast(world.cluster.chain(), &commitment)?;
    world.mine(1)?;
    world.start_b(image)?;

    // B has not claimed the payment, so only the HTLC shows whether the standby knows this commitment.
    let monitor = world.b().monitors.get_monitor(path.ab.id).ok().context("B has lost the monitor")?;
    let balances = format!("{:?}", monitor.get_claimable_balances());
    ensure!(balances.contains(&format!("amount_satoshis: {SAT}")), "the standby knows only of {balances}");
    println!("An adopted channel closed just after an update, and the standby knew the commitment.");
    Ok(())
}

/// The node would hand LDK's sweeper outputs that it has no key for, and that would stop every other sweep.
pub fn beside_a_pruned_channel(mut stock: World<KeysManager>) -> Result<()> {
    let adopted = stock.open_path()?;
    let world = &mut stock.move_in()?;
    let guarded = world.open_path()?;
    world.run_for(Duration::from_millis(300))?;
    let id = world.cluster_id(&guarded.bc)?;
    world.books.expects_closes = true;
    let image = world.crash_b();
    world.cluster.observer().close(id, 6).wait()?;
    closes::mine_until(world, "the pruning", |world| Ok(world.cluster.observer().read(id).wait()?.pruned))?;
    world.start_b(image)?;
    let kinds =
        [adopted.ab, adopted.bc, guarded.ab, guarded.bc].map(|hop| world.b().signing.is_adopted(hop.id));
    ensure!(kinds == [true, true, false, false], "whether each channel is adopted: {kinds:?}");
    println!("A guarded channel was pruned while B was off, and is not taken for an adopted one.");
    Ok(())
}
