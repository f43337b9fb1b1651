//! Which channels really have two histories, going by all that any store has ever written.

use std::collections::{BTreeMap, BTreeSet};

use channel::{ChannelName, Digest};
use quorum::Channel;

#[derive(Default)]
pub struct Histories(BTreeMap<ChannelName, Written>);

#[derive(Default)]
struct Written {
    /// By `seq`. A tail counts, since three of them save an update before any store knows it.
    states: BTreeMap<u64, BTreeSet<Digest>>,
    /// The lowest `seq` that a freeze has chosen.
    chosen: Option<u64>,
}

impl Histories {
    pub fn note(&mut self, record: &Channel) {
        let written = self.0.entry(record.id).or_default();
        for state in record.states() {
            written.states.entry(state.seq).or_default().insert(state.digest);
        }
        let chosen = record.choice().and_then(|choice| Some(choice.state.whole()?.seq));
        written.chosen = written.chosen.into_iter().chain(chosen).min();
    }

    /// Two updates have one `seq`, or one history was frozen where the other went on.
    pub fn has_two(&self, id: ChannelName) -> bool {
        self.0.get(&id).is_some_and(|Written { states, chosen }| {
            states.iter().any(|(seq, rivals)| rivals.len() > 1 || chosen.is_some_and(|chosen| chosen < *seq))
        })
    }
}
