//! What a full replica still copies: the frees and the far shorter puts, which give it room, and facts, which its reserve is for.
//!
//! It keeps places of its own in the peers' changes, since the catch-up must see everything else later. They also show
//! whether it has missed anything of a channel.

use std::time::Duration;

use quorum::{Cursor, Listing, REPLICAS, RecordSummary, Request, Summary, Time};

use super::AsOf;
use crate::{
    core::Core,
    repair::{
        fetcher::{Fetched, Fetcher},
        source,
    },
    serve::{reserve, values::gives_room},
};

const LIST_EVERY: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
struct Peer {
    cursor: Cursor,
    /// The listing asked for, and when.
    asked: Option<(u64, Time)>,
    list_at: Time,
    /// The first channel before the cursor of which the peer had more than can be copied.
    missed: Option<Summary>,
    /// What `current_as_of` becomes once the facts are copied.
    listed_as_of: Option<AsOf>,
    current_as_of: AsOf,
}

#[derive(Default)]
pub(super) struct Frees {
    peers: [Peer; REPLICAS],
    fetcher: Fetcher,
}

fn lacks_more_than_facts(core: &Core, theirs: &Summary) -> bool {
    core.lacks(&RecordSummary::Channel(theirs.without_other_facts()))
}

impl Frees {
    pub fn follow(&mut self, core: &mut Core) {
        self.fetcher.pump(core);
        for replica in core.peers() {
            let peer = &mut self.peers[usize::from(replica)];
            // There may have been others, so all are listed again.
            if peer.missed.take_if(|missed| !lacks_more_than_facts(core, missed)).is_some() {
                (peer.cursor, peer.asked, peer.list_at) =
                    (Cursor::default(), None, peer.list_at.min(core.now + LIST_EVERY));
            }
            if !self.fetcher.is_done(replica) {
                continue;
            }
            peer.current_as_of = peer.listed_as_of.take().unwrap_or(peer.current_as_of);
            if peer.list_at <= core.now && core.liveness.is_live(replica, core.now) {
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
        let Listing { mut summaries, next, complete, .. } = listing;
        (peer.cursor, peer.list_at) = (next, if is_last { core.now + LIST_EVERY } else { core.now });
        for listed in &summaries {
            if let RecordSummary::Channel(summary) = listed
                && core.lacks(listed)
            {
                core.missed.note(summary.id);
                let most = core.missed.listed.entry(summary.id).or_default();
                *most = summary.update_count().max(*most);
                if lacks_more_than_facts(core, summary) {
                    peer.missed.get_or_insert_with(|| summary.clone());
                }
            }
        }
        if let Some((_, asked_at)) = peer.asked.take().filter(|_| is_last && peer.missed.is_none()) {
            peer.listed_as_of = Some(peer.current_as_of.after(asked_at, complete));
        }
        summaries.retain(|listed| match listed {
            RecordSummary::Value(put) => gives_room(core, *put),
            RecordSummary::Channel(theirs) => !lacks_more_than_facts(core, theirs),
        });
        self.fetcher.add_listing(from, summaries);
    }

    pub fn copied(&mut self, core: &mut Core, from: u8, id: u64, mut fetched: Fetched) {
        // One may have been put again since it was listed.
        fetched.values.retain(|value| gives_room(core, value.summary()));
        let peer = &mut self.peers[usize::from(from)];
        fetched.copies.retain(|copy| {
            let (theirs, bytes) = (Summary::of(&copy.record), size_of_val(&copy.record.facts[..]));
            let bytes = if core.record(theirs.id).is_changed_by(&copy.record) { bytes } else { 0 };
            let fits = !lacks_more_than_facts(core, &theirs) && reserve::has_shared(core, bytes);
            if fits {
                reserve::charge_shared(core, bytes);
            } else {
                (peer.missed, peer.listed_as_of) = (Some(theirs), None);
            }
            fits
        });
        self.fetcher.copied(core, from, id, fetched);
    }
}
