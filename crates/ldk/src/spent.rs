//! The adopted channels whose close had confirmed by the backup, and which so have carried nothing since.
//!
//! A monitor alone does not show that. A start on a restored store follows the chain, and saves a close that came after
//! the backup. So each start notes which channels were unspent while the HTLCs that it finds were there.

use std::collections::{BTreeSet, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::PaymentHash;

use crate::{losses::KeysId, node_store::Store};

const NAMESPACE: &str = "quorumwatch_unspent";
const KEY: &str = "last";

#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Note {
    incoming: BTreeSet<PaymentHash>,
    unspent: BTreeSet<KeysId>,
}

#[derive(Default)]
pub(crate) struct Spent {
    /// By their monitors as the store had them.
    pub channels: HashSet<KeysId>,
    /// What the start before this one found.
    earlier: Note,
}

impl Spent {
    pub fn read(store: &Store) -> Result<Self, String> {
        let decode = |_: &str, bytes: &[u8]| borsh::from_slice(bytes).map_err(|cause| cause.to_string());
        Ok(Self { earlier: store.read_all(NAMESPACE, decode)?.pop().unwrap_or_default(), ..Self::default() })
    }

    pub fn may_have_carried(&self, keys_id: KeysId, hash: &PaymentHash) -> bool {
        !self.channels.contains(&keys_id)
            || self.earlier.unspent.contains(&keys_id) && self.earlier.incoming.contains(hash)
    }

    pub fn note_start(
        &self,
        store: &Store,
        adopted: impl Iterator<Item = KeysId>,
        incoming: &HashSet<PaymentHash>,
    ) {
        let may_carry = |id: &KeysId| incoming.iter().any(|hash| self.may_have_carried(*id, hash));
        let unspent: BTreeSet<_> = adopted.filter(may_carry).collect();
        let incoming = if unspent.is_empty() { BTreeSet::new() } else { incoming.iter().copied().collect() };
        let note = Note { incoming, unspent };
        if note != self.earlier {
            store.write(NAMESPACE, KEY, borsh::to_vec(&note).expect("encoding to memory cannot fail"));
        }
    }
}
