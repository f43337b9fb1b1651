//! Telling whether the store that the node has read was a backup's, once the newer stores may have returned.
//!
//! The node never reads again, and its first entry would outrank all that those hold.

use std::collections::HashSet;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    pages::{Blob, Found, Kind, Name, Page},
    proofs,
};
use crate::runs::Standing;

pub(crate) struct Origin {
    /// The newest entry that was read.
    read: Option<Name>,
    /// `None` once the store is taken for current.
    doubt: Mutex<Option<Doubt>>,
}

struct Doubt {
    /// Since just before the read.
    worst: Standing,
    /// Digests of the node's own entries. Their names would not do, since both histories count the same epochs.
    own: HashSet<u64>,
}

impl Origin {
    pub(super) fn new(read: Option<Name>, before: Standing) -> Self {
        Self { read, doubt: Mutex::new(Some(Doubt { worst: before, own: HashSet::new() })) }
    }

    pub fn note_standing(&self, standing: Standing) {
        self.doubt.lock().iter_mut().for_each(|doubt| doubt.worst = doubt.worst.max(standing));
    }

    pub(super) fn note_written(&self, blob: &Blob, bytes: &[u8]) {
        if let Some(doubt) = self.doubt.lock().as_mut().filter(|_| blob.kind == Kind::Entry) {
            doubt.own.insert(xxh3_64(bytes));
        }
    }

    pub fn worst_standing(&self) -> Standing {
        self.doubt.lock().as_ref().map_or(Standing::Settled, |doubt| doubt.worst)
    }

    /// Whether the cluster's values hold a later history than the one that was read.
    pub fn is_outdated_by(&self, mut values: Vec<Page>) -> bool {
        values.retain(|(id, _)| *id != proofs::ID);
        let Ok(mut found) = Found::sort(values) else { return true };
        let names: Vec<_> = found.entries().take_while(|name| Some(*name) > self.read).collect();
        let later: Vec<_> = names.into_iter().flat_map(|name| found.take(name)).collect();
        self.doubt.lock().as_ref().is_some_and(|doubt| {
            let others = later.iter().filter(|(_, bytes)| !doubt.own.contains(&xxh3_64(bytes))).count();
            // After a plain blackout the last node's last entry, which nobody was told of, can turn up late.
            others > usize::from(doubt.worst != Standing::Behind)
        })
    }

    pub fn confirm(&self) {
        self.doubt.lock().take();
    }

    pub fn is_confirmed(&self) -> bool {
        self.doubt.lock().is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::{super::pages::Space, *};

    #[test]
    fn one_late_entry_shows_a_backup_only_after_a_proof_and_the_nodes_own_never_do() {
        let (mut space, mut values) = (Space::around(&[], 1), Vec::new());
        let mut write = |byte| {
            let blob = space.place(Kind::Entry, 1);
            values.extend(blob.pages(&[byte]));
            (blob, values.clone())
        };
        let ((read, _), (own, with_own), (_, with_one), (_, with_two)) =
            (write(0), write(1), write(2), write(3));
        let origin = Origin::new(Some(read.name), Standing::Unproven);
        origin.note_written(&own, &[1]);
        assert!(!origin.is_outdated_by(with_one.clone()) && origin.is_outdated_by(with_two));
        origin.note_standing(Standing::Behind);
        assert!(!origin.is_outdated_by(with_own) && origin.is_outdated_by(with_one));
    }
}
