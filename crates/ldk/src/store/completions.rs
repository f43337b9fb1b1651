//! Monitor updates that are saved, until LDK collects them.

use std::{
    cell::Cell,
    mem,
    sync::atomic::{AtomicBool, Ordering},
};

use parking_lot::Mutex;

use crate::convert::LdkChannelId;

thread_local! {
    static IS_ASKING: Cell<bool> = const { Cell::new(false) };
}

type Updates = Vec<(LdkChannelId, u64)>;

#[derive(Default)]
pub(super) struct Saved {
    pub by_commit: Updates,
    pub as_facts: Updates,
}

#[derive(Default)]
pub(crate) struct Completions {
    saved: Mutex<Saved>,
    from_before_start: Mutex<Updates>,
    only_when_asked: AtomicBool,
}

impl Completions {
    pub fn add(&self, updates: Updates) {
        self.saved.lock().by_commit = updates;
    }

    pub fn add_revocation(&self, update: (LdkChannelId, u64)) {
        self.saved.lock().as_facts.push(update);
    }

    pub fn has_revocations(&self) -> bool {
        !self.saved.lock().as_facts.is_empty()
    }

    /// The manager that is saved with a new monitor is still waiting for it, and a start does not end that wait.
    /// The channel's next update would, and LDK would then send `channel_ready` with a later point than the first.
    pub fn add_first_of(&self, channel: LdkChannelId) {
        self.from_before_start.lock().push((channel, 0));
    }

    /// LDK collects them in several calls, and only one of those goes on to free the channels' holding cells.
    pub fn hand_out_only_when_asked(&self, only_when_asked: bool) {
        self.only_when_asked.store(only_when_asked, Ordering::Relaxed);
    }

    pub fn ask<T>(&self, collect: impl FnOnce() -> T) -> T {
        IS_ASKING.set(true);
        let outcome = collect();
        IS_ASKING.set(false);
        outcome
    }

    pub(super) fn take_saved(&self) -> Saved {
        let is_held = self.only_when_asked.load(Ordering::Relaxed) && !IS_ASKING.get();
        if is_held { Saved::default() } else { mem::take(&mut self.saved.lock()) }
    }

    pub fn take_from_before_start(&self) -> Updates {
        mem::take(&mut self.from_before_start.lock())
    }
}
