//! Noting an adopted channel's close on full disks, which take no value but still free one.
//!
//! Each such channel has a value of one byte beside the log. Once that is freed, the channel counts as closing.
//! Disks that were full from the start have no such token. They still take a few *flags* of one byte. Release 0.5.0
//! starts on no store that has a flag, or the mark that comes before any token.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
    sync::{Arc, OnceLock},
};

use bitcoin::hashes::{Hash, sha256};
use borsh::{BorshDeserialize, BorshSerialize};
use client::{Error, ValueId, Values};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{Commits, eras::MARKS, keys};
use crate::startup::migration;

/// No page begins like either.
const TOKEN: [u8; 1] = [129];
const FLAG: [u8; 1] = [131];
pub(super) const PUTS_AT_ONCE: usize = 16;
/// Above these flags and below the tokens, for [the other kind](super::collected).
pub(super) const COLLECTED_IDS: Range<u32> = MARKS.end + (1 << 16)..MARKS.end + (1 << 16) + (1 << 14);

/// What the store would have for the channel, had it taken the note.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StandIn {
    pub key: String,
    pub note: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Tokens {
    /// With the flags.
    found: HashSet<ValueId>,
    /// The keys of the notes, in the order of their tokens, once a successor would look for those.
    laid: OnceLock<Vec<String>>,
    /// Those that this node has begun to free or flag, and whether a majority has.
    spent: Mutex<HashMap<ValueId, bool>>,
}

fn id_of(place: usize) -> ValueId {
    ValueId(migration::PROOFS.0 - 1 - place as u32)
}

/// For a channel with no token. Another that shares the id is closed with it by the next start.
fn flag_of(key: &str) -> ValueId {
    let [high, low, ..] = sha256::Hash::hash(key.as_bytes()).to_byte_array();
    ValueId(MARKS.end + u32::from(u16::from_be_bytes([high, low])))
}

impl Tokens {
    pub(super) fn among(read: &Values) -> Self {
        let found = read.values.iter().filter(|(_, bytes)| **bytes == TOKEN || **bytes == FLAG);
        Self { found: found.map(|(id, _)| *id).collect(), ..Self::default() }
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
        self.tokens.found.contains(&flag_of(key))
    }

    /// Once for each move, since no channel is adopted later.
    pub async fn lay_tokens(self: Arc<Self>, mut all: Vec<StandIn>) -> Result<(), Error> {
        all.truncate((migration::PROOFS.0 - COLLECTED_IDS.end) as usize);
        if all.is_empty() || self.tokens.laid.get().is_some() {
            return Ok(());
        }
        let appender = &self.appender;

        appender.saved(appender.append(Vec::new())).await?;
        let put = |place| appender.put_beside_log((id_of(place), TOKEN.into()));
        stream::iter(0..all.len()).map(Ok).try_for_each_concurrent(PUTS_AT_ONCE, put).await?;
        let list = borsh::to_vec(&all).expect("encoding to memory cannot fail");
        appender.put(keys::TOKENS.into(), Arc::new(list)).await?;
        self.tokens.laid.get_or_init(|| all.into_iter().map(|it| it.key).collect());
        Ok(())
    }

    /// Begins to free the token of that note or to put its flag, and returns whether that is done.
    pub fn spend_token(self: &Arc<Self>, key: &str) -> bool {
        let place = self.tokens.laid.get().and_then(|all| all.iter().position(|it| it == key));
        let (id, bytes) = place.map_or_else(|| (flag_of(key), &FLAG[..]), |place| (id_of(place), &[]));
        *self.tokens.spent.lock().entry(id).or_insert_with(|| {
            let commits = self.clone();
            self.appender.cluster.runtime.spawn(async move {
                commits.appender.put_beside_log((id, bytes.into())).await?;
                Ok::<_, Error>(commits.tokens.spent.lock().insert(id, true))
            });
            false
        })
    }
}
