//! The one thing that a full replica still copies: the frees that it has missed, which give it room.
//!
//! It keeps places of its own in the peers' changes, since the catch-up must see everything else later.

use std::time::Duration;

use crate::{
    Cursor, Listing, REPLICAS, RecordSummary, Request, Time,
    replica::{
        core::Core,
        fetcher::{Fetched, Fetcher},
    },
};

const LIST_EVERY: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
struct Peer {
    cursor: Cursor,
    asked: Option<u64>,
    list_at: Time,
}

#[derive(Default)]
pub(super) struct Frees {
    peers: [Peer; REPLICAS],
    fetcher: Fetcher,
}

impl Frees {
    pub fn follow(&mut self, core: &mut Core) {
        self.fetcher.pump(core);
        for replica in core.peers() {
            let peer = &mut self.peers[usize::from(replica)];
            if peer.list_at <= core.now
                && core.liveness.is_live(replica, core.now)
                && self.fetcher.is_done(replica)
            {
                let id = core.next_id();
                (peer.asked, peer.list_at) = (Some(id), core.now + TIMEOUT);
                core.ask(replica, id, Request::Changes(peer.cursor));
            }
        }
    }

    pub fn awaits(&self, from: u8, id: u64) -> bool {
        self.peers[usize::from(from)].asked == Some(id) || self.fetcher.awaits(from, id)
    }

    pub fn listed(&mut self, core: &Core, from: u8, Listing { mut summaries, next, complete }: Listing) {
        let list_at = if complete { core.now + LIST_EVERY } else { core.now };
        self.peers[usize::from(from)] = Peer { cursor: next, asked: None, list_at };
        let is_held = |id| core.image.values.get(id).is_some_and(|held| !held.bytes.is_empty());
        summaries.retain(
            |listed| matches!(listed, RecordSummary::Value(value) if value.len == 0 && is_held(value.id)),
        );
        self.fetcher.add_listing(from, summaries);
    }

    pub fn copied(&mut self, core: &mut Core, from: u8, id: u64, mut fetched: Fetched) {
        // One may have been put again since it was listed.
        fetched.values.retain(|value| value.bytes.is_empty());
        self.fetcher.copied(core, from, id, fetched);
    }
}
