//! B's channels from before the guard, beside those that the cluster has finished with.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::Transaction;
use ldk_rig::{
    chain, closes, scene,
    world::{PATIENCE, World},
};
use lightning::sign::{KeysManager, SpendableOutputDescriptor::DelayedPaymentOutput};
use quorumwatch_ldk::Guard;

const SAT: u64 = 1_000_000;

/// B is told to close just as it has a new commitment, and is killed as soon as it has signed one. That is the new one
/// if the store has it, and else the one before.
pub fn closing_at_a_new_commitment(mut stock: World<KeysManager>, is_saved: bool) -> Result<()> {
    let bc = stock.open_path()?.bc;
    let world = &mut stock.move_in()?;
    world.pay_c(&bc, SAT * 3 / 2)?;
    world.pay_from_c(&bc, SAT)?;
    world.turn_of_a_and_c()?;
    world.b.as_mut().context("B is off")?.read_mail()?;
    ensure!(world.b().channel(bc.id)?.pending_inbound_htlcs.len() == 1, "B has not read the payment");
    if is_saved {
        let update_id = |world: &World<Guard>| {
            // This passes saved updates on.
            world.b().take_events();
            world.b().monitors.get_monitor(bc.id).map(|monitor| monitor.get_latest_update_id())
        };
        let before = update_id(world);
        world.run_guard_until("the commitment to be saved", |world| update_id(world) != before)?;
    }
    world.books.expects_closes = true;
    closes::force_close(world.b(), &bc)?;
    let commitment = signed_commitment(world)?;
    let image = world.crash_b();
    let values = Vec::from_iter(commitment.output.iter().map(|output| output.value.to_sat()));
    ensure!(values.contains(&SAT) == is_saved, "B has signed a commitment with the outputs {values:?}");
    chain::broadcast(world.cluster.chain(), &commitment)?;
    world.mine(1)?;
    world.b_identity.syncs_first = true;
    world.start_b(image)?;

    // B has not claimed the payment, so only the HTLC tells the two commitments' balances apart.
    let monitor = world.b().monitors.get_monitor(bc.id).ok().context("B has lost the monitor")?;
    let balances = format!("{:?}", monitor.get_claimable_balances());
    drop(monitor);
    let has_htlc = balances.contains(&format!("amount_satoshis: {SAT},"));
    ensure!(has_htlc == is_saved, "the standby knows of {balances}");
    world.mine(200)?;
    let balance = (commitment.compute_txid(), values.into_iter().max());
    world.run_until("B's balance", |world| {
        world.books.outputs_of_b.iter().any(|(_, output)| {
            matches!(output, DelayedPaymentOutput(ours)
                if (ours.outpoint.txid, Some(ours.output.value.to_sat())) == balance)
        })
    })?;
    let when = if is_saved { "after" } else { "before" };
    println!("An adopted channel closed just {when} an update was saved, and the standby got its balance.");
    Ok(())
}

/// LDK asks for a fee bump only if the commitment has an HTLC, and otherwise broadcasts it.
fn signed_commitment(world: &mut World<Guard>) -> Result<Transaction> {
    let (b, started) = (world.b.as_mut().context("B is off")?, Instant::now());
    let mut events = b.take_events();
    loop {
        if let Some(commitment) = events.into_iter().find_map(scene::commitment_of).or(b.send()?.pop()) {
            return Ok(commitment);
        }
        ensure!(started.elapsed() < PATIENCE, "B withholds its commitment");
        events = b.handle()?;
        b.monitors.rebroadcast_pending_claims();
    }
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
