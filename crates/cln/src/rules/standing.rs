//! Whether the node's database, the journal and the cluster are level at a start.
//!
//! An old database would refund what it has paid onward, or forward it again, so it never resumes a channel.

use anyhow::{Context, Result, ensure};
use channel::{Direction, Revocation, added};

use super::entry::Entry;
use crate::protocol::listing::{Listed, Phase};

/// The number of the commitment at which the database would resume the channel, if it would.
pub fn resumed_at(entry: &Entry, listed: Option<&Listed>) -> Result<Option<u64>> {
    let Some(listed) = listed.filter(|listed| listed.phase() == Phase::Open && !entry.is_abandoned) else {
        return Ok(None);
    };
    let number = listed.commitment_txid().and_then(|txid| entry.number_of(txid));
    number
        .with_context(|| format!("the database and the journal differ on channel {}", listed.id()))
        .map(Some)
}

/// Fails if the database lacks something of the channel that the cluster has.
pub fn check(entry: &Entry, listed: Option<&Listed>, record: &client::Channel) -> Result<()> {
    let (id, Some(state)) = (entry.bolt_id(), record.current()) else { return Ok(()) };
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
    Ok(())
}

/// A secret that the cluster has released, by the journal, and no longer knows that it has.
pub fn proof_against(entry: &Entry, record: &client::Channel) -> Option<Revocation> {
    let newest = record.newest().and_then(|state| state.holder_number());
    entry.secrets.last().copied().filter(|released| newest <= Some(released.number) && !record.pruned)
}
