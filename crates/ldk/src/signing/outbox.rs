//! What LDK tells its signer only once, kept in the node's store.
//!
//! LDK persists a commitment or a revocation right after showing it to the signer, and never shows it again.
//! If the node crashed before the cluster had it, the channel could never move on. So it is written here
//! first, and can still be sent after the next start.

use std::{collections::HashSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelId, CounterpartyCommitment, Digest, HolderCommitment, Htlc, Preimage, Revocation};
use lightning::util::persist::KVStoreSync;

use crate::{node_store::Store, startup::migration};

/// The primary namespace of the node's store that holds one small record for each channel.
pub const NAMESPACE: &str = "quorumwatch";
/// An empty record for each channel that was pruned. One replica tells of that, and a later start may not meet it.
pub(crate) const RETIRED_NAMESPACE: &str = "quorumwatch_retired";
/// See [`migration::outbox`] for the earlier ones.
const VERSION: u8 = 4;

/// Only the newest of each is needed: the peer cannot send another until the cluster has saved this one.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Outbox {
    /// Its `fee_sat` is only the base fee, without the dust.
    pub holder: Option<Arc<HolderCommitment>>,
    /// Those that came with that commitment.
    pub preimages: Vec<Preimage>,
    pub revocation: Option<Revocation>,
    /// Written before the cluster signs it, so that an old backup shows.
    pub asked: Option<Asked>,
    pub fate: Fate,
    /// A secret of ours that the cluster has released, which proves it to be behind if it ever forgets that.
    pub released: Option<Revocation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Fate {
    #[default]
    InUse,
    /// An [earlier release](crate::startup::migration) has closed it in a manager that was behind, and gone on with that.
    GivenUp,
    /// A recovery has closed it, and put the manager that had it aside.
    Recovered,
    /// The application has ordered it closed.
    Ordered,
}

/// The last commitment of theirs that LDK wanted signed.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Asked {
    pub number: u64,
    digest: Digest,
}

impl Asked {
    pub fn of(theirs: &CounterpartyCommitment) -> Self {
        Self { number: theirs.commitment.number, digest: Digest::of(theirs) }
    }
}

impl Outbox {
    pub fn holder_number(&self) -> Option<u64> {
        self.holder.as_ref().map(|holder| holder.commitment.number)
    }

    pub fn htlcs(&self) -> impl Iterator<Item = &Htlc> {
        self.holder.iter().flat_map(|holder| holder.commitment.htlcs.iter())
    }

    /// Whether the node is known to have lost state of the channel, and has ended it for that.
    pub fn is_written_off(&self) -> bool {
        matches!(self.fate, Fate::GivenUp | Fate::Recovered)
    }

    /// Whether the node has that commitment of ours, or a later one.
    pub fn covers_holder(&self, saved: &HolderCommitment) -> bool {
        self.holder.as_ref().is_some_and(|holder| {
            let name = |of: &HolderCommitment| (of.commitment.number, of.counterparty_signatures.commitment);
            holder.commitment.number > saved.commitment.number || name(holder) == name(saved)
        })
    }

    pub fn write(&self, store: &Store, id: ChannelId) {
        store.write(NAMESPACE, &id.to_string(), self.encode());
    }

    pub fn remove(store: &Store, id: ChannelId) {
        store.remove(NAMESPACE, &id.to_string());
    }

    /// Removes the record of a pruned channel, and notes that the store does not lack it for being old.
    pub fn retire(store: &Store, id: ChannelId) {
        store.write(RETIRED_NAMESPACE, &id.to_string(), Vec::new());
        Self::remove(store, id);
    }

    pub fn list_retired(store: &Store) -> Result<HashSet<ChannelId>, String> {
        let keys = store.0.list(RETIRED_NAMESPACE, "").map_err(|cause| cause.to_string())?;
        Ok(keys.iter().filter_map(|key| key.parse().ok()).collect())
    }

    pub fn read_all(store: &Store) -> Result<Vec<(ChannelId, Self)>, String> {
        store.read_all(NAMESPACE, |key, bytes| {
            Ok((key.parse().map_err(|_| "its name is not a channel id")?, Self::decode(bytes)?))
        })
    }

    fn encode(&self) -> Vec<u8> {
        borsh::to_vec(&(VERSION, self)).expect("encoding to memory cannot fail")
    }

    fn decode(bytes: &[u8]) -> Result<Self, String> {
        match bytes.split_first() {
            Some((&VERSION, record)) => borsh::from_slice(record).map_err(|cause| cause.to_string()),
            Some((&version @ 1..VERSION, record)) => {
                migration::outbox(version, record).map_err(|cause| cause.to_string())
            }
            Some((version, _)) => {
                Err(format!("it has format {version}, and this build reads up to {VERSION}"))
            }
            None => Err("it is empty".to_owned()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_reads_back_only_whole_and_in_its_own_format() {
        let revocation = Some(Revocation { number: 5, secret: channel::Secret([1; 32]) });
        let outbox = Outbox { preimages: vec![Preimage([2; 32])], revocation, ..Outbox::default() };
        let mut bytes = outbox.encode();
        assert_eq!(Outbox::decode(&bytes), Ok(outbox.clone()));
        let format_1 = [&[1, 0, 1, 0, 0, 0][..], &[2; 32], &[1, 5, 0, 0, 0, 0, 0, 0, 0], &[1; 32]].concat();
        let format_2 = [&[2], &format_1[1..], &[0, 1]].concat();
        let format_3 = [&[3], &format_1[1..], &[0, 0, 5, 0, 0, 0, 0, 0, 0, 0], &[1; 32]].concat();
        assert_eq!(Outbox::decode(&format_2), Ok(Outbox { fate: Fate::GivenUp, ..outbox.clone() }));
        assert_eq!(Outbox::decode(&format_3), Ok(Outbox { released: revocation, ..outbox.clone() }));
        assert_eq!(Outbox::decode(&format_1), Ok(outbox));
        assert!((0..bytes.len()).all(|length| Outbox::decode(&bytes[..length]).is_err()));
        bytes[0] = 5;
        assert_eq!(Outbox::decode(&bytes), Err("it has format 5, and this build reads up to 4".to_owned()));
    }
}
