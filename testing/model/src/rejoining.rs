//! Starting without a witness, and earning trust again.
//!
//! A crash that the witness covers changes nothing here, since every answer follows its flush. The
//! witness passes no other disk than the one that the replica last answered from.

use crate::Rule;
use crate::acceptor::Acceptor;
use crate::record::Record;
use crate::state::{Asker, REPLICAS, Replica, State, Vector};
use crate::steps::Steps;

impl Steps<'_> {
    pub fn rejoin_steps(&mut self) {
        let state = self.state;
        for replica in state.distinct_replicas() {
            if state.used.restarts < self.bounds.restarts {
                self.restart(replica);
            }
            if let Some(restart) = state.replicas[replica].rejoining {
                let has_quorum = self.has_quorum(Asker::Rejoin { restart });
                for peer in state.distinct_replicas().filter(|peer| *peer != replica) {
                    self.fetch(restart, peer);
                    if !has_quorum {
                        self.page(replica, restart, peer);
                    }
                }
                if has_quorum && state.replicas.iter().all(|peer| peer.owes >> restart & 1 == 0) {
                    self.finish(replica, restart);
                }
            }
        }
    }

    /// An old disk is an empty one plus what copying could give it, and perhaps a tail that was invalid.
    fn restart(&mut self, replica: usize) {
        let state = self.state;
        if state.used.reboots < self.bounds.reboots {
            let mut next = *state;
            next.used.reboots += 1;
            self.start(next, replica, "its own disk");
        }
        let others_bad =
            (0..REPLICAS).filter(|other| *other != replica && state.replicas[*other].is_bad).count();
        if others_bad >= 2 && self.rules.hold(Rule::TwoBadDisks) {
            return;
        }
        let invalid =
            state.proposals().filter(|tail| !tail.update.is_valid()).map(|tail| state.holding(tail));
        for record in invalid.chain([Record::default()]) {
            let mut next = *state;
            let lost = &mut next.replicas[replica];
            (lost.acceptor, lost.vector, lost.is_bad) = (Acceptor { record, promised: 0 }, 0, true);
            self.start(next, replica, if record.tail.is_some() { "an old disk" } else { "an empty disk" });
        }
    }

    fn start(&mut self, mut next: State, replica: usize, disk: &str) {
        let restart = next.used.restarts;
        let Replica { lives, vector, rejoining, owes, .. } = next.replicas[replica];
        next.used.restarts += 1;
        next.replicas[replica].has_accepted = false;
        if !self.rules.hold(Rule::DoubtUnprovenDisk) {
            return self.emit(next, format_args!("a replica starts with {disk}, and trusts it"));
        }
        if let Some(restart) = rejoining {
            next.end_poll(Asker::Rejoin { restart });
        }
        for restart in (0..restart).filter(|restart| owes >> restart & 1 == 1) {
            if self.rules.hold(Rule::FetchFromSameLife) {
                next.uncount(Asker::Rejoin { restart }, replica);
            }
        }
        next.replicas[replica].rejoining = Some(restart);

        // The new incarnation is above those that the disk remembers, and anywhere among the rest.
        let earlier = (0..restart).filter(|life| lives >> life & 1 == 1);
        let places = earlier.map(|life| next.outranks[usize::from(life)] | 1 << life).chain([0]);
        for below in places.filter(|below| vector & lives & !below == 0) {
            let mut next = next;
            if below & !vector != 0 && !self.rules.hold(Rule::UniqueIncarnation) {
                next.replicas[replica].vector |= below;
            } else {
                next.take_incarnation(replica, restart, below);
            }
            self.emit(next, format_args!("a replica starts with {disk}, as restart {restart}"));
        }
    }

    /// Doubted peers answer too. The page's record is copied at once, or fetched later.
    fn page(&mut self, replica: usize, restart: u8, peer: usize) {
        let (state, asker, rules) = (self.state, Asker::Rejoin { restart }, self.rules);
        let Replica { acceptor, rejoining, .. } = state.replicas[peer];
        let is_wanted = |vector: &Vector| {
            state.is_wanted(asker, peer, *vector, rules) && state.could_hold(replica, *vector)
        };
        for vector in state.vectors_for(peer).filter(is_wanted) {
            let mut next = *state;
            next.replicas[peer].vector = vector;
            let poll = next.count(asker, peer, vector, rules);
            poll.is_marked |= rejoining.is_some();
            poll.view.promised = poll.view.promised.max(acceptor.promised);
            if state.used.late_fetches < self.bounds.late_fetches {
                let mut next = next;
                next.used.late_fetches += 1;
                next.replicas[peer].owes |= 1 << restart;
                self.emit(next, format_args!("restart {restart} hears that a peer has a record"));
            }
            next.poll(asker).view.record.merge(&acceptor.record.shown(rules));
            let newest = acceptor.record.newest();
            self.emit(next, format_args!("restart {restart} copies {newest:?} under vector {vector:b}"));
        }
    }

    fn fetch(&mut self, restart: u8, peer: usize) {
        let Replica { acceptor, owes, .. } = self.state.replicas[peer];
        if owes >> restart & 1 == 1 {
            let mut next = *self.state;
            next.replicas[peer].owes &= !(1 << restart);
            next.poll(Asker::Rejoin { restart }).view.record.merge(&acceptor.record.shown(self.rules));
            self.emit(next, format_args!("restart {restart} fetches {:?}", acceptor.record.newest()));
        }
    }

    /// Three trusted peers will do, or else all four.
    fn has_quorum(&self, asker: Asker) -> bool {
        let needs_all =
            self.state.polls[asker.index()].is_marked && self.rules.hold(Rule::LargerRejoinQuorum);
        self.state.answers(asker) >= if needs_all { 4 } else { 3 }
    }

    fn finish(&mut self, replica: usize, restart: u8) {
        let (mut next, rules) = (*self.state, self.rules);
        let mut poll = next.end_poll(Asker::Rejoin { restart });
        if !rules.hold(Rule::RejoinKeepsSeal) {
            (poll.view.record.ballot, poll.view.record.choice) = (0, None);
        }
        let Replica { acceptor, rejoining, is_bad, vector, .. } = &mut next.replicas[replica];
        *vector |= poll.vector;
        // Three trusted peers hold nothing past its saved state.
        if !poll.is_marked && poll.view.record.newest().seq() <= acceptor.record.saved.seq() {
            acceptor.record.tail.take_if(|tail| tail.stamp.epoch() < poll.view.promised);
        }
        acceptor.record.merge(&poll.view.record);
        if rules.hold(Rule::RejoinKeepsPromise) {
            acceptor.promised = acceptor.promised.max(poll.view.promised);
        }
        (*rejoining, *is_bad) = (None, false);
        self.emit(next, format_args!("restart {restart} is trusted"));
    }
}

impl State {
    /// Ranks a new incarnation just above the replica's lives in `below`. Whoever has heard of a life
    /// above it already holds a higher number, and so counts as having heard of this one.
    fn take_incarnation(&mut self, replica: usize, restart: u8, below: Vector) {
        let (new, above) = (1 << restart, self.replicas[replica].lives & !below);
        let vectors = self.replicas.iter_mut().map(|replica| &mut replica.vector);
        for vector in vectors.chain(self.polls.iter_mut().map(|poll| &mut poll.vector)) {
            *vector |= if *vector & above == 0 { 0 } else { new };
        }
        for life in (0..restart).filter(|life| above >> life & 1 == 1) {
            self.outranks[usize::from(life)] |= new;
        }
        self.outranks[usize::from(restart)] = below;
        self.replicas[replica].lives |= new;
        self.replicas[replica].vector |= new | below;
    }
}
