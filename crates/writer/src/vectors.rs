//! The vector under which the writer counts answers, and carrying it to replicas that do not hear their peers.
//!
//! A higher vector makes a replica doubt itself, so it takes one from a client only with a peer's endorsement.
//! The writer must therefore forget an incarnation that no replica holds any more. It also ignores the vector of a
//! replica that does not serve, or one that is cut off from its peers could void their votes with each new life.
//! Both are safe: a quorum needs only that its answers have the same vector.

use quorum::{REPLICAS, ReplicaSet, Request, Vector, replicas};
use signer::Vote;

use super::link::Link;

#[derive(Default)]
pub(super) struct Vectors {
    /// Each serving replica's, from its last pong on.
    shown: [Option<Vector>; REPLICAS],
}

impl Vectors {
    pub fn hear(&mut self, link: &mut Link, from: u8, vector: Vector) {
        if link.peers.is_serving(from, link.now) {
            let shown = self.shown[usize::from(from)].get_or_insert_default();
            *shown = shown.merged(&vector);
            link.vector = link.vector.merged(&vector);
        }
    }

    pub fn hear_pong(&mut self, link: &mut Link, from: u8, vector: Vector, endorsement: Vote) {
        let is_serving = link.peers.is_serving(from, link.now);
        self.shown[usize::from(from)] = is_serving.then_some(vector);
        let answering = || {
            let shown = replicas().zip(self.shown).filter(|(replica, _)| !link.peers.has_stopped(*replica));
            shown.filter_map(|(replica, theirs)| Some((replica, theirs?)))
        };
        let behind = answering().filter(|(_, theirs)| is_serving && theirs.merged(&vector) != *theirs);
        let behind: ReplicaSet = behind.map(|(replica, _)| replica).collect();
        let vectors = answering().map(|(_, theirs)| theirs).chain(is_serving.then_some(vector));
        link.vector = vectors.reduce(|merged, theirs| merged.merged(&theirs)).unwrap_or(link.vector);
        if !behind.is_empty() {
            link.send(behind, 0, Request::Relay(Box::new((vector, endorsement))));
        }
    }
}
