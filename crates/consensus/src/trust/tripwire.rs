//! What follows once the cluster is proven to have lost updates. BOLT 2 and BOLT 5 forbid such a node to publish its
//! commitment, and stores that lost one channel's updates have probably lost others'.
//!
//! So each store that was in service *trips*, and is lost for good. It only salvages, and keeps its history as it is for
//! `recover`: the disks that it stood in for hold another, and nothing is copied between the two.

use channel::ChannelName;
use quorum::{Change, Incarnation, Lives, Loss, MAJORITY, Meta, Proven, Tripwire, Vector};

use crate::{
    Action, Notice, Replica,
    core::Core,
    trust::{forks, marks, resumptions},
};

pub(crate) fn has_tripped(core: &Core) -> bool {
    core.image.meta.tripwire.tripped().is_some()
}

/// Whether this store must copy nothing. Beside a cluster that serves, a peer that has tripped is one more lost store.
pub(crate) fn keeps_apart(core: &Core) -> bool {
    let serves = || core.trusted.anything() || core.liveness.majority_serving(core.now);
    has_tripped(core)
        || core.marks.is_refuted
        || resumptions::is_contested(core)
        || (core.tripped_replicas.iter().any(|peer| core.liveness.is_live(peer, core.now)) && !serves())
}

pub(crate) fn tell_watcher(core: &mut Core) {
    if has_tripped(core) {
        core.effects.now.push(Action::Notify(Notice::ClusterBehind));
    }
}

/// A real disk that merely lagged lacks the proven state too, so that counts only against a store that is trusted.
fn was_in_service(core: &Core, loss: &Loss) -> bool {
    let (Meta { admitted, rejoined, .. }, me) = (core.image.meta, core.index);
    [core.vector_with_own_life().of(me), admitted, rejoined.of(me)]
        .iter()
        .any(|life| loss.lives.includes(me, *life))
        || (core.trusted.channel(loss.channel) && !core.record(loss.channel).explains(loss.proven))
}

/// An excluded replica is named by the life that was retired.
fn lives(Meta { vector, rejoined, .. }: &Meta) -> Lives {
    let lived = |life: Incarnation, last: Incarnation| if life == last.retired() { last } else { life };
    Lives::from(&Vector(std::array::from_fn(|replica| lived(vector.0[replica], rejoined.0[replica]))))
}

impl Replica {
    pub(crate) fn confirm_loss(&mut self, channel: ChannelName, proven: Proven) {
        forks::keep_proven(&mut self.core, channel, proven);
        if !has_tripped(&self.core) {
            self.trip(Loss { channel, proven, lives: lives(&self.core.image.meta) });
        }
    }

    /// A store that has tripped says so in every pong.
    pub(crate) fn hear_loss(&mut self, loss: Loss) {
        let core = &self.core;
        // Release 0.6.0 let a cluster resume, and the stores that had tripped may still turn up beside it.
        let is_past = matches!(core.image.meta.tripwire, Tripwire::Heard(known) if known.lives.shared_with(loss.lives) > 0);
        let has_majority = core.tripped_replicas.len() >= MAJORITY && !is_past;
        if !has_tripped(core) && (was_in_service(core, &loss) || has_majority) {
            self.trip(loss);
        }
    }

    fn trip(&mut self, loss: Loss) {
        let core = &mut self.core;
        forks::keep_proven(core, loss.channel, loss.proven);
        forks::note_progress(core);
        marks::want_last(core);
        core.commit(Change::Meta(Meta { tripwire: Tripwire::Tripped(loss), ..core.image.meta.lost() }));
        tell_watcher(core);
        self.doubt(true);
        self.pong_to_peers();
    }
}
