//! What follows once the cluster is proven to have lost updates. BOLT 2 and BOLT 5 forbid such a node to publish its
//! commitment, and stores that lost one channel's updates have probably lost others'.
//!
//! So each store that was in service becomes a lost store. With three of those the cluster only salvages, and the rules
//! of the rejoin are the only way back.

use channel::ChannelName;
use quorum::{Change, Extent, Incarnation, Lives, Loss, Meta, Promises, Proven, Tripwire, Vector};

use super::{Replica, core::Core, forks};
use crate::{Action, Notice};

/// Whether this store has tripped, and no store with all that is proven has been seen since.
pub(super) fn is_behind(core: &Core) -> bool {
    core.image.meta.tripwire.tripped().is_some() && !core.census.unexplained.is_empty()
}

/// Whether to pass over what a peer knows of rejoins. Those of the stand-ins would expose the real disks as old.
pub(super) fn disregards(core: &Core, peer: u8, rejoined: &Vector) -> bool {
    let is_stand_in = |loss: Loss| loss.lives.includes(peer, rejoined.of(peer));
    is_behind(core) || core.image.meta.tripwire.loss().is_some_and(is_stand_in)
}

/// For the end of a rejoin.
pub(super) fn reset(core: &mut Core) -> Tripwire {
    let Tripwire::Tripped(loss) = core.image.meta.tripwire else { return core.image.meta.tripwire };
    core.effects.now.push(Action::Notify(Notice::ClusterBehind(false)));
    Tripwire::Heard(loss)
}

pub(super) fn tell_watcher(core: &mut Core) {
    if core.image.meta.tripwire.tripped().is_some() {
        core.effects.now.push(Action::Notify(Notice::ClusterBehind(true)));
    }
}

fn is_out_of_service(core: &Core) -> bool {
    core.image.meta.tripwire.tripped().is_some() && !core.trusted.anything()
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
    pub(super) fn confirm_loss(&mut self, channel: ChannelName, proven: Proven) {
        forks::keep_proven(&mut self.core, channel, proven);
        if !is_out_of_service(&self.core) {
            self.trip(Loss { channel, proven, lives: lives(&self.core.image.meta) });
        }
    }

    /// A store that has tripped says so in every pong.
    pub(super) fn hear_loss(&mut self, loss: Loss) {
        let core = &mut self.core;
        match core.image.meta.tripwire {
            _ if is_out_of_service(core) => {}
            _ if was_in_service(core, &loss) => self.trip(loss),
            Tripwire::Heard(known) if known.lives.shared_with(loss.lives) > 0 => {}
            // Beside a cluster that serves, the peer is one more lost store.
            _ if core.trusted.anything() || core.liveness.majority_serving(core.now) => {}
            _ => {
                // Every record of a store that has tripped carries a note.
                forks::note_progress(core, |record| record.proven != Proven::default());
                core.commit(Change::Meta(Meta { tripwire: Tripwire::Heard(loss), ..core.image.meta }.into()));
            }
        }
    }

    fn trip(&mut self, loss: Loss) {
        let core = &mut self.core;
        forks::keep_proven(core, loss.channel, loss.proven);
        // Real disks may have returned before the proof.
        forks::note_progress(core, |_| true);
        // What a writer remembers of each channel is void, and a new epoch has it read them again.
        for (node, held) in Vec::from_iter(core.image.nodes()) {
            core.raise_promises(node, Promises { promised: held.promised.leap(), ..held });
        }
        core.commit(Change::Meta(
            Meta {
                tripwire: Tripwire::Tripped(loss),
                trusted: false,
                blank: true,
                extent: Extent::EveryRecord,
                // Like an empty store, it exposes no other.
                rejoined: Vector::default(),

                ..core.image.meta
            }
            .into(),
        ));
        tell_watcher(core);
        self.doubt(true);
        self.pong_to_peers();
    }
}
