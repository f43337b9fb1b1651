//! The one thing that a full replica still copies: the frees and the far shorter puts that it has missed, which give it room.
//!
//! It keeps places of its own in the peers' changes, since the catch-up must see everything else later. They also show
//! whether it has missed anything of a channel.

use std::time::Duration;

use quorum::{Cursor, Listing, REPLICAS, RecordSummary, Request, Time};

use super::AsOf;
use crate::{
    core::Core,
    fetcher::{Fetched, Fetcher},
    source,
    values::gives_room,
};

const LIST_EVERY: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
struct Peer {
    cursor: Cursor,
    /// The listing asked for, and when.
    asked: Option<(u64, Time)>,
    list_at: Time,
    /// The first channel before the cursor of which the peer had more.
    missed: Option<RecordSummary>,
    current_as_of: AsOf,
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
            // There may have been others, so all are listed again.
            if peer.missed.take_if(|missed| !core.lacks(missed)).is_some() {
                (peer.cursor, peer.asked, peer.list_at) =
                    (Cursor::default(), None, peer.list_at.min(core.now + LIST_EVERY));
            }
            if peer.list_at <= core.now
                && core.liveness.is_live(replica, core.now)
                && self.fetcher.is_done(replica)
            {
                let id = core.next_id();
                (peer.asked, peer.list_at) = (Some((id, core.now)), core.now + TIMEOUT);
                core.ask(replica, id, Request::Changes(peer.cursor));
            }
        }
    }

    pub fn awaits(&self, from: u8, id: u64) -> bool {
        self.peers[usize::from(from)].asked.is_some_and(|(asked, _)| asked == id)
            || self.fetcher.awaits(from, id)
    }

    /// When this replica last held all that the peer had of every channel.
    pub fn current_as_of(&self, peer: usize) -> AsOf {
        self.peers[peer].current_as_of
    }

    pub fn listed(&mut self, core: &mut Core, from: u8, listing: Listing) {
        let peer = &mut self.peers[usize::from(from)];
        let is_last = source::is_last(&listing, peer.cursor);
        let Listing { mut summaries, next, complete } = listing;
        (peer.cursor, peer.list_at) = (next, if is_last { core.now + LIST_EVERY } else { core.now });
        for listed in &summaries {
            if let RecordSummary::Channel(summary) = listed
                && core.lacks(listed)
            {
                core.missed.note(summary.id);
                let most = core.missed.listed.entry(summary.id).or_default();
                *most = summary.update_count().max(*most);
                peer.missed.get_or_insert_with(|| listed.clone());
            }
        }
        if let Some((_, asked_at)) = peer.asked.take().filter(|_| is_last && peer.missed.is_none()) {
            peer.current_as_of = peer.current_as_of.after(asked_at, complete);
        }
        summaries.retain(|listed| matches!(listed, RecordSummary::Value(put) if gives_room(core, *put)));
        self.fetcher.add_listing(from, summaries);
    }

    pub fn copied(&mut self, core: &mut Core, from: u8, id: u64, mut fetched: Fetched) {
        // One may have been put again since it was listed.
        fetched.values.retain(|value| gives_room(core, value.summary()));
        self.fetcher.copied(core, from, id, fetched);
    }
}
