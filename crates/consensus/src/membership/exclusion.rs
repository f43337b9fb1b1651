//! Excluding a replica that has long been absent, so that a rejoin can do without it.
//!
//! Its incarnation is *retired*, so it cannot vote beside anyone who knows that until it has rejoined. Each survivor
//! then copies from a majority, and from then on *excludes* it. The delay only picks the moment: retiring an
//! incarnation is safe at any time.

use std::{mem, time::Duration};

use quorum::{
    Change, Incarnation, MAJORITY, Meta, QUIET, REPLICAS, RecordId, ReplicaSet, Scope, Time, Vector, replicas,
};

use crate::{core::Core, repair::merge::Merge};

/// How long a replica may be absent before it is excluded, unless the cluster file says otherwise. Pauses, partitions
/// and upgrades are shorter, and their replica returns able to vote. Repairs are longer, and end in a rejoin anyway.
pub const EXCLUDE_AFTER: Duration = Duration::from_secs(600);
/// The command repeats itself until the exclusion holds. One that was given up must not strike at a later absence.
const ORDER_KEEPS: Duration = Duration::from_secs(1);
/// How long a peer must have been silent for this replica to let others retire it.
pub(crate) const UNHEARD_AFTER: Duration = Duration::from_millis(500);

pub(crate) struct Exclusion {
    pub delay: Duration,
    ticked_at: Time,
    absences: [Absence; REPLICAS],
    ordered_until: [Time; REPLICAS],
    sweep: Option<Sweep>,
}

#[derive(Default)]
struct Absence {
    /// A new life that others relay gets its full time too.
    life: Incarnation,
    /// The silence while a majority was serving. Any other says little about a peer, and only pauses the count.
    length: Duration,
}

/// Copying every page from two trusted peers.
struct Sweep {
    began_under: Vector,
    page: Merge,
}

impl Exclusion {
    pub fn new(now: Time) -> Self {
        let (absences, ordered_until) = Default::default();
        Self { delay: EXCLUDE_AFTER, ticked_at: now, absences, ordered_until, sweep: None }
    }

    /// The operator's word stands in for the delay.
    pub fn order(&mut self, absent: u8, now: Time) {
        self.ordered_until
            .get_mut(usize::from(absent))
            .into_iter()
            .for_each(|until| *until = now + ORDER_KEEPS);
    }

    pub fn unheard(&self, core: &Core) -> ReplicaSet {
        let least = self.delay.clamp(QUIET, UNHEARD_AFTER);
        let is_unheard = |peer: &u8| core.liveness.silence(*peer, core.now) >= least;
        core.peers().filter(is_unheard).collect()
    }

    pub fn hear_pong(&mut self, core: &mut Core, peer: u8, serving: bool) {
        // It has rejoined through the other three.
        if serving && !core.vector().of(peer).is_retired() {
            readmit(core, peer);
        }
    }

    pub fn page(&mut self) -> Option<&mut Merge> {
        self.sweep.as_mut().map(|sweep| &mut sweep.page)
    }

    pub fn tick(&mut self, core: &mut Core) {
        // A longer gap is a pause of this process.
        let elapsed = core.now.saturating_sub(mem::replace(&mut self.ticked_at, core.now)).min(QUIET);
        for ((peer, absence), life) in replicas().zip(&mut self.absences).zip(core.vector().0) {
            if absence.life != life || !core.liveness.is_quiet(peer, core.now) {
                *absence = Absence { life, length: Duration::ZERO };
            }
            // Or the gaps between a rest's pings could add up.
            absence.length = absence.length.min(core.liveness.silence(peer, core.now));
        }
        let unheard = self.unheard(core);
        let present = core.peers().filter(|peer| !unheard.contains(*peer));
        let serving = present.clone().filter(|peer| core.liveness.is_serving(*peer, core.now)).count();
        // On a full disk, copies would use up the room that is kept for freezes.
        if !core.trusted.everything() || core.disk.is_full || 1 + serving < MAJORITY {
            self.sweep = None;
            return;
        }
        self.absences.iter_mut().for_each(|absence| absence.length += elapsed);
        for absent in unheard.iter() {
            let absence = self.absences[usize::from(absent)].length;
            let is_ordered = core.now < self.ordered_until[usize::from(absent)]
                && !core.image.meta.excluded.contains(absent);
            // One that others hear would only rejoin through them, again and again.
            let nobody_hears =
                present.clone().all(|peer| core.unheard_by[usize::from(peer)].contains(absent));
            if nobody_hears && (absence >= self.delay || is_ordered) {
                retire(core, absent);
            }
        }
        self.copy(core);
    }

    pub fn copy(&mut self, core: &mut Core) {
        let vector = core.vector();
        let Some(sweep) = &mut self.sweep else {
            if core.trusted.everything() && !excludable(core, &vector).is_empty() {
                self.sweep = Some(Sweep {
                    began_under: vector,
                    page: Merge::new(core, Scope::From(RecordId::default())),
                });
            }
            return;
        };
        let absent = excludable(core, &sweep.began_under);
        if absent.is_empty() || !core.trusted.everything() {
            self.sweep = None;
            return;
        }
        let has_majority =
            |page: &Merge| 1 + page.pages().filter(|(_, page)| !page.doubted).count() >= MAJORITY;
        if sweep.page.sweep(core, has_majority) {
            let excluded = absent.iter().chain(core.image.meta.excluded.iter()).collect();
            core.commit(Change::Meta(Meta { excluded, ..core.image.meta }));
            self.sweep = None;
        }
    }
}

/// Ending an exclusion is always safe.
pub(crate) fn readmit(core: &mut Core, peer: u8) {
    let mut meta = core.image.meta;
    if meta.excluded.contains(peer) {
        meta.excluded.remove(peer);
        core.commit(Change::Meta(meta));
    }
}

pub(crate) fn retire(core: &mut Core, absent: u8) {
    let mut meta = core.image.meta;
    meta.vector.0[usize::from(absent)] = meta.vector.of(absent).retired();
    if meta != core.image.meta {
        core.commit(Change::Meta(meta));
    }
}

/// The peers, not excluded yet, whose incarnation has been retired ever since `then`. One that has a newer
/// incarnation may have had a page of this replica's for its rejoin.
fn excludable(core: &Core, then: &Vector) -> ReplicaSet {
    let Meta { vector, excluded, .. } = &core.image.meta;
    let is_retired = |peer: &u8| then.of(*peer).is_retired() && then.of(*peer) == vector.of(*peer);
    core.peers().filter(|peer| is_retired(peer) && !excluded.contains(*peer)).collect()
}
