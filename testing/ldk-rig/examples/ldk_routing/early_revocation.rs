//! A peer lies at a reconnect, and revokes its commitment before B's signer has been asked for anything.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::secp256k1::{PublicKey, Secp256k1};
use ldk_rig::{
    chain, closes, faults,
    node::Node,
    payments::{self, Hop, Path},
    scene::refused,
    signing::Signing,
    world::World,
};
use lightning::{
    events::{Event, bump_transaction::BumpTransactionEvent},
    ln::msgs::{
        BaseMessageHandler, ChannelMessageHandler, ChannelReestablish, Init, MessageSendEvent, RevokeAndACK,
    },
    sign::{ChannelSigner, KeysManager, SignerProvider},
};
use quorumwatch_ldk::{Guard, Notice};
use trace::{Op, Party};

const SAT: u64 = 1_000_000;
const FIRST_INDEX: u64 = (1 << 48) - 1;
const TO_SETTLE: Duration = Duration::from_millis(300);

/// What a peer sends to say that it has B's `commitment_signed`, which B never sent.
pub struct Lie {
    liar: PublicKey,
    init: Init,
    reestablish: ChannelReestablish,
    revocation: RevokeAndACK,
}

impl Lie {
    pub fn by(liar: &Node<KeysManager>, hop: &Hop) -> Result<Self> {
        let (manager, channel) = (&liar.manager, liar.channel(hop.id)?);
        let init = Init { features: manager.init_features(), networks: None, remote_network_address: None };
        manager.peer_connected(channel.counterparty.node_id, &init, false).ok().context("it refused B")?;
        let sent = manager.get_and_clear_pending_msg_events().into_iter().find_map(|event| match event {
            MessageSendEvent::SendChannelReestablish { msg, .. } => Some(msg),
            _ => None,
        });
        manager.peer_disconnected(channel.counterparty.node_id);
        let mut reestablish = sent.context("it sent no channel_reestablish")?;
        let index = FIRST_INDEX - (reestablish.next_local_commitment_number - 1);
        reestablish.next_local_commitment_number += 1;
        // The first four bytes count the node's channels, and this was its first.
        let mut keys_id = liar.signing.generate_channel_keys_id(false, channel.user_channel_id);
        keys_id[..4].fill(0);
        let keys = liar.signing.derive_channel_signer(keys_id);
        let next_point = keys.get_per_commitment_point(index - 2, &Secp256k1::new());
        let revocation = RevokeAndACK {
            channel_id: hop.id,
            per_commitment_secret: keys.release_commitment_secret(index).ok().context("no secret")?,
            next_per_commitment_point: next_point.ok().context("no point")?,
            release_htlc_message_paths: Vec::new(),
        };
        Ok(Self { liar: liar.id(), init, reestablish, revocation })
    }

    /// LDK asks its signer for nothing while a monitor is being written, nor once the peer has hung up.
    pub fn tell_during_a_write(&self, b: &Node<impl Signing>) -> Result<()> {
        self.tell_to(&*b.manager)?;
        finish_writes(b)
    }

    pub fn tell_to(&self, b: &dyn ChannelMessageHandler) -> Result<()> {
        b.peer_connected(self.liar, &self.init, true).ok().context("B refused the peer")?;
        b.handle_channel_reestablish(self.liar, &self.reestablish);
        b.handle_revoke_and_ack(self.liar, &self.revocation);
        b.peer_disconnected(self.liar);
        Ok(())
    }
}

/// A guarded B is cut off meanwhile. To LDK it is as if that had come just after each commit, and before its step.
fn finish_writes(b: &Node<impl Signing>) -> Result<()> {
    b.commit()?;
    for (id, updates) in b.monitors.list_pending_monitor_updates() {
        updates
            .into_iter()
            .try_for_each(|update| b.monitors.channel_monitor_updated(id, update))
            .map_err(refused)?;
    }
    Ok(())
}

/// B takes in its next mail, and starts to write its monitor.
fn deliver_to_b<S: Signing>(world: &mut World<S>) -> Result<&mut Node<S>> {
    while !world.b().has_mail() {
        world.turn_of_a_and_c()?;
    }
    let b = world.b.as_mut().context("B is off")?;
    b.handle()?;
    Ok(b)
}

