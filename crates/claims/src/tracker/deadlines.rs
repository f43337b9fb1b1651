//! When a channel has to close, and how long each kind of claim may take. All in blocks.

use channel::{ChannelState, Direction, PaymentHash};
use quorum::Channel;
use rustc_hash::FxHashSet;

/// BOLT 2's grace period: the counterparty gets this long past an expiry to fail the HTLC off chain.
const OFFERED_GRACE: u32 = 2;
/// BOLT 2's allowance for confirming a commitment and an HTLC-success before the counterparty's timeout.
const RECEIVED_LEAD: u32 = 18;
/// For a close that nobody asked for, and for an HTLC that has expired.
pub(crate) const PROMPT: u32 = 6;
pub(crate) const PENALTY: u32 = 3;
/// A claim by preimage aims to confirm this long before the counterparty can time it out.
pub(crate) const PREIMAGE_MARGIN: u32 = 3;
/// For outputs that nobody else can take.
pub(crate) const LEISURELY: u32 = 144;
/// For our commitment, should a reorg undo another close. That close usually just confirms again.
pub(crate) const AFTER_REORG: u32 = 12;
/// A close that a reorg put back in the mempool gets this long, even past our own deadline.
pub(crate) const RECONFIRM: u32 = 4;
/// No reorg is expected to reach this deep.
pub(crate) const BURIED: u32 = 100;

/// The height from which an HTLC in `state` demands that the channel close.
pub(crate) fn htlcs_due(record: &Channel, state: &ChannelState) -> Option<u32> {
    let known: FxHashSet<PaymentHash> = record.preimages().map(|preimage| preimage.hash()).collect();
    let ours = state.holder.iter().map(|holder| &holder.commitment);
    let theirs = state.counterparty.iter().map(|version| &version.commitment);
    // The state goes on listing a commitment whose revocation came as a fact.
    let current = ours.chain(theirs.filter(|commitment| record.revocation_fact(commitment.number).is_none()));
    let due =
        current.flat_map(|commitment| commitment.htlcs.iter()).filter_map(|htlc| match htlc.direction {
            Direction::Offered => Some(htlc.cltv_expiry.saturating_add(OFFERED_GRACE)),
            Direction::Received if known.contains(&htlc.payment_hash) => {
                Some(htlc.cltv_expiry.saturating_sub(RECEIVED_LEAD))
            }
            Direction::Received => None,
        });
    due.min()
}

/// The height from which a forced close is called for, or `None` if one has begun or none ever is.
pub(crate) fn forced_close_due(record: &Channel) -> Option<u32> {
    let fallback = match &record.seal {
        Some(seal) if !seal.intent.cooperative => return None,
        seal => seal.as_ref().map(|seal| seal.intent.deadline),
    };
    // A tail may be junk, or give way to a rival on a replica that is away, so it never lifts a deadline.
    let for_htlcs = match record.frozen() {
        Some((state, _)) => htlcs_due(record, state),
        None => record.states().filter_map(|state| htlcs_due(record, state)).min(),
    };
    for_htlcs.into_iter().chain(fallback).min()
}
