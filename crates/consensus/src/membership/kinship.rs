//! Telling apart clusters that the first release formed from one seed, which all have the birth 0.
//!
//! That release formed one wherever five empty stores met, such as under five mount points. Incarnations are random,
//! so stores of one cluster know some of the same ones, and stores of two know none. Each store keeps its *origin*,
//! the lives that it knew when it was upgraded, so that an old backup is recognised after every life has changed.

use std::time::Duration;

use quorum::{Birth, Change, Lineage, Lives, Meta, REPLICAS, Request, Time, Vector};

use crate::core::Core;

const COMPARE_EVERY: Duration = Duration::from_secs(1);

/// Stores that were upgraded with a round of reboots between them have origins that share no life. The odd ones take
/// the others', while current lives still show them to be kin.
#[derive(Default)]
pub(crate) struct Origins {
    known: [Lives; REPLICAS],
    ask_at: Time,
}

impl Origins {
    pub fn tick(&mut self, core: &mut Core) {
        if !core.image.meta.origin.is_empty() && core.trusted.everything() && core.now >= self.ask_at {
            self.ask_at = core.now + COMPARE_EVERY;
            core.peers().for_each(|peer| core.ask(peer, 0, Request::Lineage));
        }
    }

    /// Only for a peer that is familiar.
    pub fn hear(&mut self, core: &mut Core, peer: u8, theirs: &Lineage) {
        let mine = core.image.meta.origin;
        (self.known[usize::from(peer)], self.known[usize::from(core.index)]) = (theirs.origin, mine);
        let kin_of = |one: Lives| self.known.iter().filter(|other| one.shared_with(**other) > 0).count();
        let commonest = self.known.into_iter().max_by_key(|origin| (kin_of(*origin), *origin));
        let knows_all = self.known.iter().all(|origin| !origin.is_empty());
        if let Some(origin) = commonest.filter(|origin| knows_all && origin.shared_with(mine) == 0) {
            core.commit(Change::Meta(Meta { origin, ..core.image.meta }));
        }
    }
}

pub(crate) fn keep_origin(core: &mut Core) {
    let (mut meta, me) = (core.image.meta, core.index);
    let origin = Lives::from(&meta.vector);
    if meta.birth == Some(Birth::FIRST_RELEASE) && meta.origin.is_empty() && !origin.is_empty() {
        // That release kept no account of rejoins. This one exposes the stores that this replica ran on earlier.
        if meta.trusted {
            meta.rejoined.0[usize::from(me)] = meta.vector.of(me);
        }
        core.commit(Change::Meta(Meta { origin, ..meta }));
    }
}

/// Whether a replica of this birth that has this vector is certainly of this cluster too.
pub(crate) fn is_familiar(core: &Core, theirs: &Vector) -> bool {
    let Meta { origin, vector, .. } = &core.image.meta;
    origin.is_empty() || [*origin, vector.into()].iter().any(|mine| mine.shared_with(theirs.into()) > 0)
}

/// For a peer whose vector is not familiar. A store with no origin yet cannot be told apart.
pub(crate) fn is_kin(core: &Core, theirs: &Lineage) -> bool {
    let Meta { birth, origin, vector, .. } = &core.image.meta;
    let shares_a_life = [*origin, vector.into()].iter().any(|mine| mine.shared_with(theirs.origin) > 0);
    theirs.birth == *birth && (theirs.origin.is_empty() || shares_a_life)
}