/// Returns whether C was paid.
fn ask_for_a_forward<S: Signing>(world: &mut World<S>, path: &Path) -> Result<bool> {
    let small = payments::send(world, path, 10_000)?;
    world.books.held.insert(small.hash, false);
    world.run_until("the small payment to arrive", |world| world.books.held[&small.hash])?;
    world.forward_for(TO_SETTLE)?;
    let c_had = world.c.channel(path.bc.id)?.inbound_capacity_msat / 1000;

    world.cluster.apply(&faults::partition(&[Party::Client]))?;
    payments::send(world, path, SAT)?;
    let b = deliver_to_b(world)?;
    b.lose_peer(0);
    finish_writes(b)?;
    world.a.disconnect();
    world.turn_of_b()?;

    // The small payment's preimage has B write A's monitor again.
    let lie = Lie::by(&world.a, &path.ab)?;
    world.c.claim(small.preimage);
    lie.tell_during_a_write(deliver_to_b(world)?)?;
    world.cluster.apply(&Op::Heal)?;

    world.books.expects_closes = true;
    world.forward_for(Duration::from_secs(2))?;
    let end = world.c.channel(path.bc.id)?;
    Ok(end.pending_inbound_htlcs.is_empty() && c_had - end.inbound_capacity_msat / 1000 > SAT * 9 / 10)
}

pub fn for_forward(world: &mut World<Guard>) -> Result<()> {
    let path = world.open_path()?;
    let c_is_paid = ask_for_a_forward(world, &path)?;
    ensure!(!c_is_paid, "B paid C {SAT} sat for an HTLC that the cluster does not have");
    expect_close(world, &path.ab)?;
    println!("A revoked early. B forwarded nothing, and the cluster closed the channel.");
    Ok(())
}

/// C fails a payment in a commitment that the cluster never gets, and could still claim it on chain.
pub fn for_refund(world: &mut World<Guard>) -> Result<()> {
    let path = world.open_path()?;
    let payment = closes::send_held(world, &path, SAT)?;
    world.forward_for(TO_SETTLE)?;
    world.cluster.apply(&faults::partition(&[Party::Client]))?;
    world.c.manager.fail_htlc_backwards(&payment.hash);
    let b = deliver_to_b(world)?;
    b.lose_peer(1);
    finish_writes(b)?;
    world.c.disconnect();
    world.turn_of_b()?;

    // With no write under way LDK asks for the secret, but the cluster has had no time to answer.
    let lie = Lie::by(&world.c, &path.bc)?;
    world.books.expects_closes = true;
    lie.tell_during_a_write(world.b())?;
    world.cluster.apply(&Op::Heal)?;
    world.forward_for(Duration::from_secs(2))?;
    ensure!(!world.books.failed.contains(&payment.hash), "B refunded on a commitment that it never signed");
    expect_close(world, &path.bc)?;
    println!("C revoked early. B refunded nothing, and the cluster closed the channel.");
    Ok(())
}

fn expect_close(world: &mut World<Guard>, hop: &Hop) -> Result<()> {
    let is_it = |notice: &Notice| matches!(notice, Notice::Refused { channel, .. } if *channel == hop.id);
    ensure!(world.b().notices.iter().any(is_it), "B was told only {:?}", world.b().notices);
    closes::mine_until(world, "the close", |world| chain::is_spent(world.cluster.chain(), hop.funding))
}

/// Shows that the lie works on LDK, which is safe only because it can sign the newest commitment itself.
pub fn control(world: &mut World<KeysManager>) -> Result<()> {
    let path = world.open_path()?;
    let c_is_paid = ask_for_a_forward(world, &path)?;
    let (a, b) = (world.a.id(), world.b.as_mut().context("B is off")?);
    let closed = b.manager.force_close_broadcasting_latest_txn(&path.ab.id, &a, String::new());
    closed.map_err(|cause| anyhow!("{cause:?}"))?;
    let has_the_htlc = b.handle()?.iter().any(|event| {
        matches!(event, Event::BumpTransaction(BumpTransactionEvent::ChannelClose { commitment_tx, .. })
            if commitment_tx.output.iter().any(|output| output.value.to_sat() == SAT + 1))
    });
    ensure!(
        c_is_paid && has_the_htlc,
        "C was paid: {c_is_paid}. B's commitment has the HTLC: {has_the_htlc}"
    );
    println!("With LDK's own signer, the same lie gets the payment forwarded.");
    Ok(())
}
