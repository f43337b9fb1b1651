//! Telling whether the cluster has ever confirmed an entry that the log does not lead to. It does no I/O.
//!
//! A run on images of the machines may overwrite or erase every page that the real disks have. So each *era* has a
//! *mark* beside the log, which names its newest entry, and which no later era touches. An era ends once three replicas
//! have begun new lives, as they do in any rollback.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use client::{Lives, MAX_VALUES, ValueId};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    delta::Bytes,
    pages::{Name, Page},
};

/// Above the pages of the largest store, and below the tokens.
pub(crate) const MARKS: Range<u32> = MAX_VALUES / 2..MAX_VALUES / 8 * 7;

/// No page begins so.
const MARK: u8 = 130;
/// With that many lives left of five, every majority has one.
const LASTING_LIVES: usize = 3;

/// Those that the log has been through. It is a key of the log.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Eras {
    current: Option<(ValueId, Lives)>,
    /// The last entry of each, by the id of its mark.
    ended: BTreeMap<ValueId, Option<Name>>,
    /// Up to 0.6.0 a log could be *on trial*, which is an ordinary one with higher ids.
    _was_on_trial: bool,
    /// The epochs of the trials that such a release has merged into this log. Their pages may not be erased yet.
    pub grafted: BTreeSet<u64>,
}

pub(crate) fn lasts(began: Lives, now: Lives) -> bool {
    began == now || began.shared_with(now) >= LASTING_LIVES
}

/// The entry that this value names, if it is a mark.
pub(crate) fn marked(bytes: &[u8]) -> Option<Name> {
    borsh::from_slice(bytes.strip_prefix(&[MARK])?).ok()
}

impl Eras {
    /// Begins the next one if it is due. `newest` is the log's last entry.
    pub fn follow(&mut self, lives: Lives, newest: Option<Name>) {
        let over = self.current.take_if(|(_, began)| !lasts(*began, lives));
        self.ended.extend(over.map(|(id, _)| (id, newest)));
        if self.current.is_none() {
            // Lives are random, so two histories choose different ids.
            let first = xxh3_64(&encode(&lives)) as usize % MARKS.len();
            let mut ids = MARKS.skip(first).chain(MARKS).map(ValueId);
            self.current = ids.find(|id| !self.ended.contains_key(id)).map(|id| (id, lives));
        }
    }

    /// Returns whether any of these marks names an entry of another history. None does from then on.
    pub fn absorb(&mut self, values: &[Page], newest: Option<Name>) -> bool {
        let mut is_forked = false;
        for (id, name) in values.iter().map(|(id, bytes)| (*id, marked(bytes))) {
            let is_current = self.current.is_some_and(|(current, _)| current == id);
            if name > if is_current { newest } else { self.ended.get(&id).copied().flatten() } {
                self.current.take_if(|_| is_current);
                self.ended.insert(id, name);
                is_forked = true;
            }
        }
        is_forked
    }

    /// To be put only once that entry is saved, and holds these eras or follows one that does.
    pub fn mark(&self, entry: Name) -> Option<Page> {
        self.current.map(|(id, _)| (id, encode(&(MARK, entry)).into()))
    }

    pub fn encode(&self) -> Bytes {
        Arc::new(encode(self))
    }
}

pub(super) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding to memory cannot fail")
}
