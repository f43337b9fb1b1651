//! Whether the node's database, the journal and the cluster are level at a start.
//!
//! An old database would refund what it has paid onward, or forward it again, so it never resumes a channel.

use anyhow::{Context, Result, ensure};
use channel::{ChannelState, Direction, Htlc, Revocation, added};
use quorum::Spender;

use super::entry::Entry;
use crate::protocol::{
    backup::Backed,
    listing::{Listed, Phase},
};

/// The number of the commitment at which the database would resume the channel, if it would.
pub fn resumed_at(entry: &Entry, listed: Option<&Listed>) -> Result<Option<u64>> {
    let Some(listed) = listed.filter(|listed| listed.phase() == Phase::Open && !entry.is_abandoned) else {
        return Ok(None);
    };
    let number = listed.commitment_txid().and_then(|txid| entry.number_of(txid));
    let number =
        number.with_context(|| format!("the database and the journal differ on channel {}", listed.id()))?;
    ensure!(
        entry.secrets.last().is_none_or(|last| last.number < number),
        "the database has a revoked commitment of channel {}",
        listed.id()
    );
    Ok(Some(number))
}

/// Fails if the database lacks something of the channel that the cluster has.
pub fn check(
    entry: &Entry,
    listed: Option<&Listed>,
    backed: Option<&Backed>,
    record: &client::Channel,
) -> Result<()> {
    let (id, Some(state)) = (entry.bolt_id(), record.current()) else {
        return check_pruned(entry, listed, backed, record);
    };
    // A crash can end an opening that the cluster has saved.
    let is_used = state.holder_number().max(state.counterparty_number()) > Some(0);
    ensure!(listed.is_some() || entry.is_abandoned || !is_used, "the database lacks channel {id}");
    let Some((number, listed)) = resumed_at(entry, listed)?.zip(listed) else { return Ok(()) };
    ensure!(
        state.holder_number() <= Some(number),
        "the database lacks the newest commitment of channel {id}"
    );

    let known: Vec<_> = listed.htlcs(Direction::Offered).map(|(_, htlc)| htlc).collect();
    let signed = state.counterparty.last().map_or(&[][..], |theirs| &theirs.commitment.htlcs);
    ensure!(
        added(&known, signed).iter().all(|unknown| unknown.direction == Direction::Received),
        "the database lacks an HTLC that was offered on channel {id}"
    );
    let is_cluster_old = entry.secrets.last().is_some_and(|last| state.holder_number() <= Some(last.number));
    ensure!(
        is_cluster_old || !has_ended_any(state, &listed.undecided().collect::<Vec<_>>()),
        "the database lacks the end of an HTLC on channel {id}"
    );
    Ok(())
}

/// Whether the peer's newest commitment has dropped one. Its dust limit may be higher than ours, but a trimmed HTLC
/// is in none of its commitments, and adds to the fee.
fn has_ended_any(state: &ChannelState, received: &[Htlc]) -> bool {
    let Some(newest) = state.counterparty.last().map(|theirs| &theirs.commitment) else { return false };
    let is_untrimmed = |htlc: &Htlc| {
        state.counterparty.iter().any(|theirs| theirs.commitment.htlcs.contains(htlc))
            || (htlc.amount_sat() > newest.fee_sat && state.live_htlcs().any(|live| live == htlc))
    };
    added(&newest.htlcs, received).iter().any(is_untrimmed)
}

fn check_pruned(
    entry: &Entry,
    listed: Option<&Listed>,
    backed: Option<&Backed>,
    record: &client::Channel,
) -> Result<()> {
    let (Some(number), Some(listed), Some(story)) =
        (resumed_at(entry, listed)?, listed, record.story.unpack())
    else {
        return Ok(());
    };
    // A commitment for a new fee rate alone does not show, so one is allowed for where no payment is at stake.
    let may_have_next =
        listed.awaits_revocation() || !(listed.has_htlcs() || record.preimages().next().is_some());
    let signed =
        backed.and_then(|one| one.peers_number).map_or(u64::MAX, |oldest| oldest + u64::from(may_have_next));
    let is_later = match story.close.by {
        Spender::Cooperative => true,
        Spender::Holder => story.close.number > Some(number),
        Spender::Counterparty => story.close.number > Some(signed),
        Spender::Revoked => story.close.number >= Some(signed),
        Spender::Unknown => false,
    };
    ensure!(!is_later, "the database lacks the last state of channel {}, which is closed", entry.bolt_id());
    Ok(())
}

/// It shows a cluster that has lost updates, at the start or later, to be behind.
pub fn last_released(entry: &Entry, record: &client::Channel) -> Option<Revocation> {
    entry.secrets.last().copied().filter(|_| !record.pruned)
}
