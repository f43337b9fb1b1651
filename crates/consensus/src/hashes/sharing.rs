//! Passing on each preimage: to the channels that have its hash, the node and the watcher.

use std::collections::BTreeMap;

use channel::{ChannelName, Preimage};
use quorum::{Event, Fact};

use crate::{Action, Notice, Replica, facts};

impl Replica {
    /// Keeps the preimages that the closes of these channels have shown, on every channel with an HTLC for one.
    /// A channel's whole record is gone through once for each call, so they should come together.
    pub fn learn_preimages(&mut self, shown: &[(ChannelName, Preimage)]) {
        for of_one in shown.chunk_by(|(one, _), (other, _)| one == other) {
            self.core.hashes.to_share.extend(of_one);
            of_one.iter().for_each(|&(id, preimage)| self.core.hashes.share(id, preimage));
            // It may have missed the HTLC for good, and its peers copy the preimage from here.
            if self.core.disk.is_full {
                let facts = of_one.iter().map(|(_, preimage)| Fact::Preimage(*preimage));
                facts::keep(&mut self.core, of_one[0].0, facts.collect());
            }
        }
        self.share_preimages();
    }

    pub(crate) fn follow_hashes(&mut self) {
        self.share_preimages();
        let core = &mut self.core;
        (core.hashes.now, core.hashes.order.current_as_of) = (core.now, self.catch_up.current_as_of());
        for (channel, preimage) in core.hashes.to_tell.drain(..) {
            self.events.push(Event::Preimage { channel, preimage });
        }
        while let Some(id) = core.hashes.retold.pop_first() {
            let htlcs = core.hashes.late.get(&id).cloned().unwrap_or_default();
            core.effects.now.push(Action::Notify(Notice::LateHtlcs { id, htlcs }));
        }
    }

    /// Saves each preimage on every channel that has its hash, in the flush that saves it on the first.
    pub(crate) fn share_preimages(&mut self) {
        let core = &mut self.core;
        while !core.hashes.to_share.is_empty() {
            let mut wanted: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for (id, preimage) in core.hashes.to_share.drain(..) {
                wanted.entry(id).or_default().push(preimage);
            }
            for (id, preimages) in wanted {
                let live = core.record(id).live_hashes();
                let useful = preimages.into_iter().filter(|preimage| live.contains(&preimage.hash()));
                facts::keep(core, id, useful.map(Fact::Preimage).collect());
            }
        }
    }
}
