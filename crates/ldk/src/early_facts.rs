//! The facts in a node's own store, for replicas that cannot take a writer yet.
//!
//! After a blackout a takeover can wait long for three trusted replicas. Any three keep facts, and act on them.

use channel::{ChannelId, Direction};
use client::Fact;

use crate::{StartError, desk::claimed, htlcs, node_store::Store, outbox::Outbox};

/// The preimages come first, since their HTLCs expire.
pub(crate) fn read(store: &Store) -> Result<Vec<(ChannelId, Fact)>, StartError> {
    let outboxes = Outbox::read_all(store).map_err(StartError::Store)?;
    let known = claimed::known(store, outboxes.iter().map(|(_, outbox)| outbox))?;
    let mut facts = Vec::new();
    for (id, outbox) in &outboxes {
        let incoming = htlcs::hashes(outbox.htlcs(), Direction::Received);
        facts.extend(incoming.iter().filter_map(|hash| Some((*id, Fact::Preimage(*known.get(hash)?)))));
    }
    facts
        .extend(outboxes.iter().filter_map(|(id, outbox)| Some((*id, Fact::Revocation(outbox.revocation?)))));
    Ok(facts)
}
