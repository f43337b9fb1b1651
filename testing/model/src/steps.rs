//! Everything that can happen next.

use std::fmt::Arguments;

use crate::acceptor::Acceptor;
use crate::record::{Choice, Record, Tail};
use crate::state::{State, Vector};
use crate::{Bounds, Rule, Rules};

/// Hands each successor of `state` to `visit`, with a description that costs nothing unless it is used.
pub struct Steps<'a> {
    pub state: &'a State,
    pub bounds: &'a Bounds,
    pub rules: Rules,
    pub visit: &'a mut dyn FnMut(State, Arguments),
}

impl Steps<'_> {
    pub fn take_all(&mut self) {
        self.writer_steps();
        self.freezer_steps();
        self.rejoin_steps();
        if self.state.used.looks < self.bounds.looks {
            self.look_steps();
        }
        if self.state.used.copies < self.bounds.copies {
            self.state.distinct_replicas().for_each(|replica| self.copy_steps(replica));
        }
    }

    pub fn emit(&mut self, mut next: State, what: Arguments) {
        if next.prune(self.bounds, self.rules) {
            next.replicas.sort_unstable();
            (self.visit)(next, what);
        }
    }

    /// Lets each trusted replica take a request under each vector that it could answer under. If the
    /// answer is not counted, only its own vector is worth trying: a later one allows nothing new.
    pub fn deliver(&mut self, mut take: impl FnMut(&mut Self, State, usize, Vector)) {
        let state = self.state;
        for replica in
            state.distinct_replicas().filter(|replica| state.replicas[*replica].rejoining.is_none())
        {
            for vector in state.vectors_for(replica) {
                let mut next = *state;
                next.replicas[replica].vector = vector;
                take(self, next, replica, vector);
            }
        }
    }

    /// The parts of which any copy is made, however stale: whatever was ever saved, proposed and valid,
    /// vetoed or chosen, and the tombstone of a freeze at no state. A bare seal is left out, since it only stops a replica from answering.
    pub fn copies(&self) -> Vec<Record> {
        let state = self.state;
        let saved = (1..=state.newest_saved)
            .map(|seq| Record { saved: state.saved[usize::from(seq)], ..Record::default() });
        let tails = state
            .proposals()
            .filter(|tail| tail.update.is_valid() || !self.rules.hold(Rule::CheckBeforeCopying))
            .map(|tail| state.holding(Tail { misjudged: !tail.update.is_valid(), ..tail }));
        let choices = state
            .freezers()
            .filter_map(|(ballot, freezer)| Some((ballot, freezer.choice?)))
            .flat_map(|(ballot, update)| {
                let ranks = if state.frozen == Some(update) { &[false, true][..] } else { &[false] };
                ranks.iter().map(move |&certified| Record {
                    ballot,
                    choice: Some(Choice { certified, ballot, update }),
                    ..Record::default()
                })
            });
        let tombstone = state.frozen.filter(|frozen| self.is_no_state(*frozen)).map(|_| Record::TOMBSTONE);
        saved.chain(tails).chain(state.vetoes()).chain(choices).chain(tombstone).collect()
    }

    /// Doubted replicas copy too. A receipt does what a copy of the saved state does, and a certificate
    /// what a copy of the certified choice does.
    fn copy_steps(&mut self, replica: usize) {
        let rules = self.rules;
        for copy in self.copies() {
            self.learn(replica, |acceptor| acceptor.copy(&copy, rules), format_args!("copies {copy:?}"));
        }
        self.learn(replica, Acceptor::judge, format_args!("drops its invalid tail"));
    }

    fn learn(&mut self, replica: usize, change: impl Fn(&mut Acceptor), what: Arguments) {
        let mut acceptor = self.state.replicas[replica].acceptor;
        change(&mut acceptor);
        if acceptor != self.state.replicas[replica].acceptor {
            let mut next = *self.state;
            let learner = &mut next.replicas[replica];
            learner.has_accepted &= acceptor.record.tail == learner.acceptor.record.tail;
            learner.acceptor = acceptor;
            next.used.copies += 1;
            self.emit(next, format_args!("a replica {what}"));
        }
    }
}
