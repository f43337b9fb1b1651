//! The node crashes after each message of a forward, from the payer's offer to the last revocation of its settlement.

use anyhow::{Context, Result};
use channel::{Direction, Preimage, Side};
use quorumwatch_cln::protocol::{daemon, message};

use crate::{
    channels::{EXPIRY, PAYMENT_SAT, add, htlc, offer, peers_secrets},
    database::Fate,
    lightningd::Node,
    wire::until,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Message {
    /// From the payer.
    Add,
    /// From `lightningd`.
    Offer,
    /// From the payee.
    Fulfil,
    /// From `lightningd`, for the payer.
    Settle,
    /// The node signs the peer's commitment with the change above.
    Sign(Change),
    PeersRevocation,
    Validate,
    Revoke,
}
use Message::{Add, Fulfil, Offer, PeersRevocation, Revoke, Settle, Sign, Validate};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Add(Direction),
    PayTo(Side),
}

/// Each with whether it is on the incoming channel.
fn forward() -> Vec<(bool, Message)> {
    let rounds = [
        (true, Add, Change::Add(Direction::Received)),
        (false, Offer, Change::Add(Direction::Offered)),
        (false, Fulfil, Change::PayTo(Side::Counterparty)),
        (true, Settle, Change::PayTo(Side::Holder)),
    ];
    let round = |(is_up, first, change)| {
        [first, Sign(change), PeersRevocation, Validate, Revoke].map(|it| (is_up, it))
    };
    rounds.into_iter().flat_map(round).collect()
}

fn play(node: &mut Node, dbid: u64, is_guarded: bool, preimage: Preimage, next: Message) -> Result<()> {
    match next {
        Sign(Change::Add(direction)) => {
            _ = node.edit(dbid, |row| (row.add(htlc(direction, preimage)), row.advance()))
        }
        Sign(Change::PayTo(side)) => _ = node.edit(dbid, |row| (row.remove(0, side), row.advance())),
        Settle => node.decide(dbid, 0, Fate::Settled(preimage)),
        _ => {}
    }
    let (row, channeld) = (node.row(dbid), node.channeld(dbid));
    let old = row.commitment.number.saturating_sub(1);
    match next {
        Add => channeld.peer.tell(add(&row, preimage)).map(drop),
        Offer => channeld.master.tell(offer(preimage)).context("the forward is declined").map(drop),
        Fulfil => channeld.peer.tell(message(130, &[&[0; 40], &preimage.0])).map(drop),
        Settle => channeld.master.tell(message(1005, &[&[0; 8], &preimage.0])).map(drop),
        Sign(Change::Add(Direction::Offered)) if !is_guarded => node.send_offer(dbid, preimage),
        Revoke if !is_guarded => channeld.signer.ask(message(40, &[&old.to_be_bytes()])).map(drop),
        // Only the stock signer hears of these.
        _ if !is_guarded => Ok(()),
        Sign(_) => row.sign(&mut channeld.signer).map(drop),
        PeersRevocation => {
            let secret = peers_secrets().commitment_secret(old);
            channeld.signer.ask(message(36, &[&old.to_be_bytes(), &secret.0])).map(drop)
        }
        Validate => row.validate(&mut channeld.signer).map(|tx| node.edit(dbid, |row| row.tx = tx)),
        Revoke => node.revoke(dbid).map(drop),
    }
}

/// Each time the node comes back, gives a guarded onward channel up, and tries to refund. An unguarded one's forward
/// is in the node's own care until it is paid.
fn crash_after_each(node: &mut Node, is_up_guarded: bool, is_down_guarded: bool) -> Result<()> {
    let (forward, mut owed) = (forward(), Vec::new());
    let unguarded: Vec<_> = forward.iter().map(|_| node.add_unguarded()).collect::<Result<_>>()?;
    node.start()?;
    for (count, unguarded) in (1..).zip(unguarded) {
        let mut open = |is_guarded| match is_guarded {
            true => node.open(rand::random()),
            false => node.connect(unguarded).map(|_| unguarded),
        };
        let (up, down) = (open(is_up_guarded)?, open(is_down_guarded)?);
        let (played, preimage, balance_sat) =
            (&forward[..count], Preimage([count as u8; 32]), node.row(up).commitment.to_holder_sat);
        let after = || format!("after {played:?}");
        for &(is_up, next) in played {
            let (dbid, is_guarded) = if is_up { (up, is_up_guarded) } else { (down, is_down_guarded) };
            play(node, dbid, is_guarded, preimage, next).with_context(after)?;
        }
        let has = |message| played.iter().any(|(_, it)| *it == message);
        node.kill();
        node.database.lock().orders.clear();
        node.start().with_context(after)?;
        node.connect(up)?;

        if is_down_guarded && has(Sign(Change::Add(Direction::Offered))) {
            node.force_close(down, "protocol")?;
            if !has(Settle) {
                node.try_refund(up, 0).with_context(after)?;
            }
        }
        if has(Fulfil) && is_up_guarded {
            let ours =
                node.record(up)?.newest().and_then(|state| state.holder.clone()).context("no commitment")?;
            owed.extend((ours.commitment.to_holder_sat < balance_sat + PAYMENT_SAT).then_some(preimage));
        } else if has(Fulfil) && !has(Settle) {
            is_left_to_the_node(node, up, preimage).with_context(after)?;
        }
    }
    node.kill();
    node.collects(&owed, EXPIRY)
}

/// The node has failed the HTLC of an unguarded channel. It must close that, and be given the preimage.
fn is_left_to_the_node(node: &mut Node, up: u64, preimage: Preimage) -> Result<()> {
    node.edit(up, |row| row.is_reestablished = true);
    until("the close", || node.database.lock().orders.iter().any(|order| order == "close"))?;
    let mut onchaind = node.onchaind(up)?;
    while onchaind.daemon.hear().context("the node cannot claim")? != daemon::known_preimage(preimage) {}
    // No later start holds this refund again.
    node.edit(up, |row| row.remove(0, Side::Holder));
    Ok(())
}

pub fn nothing_that_is_paid_onward_is_refunded_or_left_unclaimed(node: &mut Node) -> Result<()> {
    crash_after_each(node, true, true)
}

pub fn nor_if_the_onward_channel_is_unguarded(node: &mut Node) -> Result<()> {
    crash_after_each(node, true, false)
}

pub fn nor_if_the_incoming_channel_is_unguarded(node: &mut Node) -> Result<()> {
    crash_after_each(node, false, true)
}
