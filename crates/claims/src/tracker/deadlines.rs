//! When a channel has to close, and how long each kind of claim may take. All in blocks.

use channel::{ANCHOR_SAT, ChannelState, Commitment, Direction, Htlc, PaymentHash, added};
use policy::CLAIM_BLOCKS;
use quorum::Channel;
use rustc_hash::FxHashSet;

use crate::resolver::rush::Rush;

/// BOLT 2's grace period: the counterparty gets this long past an expiry to fail the HTLC off chain.
const OFFERED_GRACE: u32 = 2;
/// BOLT 2's allowance for confirming a commitment and an HTLC-success before the counterparty's timeout.
pub(crate) const RECEIVED_LEAD: u32 = 18;
/// An HTLC that is this near its expiry if we received it, or this far past it if we offered it, waits for no
/// outage's grace. The first then has [`PROMPT`] and [`PREIMAGE_MARGIN`] left after the grace's own blocks. The
/// second has used a third of the 34 blocks that BOLT 2 asks between a forward's two expiries.
pub(super) const LAST_CALL: u32 = 12;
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
/// An HTLC is watched, and may raise an alarm, from this long before it calls for a close.
pub(crate) const NEAR: u32 = 6;
/// A funding output is checked until it is this deep, and a channel in use may lack it for as long.
pub(crate) const FUNDING_DEPTH: u32 = 6;
/// BOLT 2's wait for a funding that the peer has promised.
pub(crate) const ABANDONED: u32 = 2016;

/// The last block before an HTLC's payer can take a refund. One that we offered may be a forward, whose incoming HTLC
/// lasts at least the delta longer.
pub(crate) fn last_block(record: &Channel, direction: Direction, hash: PaymentHash, expiry: u32) -> u32 {
    match direction {
        Direction::Offered => expiry.saturating_add(record.expiry_deltas.of(hash, expiry).into()),
        Direction::Received => expiry,
    }
}

/// The height by which an HTLC that we offered must be timed out. A preimage that shows only then still has its full
/// lead on the incoming channel.
pub(crate) fn timeout_due(record: &Channel, hash: PaymentHash, expiry: u32) -> u32 {
    let delta = u32::from(record.expiry_deltas.of(hash, expiry));
    expiry.saturating_add(delta.saturating_sub(RECEIVED_LEAD).max(PROMPT))
}

/// The same for our commitment. It leaves the timeout time to outbid a pin.
pub(crate) fn close_due_for_timeout(record: &Channel, htlc: &Htlc) -> u32 {
    let due = timeout_due(record, htlc.payment_hash, htlc.cltv_expiry);
    due.saturating_sub(2 * PROMPT).max(htlc.cltv_expiry.saturating_add(PROMPT))
}

/// The height from which an HTLC in `state` demands that the channel close.
pub(crate) fn htlcs_due(record: &Channel, state: &ChannelState) -> Option<u32> {
    with_due_heights(record, state).map(|(due, _)| due).min()
}

/// Each HTLC that may yet demand a close, with the height from which it does. One may be listed many times.
/// The `late` ones came after their preimage, and demand none unless we are settling them.
pub(super) fn closing_htlcs<'a>(
    record: &'a Channel,
    late: &'a [Htlc],
    rush: Option<Rush>,
) -> impl Iterator<Item = (u32, &'a Htlc)> {
    let frozen = record.frozen().map(|(state, _)| state);
    // A tail may be junk, or give way to a rival on a replica that is away, so it never lifts a deadline.
    let open = record.states().filter(move |_| frozen.is_none());
    let htlcs = open.chain(frozen.filter(|_| !is_forced(record))).flat_map(move |state| {
        let settling = if late.is_empty() { Vec::new() } else { being_settled(record, state, late) };
        with_due_heights(record, state)
            .filter(move |(_, htlc)| !late.contains(htlc) || settling.contains(htlc))
    });
    htlcs.map(move |(due, htlc)| (rush.map_or(due, |rush| rush.hasten(due, htlc)), htlc))
}

