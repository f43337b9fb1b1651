//! Noting an adopted channel's close on full disks, which take no value but still free one.
//!
//! Each such channel has a value of one byte beside the log. Once that is freed, the channel counts as closing.
//! Disks that were full from the start have no such token. They still take a few frees of ids that never had a value,
//! and a read shows those too.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use bitcoin::hashes::{Hash, sha256};
use borsh::{BorshDeserialize, BorshSerialize};
use client::{Error, MAX_VALUES, ValueId, Values};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{Commits, eras::MARKS, keys};
use crate::migration;

/// No page begins so.
const TOKEN: [u8; 1] = [129];
const PUTS_AT_ONCE: usize = 16;

/// What the store would have for the channel, had it taken the note.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StandIn {
    pub key: String,
    pub note: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Tokens {
    found: HashSet<ValueId>,
    freed_blanks: HashSet<ValueId>,
    /// The keys of the notes, in the order of their tokens, once a successor would look for those.
    laid: OnceLock<Vec<String>>,
    /// Those that this node has begun to free, and whether a majority has.
    spent: Mutex<HashMap<ValueId, bool>>,
}

fn id_of(place: usize) -> ValueId {
    ValueId(migration::PROOFS.0 - 1 - place as u32)
}

/// For a channel with no token. Another that shares the id is closed with it by the next start.
fn blank_of(key: &str) -> ValueId {
    const { assert!(MARKS.end + (2 << 16) <= MAX_VALUES) };
    let [high, low, ..] = sha256::Hash::hash(key.as_bytes()).to_byte_array();
    ValueId(MARKS.end + u32::from(u16::from_be_bytes([high, low])))
}

impl Tokens {
    pub(super) fn among(read: &Values) -> Self {
        let found = read.values.iter().filter(|(_, bytes)| **bytes == TOKEN).map(|(id, _)| *id).collect();
        let freed_blanks = read.freed.iter().copied().filter(|id| id.0 >= MARKS.end).collect();
        Self { found, freed_blanks, ..Self::default() }
    }
}

impl Commits {
    /// For a start. Returns the notes for which earlier nodes have freed the tokens.
    pub fn read_tokens(&self) -> Result<Vec<StandIn>, String> {
        let Some(list) = self.appender.log().get(keys::TOKENS) else { return Ok(Vec::new()) };
        let all: Vec<StandIn> =
            borsh::from_slice(&list).map_err(|cause| format!("{}: {cause}", keys::TOKENS))?;
        self.tokens.laid.get_or_init(|| all.iter().map(|it| it.key.clone()).collect());
        let freed =
            all.into_iter().enumerate().filter(|(place, _)| !self.tokens.found.contains(&id_of(*place)));
        Ok(freed.map(|(_, it)| it).collect())
    }

    pub fn was_closed_without_token(&self, key: &str) -> bool {
        self.tokens.freed_blanks.contains(&blank_of(key))
    }

    /// Once for each move, since no channel is adopted later.
    pub async fn lay_tokens(self: Arc<Self>, all: Vec<StandIn>) -> Result<(), Error> {
        if all.is_empty() || self.tokens.laid.get().is_some() {
            return Ok(());
        }
        let appender = &self.appender;
        appender.log().end_trial();
        appender.saved(appender.append(Vec::new())).await?;
        let put = |place| appender.put_beside_log((id_of(place), TOKEN.into()));
        stream::iter(0..all.len()).map(Ok).try_for_each_concurrent(PUTS_AT_ONCE, put).await?;
        let list = borsh::to_vec(&all).expect("encoding to memory cannot fail");
        appender.put(keys::TOKENS.into(), Arc::new(list)).await?;
        self.tokens.laid.get_or_init(|| all.into_iter().map(|it| it.key).collect());
        Ok(())
    }

    /// Begins to free the token of that note, and returns whether that is done.
    pub fn spend_token(self: &Arc<Self>, key: &str) -> bool {
        let place = self.tokens.laid.get().and_then(|all| all.iter().position(|it| it == key));
        let id = place.map_or_else(|| blank_of(key), id_of);
        *self.tokens.spent.lock().entry(id).or_insert_with(|| {
            let commits = self.clone();
            self.appender.cluster.runtime.spawn(async move {
                commits.appender.put_beside_log((id, [].into())).await?;
                Ok::<_, Error>(commits.tokens.spent.lock().insert(id, true))
            });
            false
        })
    }
}
