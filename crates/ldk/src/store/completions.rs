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
pub(crate) struct Completions {
    of_commit: Mutex<Updates>,
    of_no_commit: Mutex<Updates>,
    only_when_asked: AtomicBool,
}

impl Completions {
    pub fn add(&self, updates: Updates) {
        *self.of_commit.lock() = updates;
    }

    /// The manager that is saved with a new monitor is still waiting for it, and a start does not end that wait.
    /// The channel's next update would, and LDK would then send `channel_ready` with a later point than the first.
    pub fn add_first_of(&self, channel: LdkChannelId) {
        self.add_at_once(channel, 0);
    }

    pub fn add_at_once(&self, channel: LdkChannelId, update: u64) {
        self.of_no_commit.lock().push((channel, update));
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

    pub fn take_of_commit(&self) -> Updates {
        let is_held = self.only_when_asked.load(Ordering::Relaxed) && !IS_ASKING.get();
        if is_held { Updates::new() } else { mem::take(&mut self.of_commit.lock()) }
    }

    pub fn take_of_no_commit(&self) -> Updates {
        mem::take(&mut self.of_no_commit.lock())
    }
}
