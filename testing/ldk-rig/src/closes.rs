//! Every way that B's channels end, and where the money goes.

use std::{ops::RangeInclusive, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::Transaction;
use lightning::{
    chain::channelmonitor::ANTI_REORG_DELAY,
    events::{Event, bump_transaction::BumpTransactionEvent},
    sign::KeysManager,
};
use quorumwatch_ldk::{Guard, Notice, PREIMAGE_NAMESPACE};

use crate::{
    backups, chain,
    crashes::{self, Ahead},
    disk::Image,
    node::Node,
    payments::{self, Hop, Path, Payment},
    signing::Signing,
    world::{CHANNEL_SAT, World},
};

/// The most that one close costs a node: the commitment with its anchors, and the sweeps.
pub const FEES_SAT: u64 = 12_000;
/// Far above that, so that no lost payment can hide among the fees.
const LARGE_SAT: u64 = 200_000;
/// Enough for an HTLC to expire and its output to wait out LDK's delay of 144 blocks.
const MOST_BLOCKS: u32 = 400;
/// The cluster's time to act between blocks.
const BLOCK_INTERVAL: Duration = Duration::from_millis(20);

/// What A, B and C should each have on chain.
#[derive(Default)]
struct Owed {
    least: [u64; 3],
    most: [u64; 3],
}

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

impl Owed {
    fn exactly(&mut self, node: usize, sat: u64) {
        self.least[node] += sat;
        self.most[node] += sat;
    }

    fn less_fees(&mut self, node: usize, sat: u64) {
        self.least[node] += sat - FEES_SAT;
        self.most[node] += sat;
    }

    fn range(&self, node: usize) -> RangeInclusive<u64> {
        self.least[node]..=self.most[node]
    }

    /// Mines until everyone has what they are owed, and no more.
    fn collect(&self, world: &mut World<Guard>, what: &str) -> Result<()> {
        let is_paid = |has: [u64; 3]| [A, B, C].iter().all(|&node| self.range(node).contains(&has[node]));
        let outcome = mine_until(world, what, |world| Ok(is_paid(balances(world)?)));
        let has @ [a, b, c] = balances(world)?;
        outcome.with_context(|| {
            format!("A, B and C have {has:?} sat, not {:?} to {:?}", self.least, self.most)
        })?;
        println!("{what:<44} A {a:>10}  B {b:>10}  C {c:>10}");
        Ok(())
    }
}

pub fn all(world: &mut World<Guard>, routed: Path) -> Result<()> {
    let mut owed = Owed::default();
    world.books.expects_closes = true;
    println!("Satoshis on chain after each close, all as expected:");
    cooperate(world, &routed, &mut owed)?;
    // LDK forwards over any channel to the next peer, so each path opens only when the last has closed.
    let mut forced = world.open_path()?;
    let revoked = force_with_htlcs(world, &mut forced, &mut owed)?;
    cheat(world, &forced.ab, revoked, &mut owed)?;
    let mut unattended = world.open_path()?;
    collect_unattended(world, &mut unattended, &mut owed)?;
    close_by_operator(world, &unattended.bc, &mut owed)?;
    let mut interrupted = world.open_path()?;
    close_after_a_lost_commitment(world, &mut interrupted, &mut owed)?;
    collect_after_a_crash(world, &interrupted.ab, &mut owed)?;
    let mut restored = world.open_path()?;
    close_from_backup(world, &mut restored, &mut owed)?;

    let fundings = [routed, forced, unattended, interrupted, restored].map(|path| path.bc.funding.txid);
    let is_allowed = |tx: &Transaction| {
        let spent = tx.input[0].previous_output;
        fundings.contains(&tx.compute_txid()) || spent == routed.ab.funding || spent == routed.bc.funding
    };
    let strays = world.books.broadcast_by_b.iter().filter(|tx| !is_allowed(tx)).count();
    ensure!(strays == 0, "B broadcast {strays} transactions that were the cluster's to make");
    Ok(())
}

fn cooperate(world: &mut World<Guard>, path: &Path, owed: &mut Owed) -> Result<()> {
    // LDK refuses while the last payment's monitor update is still on its way to the cluster.
    let (mut by_a, mut by_b) = (false, false);
    world.run_until("LDK to begin both closes", |world| {
        by_a = by_a || world.a.manager.close_channel(&path.ab.id, &world.b().id()).is_ok();
        by_b = by_b || world.b().manager.close_channel(&path.bc.id, &world.c.id()).is_ok();
        by_a && by_b
    })?;
    world.run_until("the closes to be agreed", |world| {
        world.b().channel(path.ab.id).is_err() && world.b().channel(path.bc.id).is_err()
    })?;
    // A replica may raise an alarm after a pause, and retells preimages at any close. Neither says how it closed.
    let forced = world
        .b()
        .notices
        .iter()
        .find(|notice| !matches!(notice, Notice::Alarm { .. } | Notice::Preimage { .. }));
    ensure!(forced.is_none(), "the closes were not cooperative: {forced:?}");
    owed.less_fees(A, CHANNEL_SAT - path.ab.paid_sat);
    owed.exactly(B, path.ab.paid_sat);
    owed.less_fees(B, CHANNEL_SAT - path.bc.paid_sat);
    owed.exactly(C, path.bc.paid_sat);
    owed.collect(world, "Cooperative closes, by A and by B")
}

/// B force-closes on C, who claims one HTLC on chain and lets another expire. Returns a commitment of A's
/// from while both were pending.
fn force_with_htlcs(world: &mut World<Guard>, path: &mut Path, owed: &mut Owed) -> Result<Transaction> {
    pay(world, path)?;
    let (claimed, expired) = (send_held(world, path, LARGE_SAT)?, send_held(world, path, 2 * LARGE_SAT)?);
    let revoked = commitment_of_a(world, world.a.disk.image(), &path.ab)?;

    force_close(world.b(), &path.bc)?;
    world.run_until("C to see the close", |world| world.c.channel(path.bc.id).is_err())?;
    mine_until(world, "B's commitment", |world| chain::is_spent(world.cluster.chain(), path.bc.funding))?;
    world.c.claim(claimed.preimage);
    mine_until(world, "A to be paid", |world| Ok(world.books.sent.contains(&claimed.hash)))?;
    world.run_until("the cluster to tell B the preimage", |world| {
        world.b().notices.contains(&Notice::Preimage { channel: path.bc.id, preimage: claimed.preimage })
    })?;
    path.count(&claimed);
    mine_until(world, "A to be refunded", |world| Ok(world.books.failed.contains(&expired.hash)))?;
    world.run_until("A's channel to settle", |world| !world.has_htlcs(path.ab.id))?;

    owed.less_fees(B, CHANNEL_SAT - path.bc.paid_sat);
    owed.less_fees(C, path.bc.paid_sat);
    owed.collect(world, "B force-closes with two HTLCs pending")?;
    Ok(revoked)
}

fn cheat(world: &mut World<Guard>, hop: &Hop, revoked: Transaction, owed: &mut Owed) -> Result<()> {
    let image = world.crash_b();
    world.cluster.chain().submit(&[revoked])?.remove(0).context("the chain refused A's old commitment")?;
    owed.less_fees(B, CHANNEL_SAT);
    owed.collect(world, "A cheats while B is off, and loses it all")?;
    // B's own monitor now sees the cheat, and must leave it alone.
    world.restart_b(image)?;
    ensure!(world.b().channel(hop.id).is_err(), "B has not seen that A closed the channel");
    Ok(())
}

/// B pays C while A is away, and is switched off. Only the cluster can still collect from A.
fn collect_unattended(world: &mut World<Guard>, path: &mut Path, owed: &mut Owed) -> Result<()> {
    let payment = send_held(world, path, LARGE_SAT)?;
    let image = world.crash_b();
    world.start_b(image)?;
    world.b.as_mut().context("B is off")?.connect(&mut world.c)?;
    world.c.claim(payment.preimage);
    world.run_until("B to pay C", |world| !world.has_htlcs(path.bc.id))?;
    // Without C's last revocation, the cluster would rightly close that channel too when the HTLC expires.
    crashes::await_revocations(world, &path.bc)?;
    let image = world.crash_b();
    path.count(&payment);
    owed.less_fees(A, CHANNEL_SAT - path.ab.paid_sat);
    owed.less_fees(B, path.ab.paid_sat);
    owed.collect(world, "The cluster collects an HTLC while B is off")?;
    world.restart_b(image)
}

fn order_close(world: &World<Guard>, hop: &Hop) -> Result<()> {
    let id = world.cluster_id(hop)?;
    Ok(crate::scene::resent(|| world.cluster.observer().close(id, 6)).map(drop)?)
}

fn close_by_operator(world: &mut World<Guard>, hop: &Hop, owed: &mut Owed) -> Result<()> {
    order_close(world, hop)?;
    world.run_until("B to hear of the close", |world| {
        world.b().notices.contains(&Notice::Frozen { channel: hop.id }) && world.b().channel(hop.id).is_err()
    })?;
    owed.less_fees(B, CHANNEL_SAT - hop.paid_sat);
    owed.exactly(C, hop.paid_sat);
    owed.collect(world, "The operator closes a channel")
}

/// B crashes before it has written a commitment from C, who then stays away and claims on chain late. Were the
/// cluster to close at that commitment, LDK would not know it, and would refund A for what C is paid.
fn close_after_a_lost_commitment(world: &mut World<Guard>, path: &mut Path, owed: &mut Owed) -> Result<()> {
    let (claimed, failed) = (send_held(world, path, LARGE_SAT)?, send_held(world, path, 2 * LARGE_SAT)?);
    world.c.manager.fail_htlc_backwards(&failed.hash);
    while !world.b().has_mail() {
        world.turn_of_a_and_c()?;
    }
    let image = crashes::crash(world, Ahead::Neither)?;
    order_close(world, &path.bc)?;
    mine_until(world, "B's commitment", |world| chain::is_spent(world.cluster.chain(), path.bc.funding))?;
    world.mine(ANTI_REORG_DELAY)?;
    // LDK looks for HTLCs that a buried commitment lacks as it starts.
    world.restart_b(image)?;
    let image = world.crash_b();
    world.restart_b(image)?;
    world.mine(1)?;

    world.c.claim(claimed.preimage);
    mine_until(world, "A to be paid", |world| {
        ensure!(!world.books.failed.contains(&claimed.hash), "B refunded a payment that C could still claim");
        Ok(world.books.sent.contains(&claimed.hash))
    })?;
    path.count(&claimed);
    mine_until(world, "A to be refunded", |world| Ok(world.books.failed.contains(&failed.hash)))?;
    world.run_until("A's channel to settle", |world| !world.has_htlcs(path.ab.id))?;
    owed.less_fees(B, CHANNEL_SAT - path.bc.paid_sat);
    owed.less_fees(C, path.bc.paid_sat);
    owed.collect(world, "A close after B crashed with HTLCs pending")
}

/// B saves the claim of a payment of its own, and crashes before LDK has made it. A never comes back.
fn collect_after_a_crash(world: &mut World<Guard>, hop: &Hop, owed: &mut Owed) -> Result<()> {
    let payment = payments::send_to_b(world, hop, LARGE_SAT)?;
    hold(world, &payment)?;
    world.save_b()?;
    world.b().claim(payment.preimage);
    world.commit_b()?;
    world.replace_b()?;
    owed.less_fees(A, CHANNEL_SAT - hop.paid_sat - payment.sat);
    owed.less_fees(B, hop.paid_sat + payment.sat);
    owed.collect(world, "B claims a payment, and crashes at once")?;
    world.run_until("B to drop the preimage", |world| world.keys_of_b(PREIMAGE_NAMESPACE).is_empty())?;
    world.connect_b()
}

fn close_from_backup(world: &mut World<Guard>, path: &mut Path, owed: &mut Owed) -> Result<()> {
    pay(world, path)?;
    let backup = world.back_up_b()?;
    pay(world, path)?;
    pay(world, path)?;
    world.crash_b();
    ensure!(!world.try_start_b(backup.clone())?, "B started from an old backup");
    backups::empty_the_store(&world.cluster)?;
    ensure!(world.start_b(Image::new()).is_err(), "B started from an empty store");
    world.recover_b(backup)?;
    ensure!(world.b().manager.list_channels().is_empty(), "B has kept a channel");
    owed.less_fees(A, CHANNEL_SAT - path.ab.paid_sat);
    owed.less_fees(B, path.ab.paid_sat);
    owed.less_fees(B, CHANNEL_SAT - path.bc.paid_sat);
    owed.exactly(C, path.bc.paid_sat);
    owed.collect(world, "B recovers from an old backup")
}

pub fn pay(world: &mut World<Guard>, path: &mut Path) -> Result<()> {
    let payment = payments::send(world, path, LARGE_SAT)?;
    world.run_until("a payment", |world| world.books.sent.contains(&payment.hash))?;
    path.count(&payment);
    payments::check_balances(world, path)
}

/// Sends a payment that C does not claim until it is told to.
pub fn send_held(world: &mut World<Guard>, path: &Path, sat: u64) -> Result<Payment> {
    let payment = payments::send(world, path, sat)?;
    hold(world, &payment)?;
    Ok(payment)
}

pub fn hold(world: &mut World<Guard>, payment: &Payment) -> Result<()> {
    world.books.held.insert(payment.hash, false);
    world.run_until("a payment to arrive", |world| world.books.held[&payment.hash])
}

pub fn force_close(node: &Node<impl Signing>, hop: &Hop) -> Result<()> {
    let peer = node.channel(hop.id)?.counterparty.node_id;
    let closed = node.signing.force_close(&*node.manager, &hop.id, &peer);
    closed.map_err(|cause| anyhow!("LDK refused to close: {cause:?}"))
}

/// Has a copy of A sign its commitment, out of everyone's sight.
fn commitment_of_a(world: &World<Guard>, image: Image, hop: &Hop) -> Result<Transaction> {
    let mut copy = Node::<KeysManager>::start(world.a.identity, image, &world.cluster)?;
    force_close(&copy, hop)?;
    let commitment = copy.handle()?.into_iter().find_map(|event| match event {
        Event::BumpTransaction(BumpTransactionEvent::ChannelClose { commitment_tx, .. }) => {
            Some(commitment_tx)
        }
        _ => None,
    });
    commitment.context("the copy of A signed no commitment")
}

fn balances(world: &World<Guard>) -> Result<[u64; 3]> {
    let swept = chain::confirmed_sat(world.cluster.chain(), world.cluster.layout().sweep_script())?;
    Ok([world.coins_sat('A'), swept, world.coins_sat('C')])
}

pub fn mine_until(
    world: &mut World<Guard>,
    what: &str,
    is_done: impl Fn(&World<Guard>) -> Result<bool>,
) -> Result<()> {
    for _ in 0..MOST_BLOCKS {
        world.run_for(BLOCK_INTERVAL)?;
        if is_done(world)? {
            return Ok(());
        }
        world.mine(1)?;
    }
    Err(anyhow!("waited {MOST_BLOCKS} blocks for: {what}"))
}