/// The `late` HTLCs that we may have fulfilled: their newest commitment drops them, and our gain can include them.
fn being_settled(record: &Channel, state: &ChannelState, late: &[Htlc]) -> Vec<Htlc> {
    let Some(newest) = state.counterparty.last().map(|version| &version.commitment) else {
        return Vec::new();
    };
    let settled_since = |other: &Commitment| {
        let (new, dropped) = (added(&other.htlcs, &newest.htlcs), added(&newest.htlcs, &other.htlcs));
        let offered = new.iter().filter(|htlc| htlc.direction == Direction::Offered);
        let ours_sat = newest.to_holder_sat + offered.clone().map(Htlc::amount_sat).sum::<u64>();
        // An offer that only theirs lists may be new, or paid already, and then it looks like a gain.
        let parts = Vec::from_iter(dropped.iter().chain(offered).copied());
        // Trimmed HTLCs, the fee, the anchors and rounding may all have gone either way.
        let slack_sat = newest.fee_sat.max(other.fee_sat) + 2 * ANCHOR_SAT + parts.len() as u64;
        let gain_sat = ours_sat.saturating_sub(other.to_holder_sat);
        let is_settled = |(place, htlc): &(usize, &Htlc)| {
            gain_sat > 0 && late.contains(htlc) && may_be_part_of(gain_sat, slack_sat, &parts, *place)
        };
        Vec::from_iter(dropped.iter().enumerate().filter(is_settled).map(|(_, htlc)| *htlc))
    };
    record.unrevoked_commitments(state).flat_map(settled_since).collect()
}

/// Whether some of these HTLCs add up to about this sum, with the one at `place` among them. It errs towards yes.
fn may_be_part_of(sum_sat: u64, slack_sat: u64, htlcs: &[Htlc], place: usize) -> bool {
    const MOST_TRIED: usize = 10;
    if htlcs.len() > MOST_TRIED {
        return htlcs[place].amount_sat() <= sum_sat + slack_sat;
    }
    (0..1u32 << htlcs.len()).filter(|chosen| chosen >> place & 1 == 1).any(|chosen| {
        let part = htlcs.iter().enumerate().filter(|(at, _)| chosen >> at & 1 == 1);
        part.map(|(_, htlc)| htlc.amount_sat()).sum::<u64>().abs_diff(sum_sat) <= slack_sat
    })
}

/// Whether waiting any longer for the node could lose this HTLC, or the one that it pays onward.
pub(super) fn is_about_to_be_lost(htlc: &Htlc, height: u32) -> bool {
    match htlc.direction {
        Direction::Offered => height >= htlc.cltv_expiry.saturating_add(LAST_CALL),
        Direction::Received => height.saturating_add(LAST_CALL) >= htlc.cltv_expiry,
    }
}

/// Whether any more grace could lose an HTLC that has been watched since the height `first`. One that came too late
/// to be sure of keeps its grace, since we and the payer then race for the same block whenever we close.
pub(super) fn has_no_time_to_spare(htlc: &Htlc, first: u32, height: u32) -> bool {
    let last = htlc.cltv_expiry.saturating_sub(CLAIM_BLOCKS);
    match htlc.direction {
        Direction::Offered => is_about_to_be_lost(htlc, height),
        Direction::Received if first > last => false,
        Direction::Received => height >= last || (height > first && height + PREIMAGE_MARGIN >= last),
    }
}

/// The height from which a cooperative close gives way to a forced one.
pub(super) fn fallback_due(record: &Channel) -> Option<u32> {
    let intent = record.seal.as_ref()?.intent;
    intent.is_cooperative().then_some(intent.height())
}

pub(super) fn is_forced(record: &Channel) -> bool {
    record.seal.as_ref().is_some_and(|seal| !seal.intent.is_cooperative())
}

fn with_due_heights<'a>(
    record: &'a Channel,
    state: &'a ChannelState,
) -> impl Iterator<Item = (u32, &'a Htlc)> {
    let known: FxHashSet<PaymentHash> = record.preimages().map(|preimage| preimage.hash()).collect();
    record.unrevoked_commitments(state).flat_map(|commitment| commitment.htlcs.iter()).filter_map(
        move |htlc| {
            let due = match htlc.direction {
                Direction::Offered => Some(htlc.cltv_expiry.saturating_add(OFFERED_GRACE)),
                Direction::Received if known.contains(&htlc.payment_hash) => {
                    Some(htlc.cltv_expiry.saturating_sub(RECEIVED_LEAD))
                }
                Direction::Received => None,
            };
            Some((due?, htlc))
        },
    )
}
