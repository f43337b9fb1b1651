//! The real disks return after a proof has tripped their images, amid blackouts, restarts and lost messages.
//! The operator gives every word. Nothing may serve, and no store may take a state or a value from another.

use channel::{ChannelName, Digest};
use quorum::{Decision, Trust, ValueSummary, replicas};

use super::{Restores, Stores};
use crate::network::Weather;

type History = (Vec<(ChannelName, Digest)>, Vec<ValueSummary>);

impl Restores {
    /// One at a time and in any order.
    pub(super) fn bring_back(&mut self, mut newer: Stores) {
        if self.dice().percent(50) {
            self.cluster.network.weather = Weather::draw(self.dice());
        }
        self.stop_nodes();
        self.wait(crate::dice::ms(600));
        let mut held = Vec::from_iter(replicas().map(|index| self.history_of(index)));
        while !newer.is_empty() {
            let (index, store) = newer.swap_remove(self.cluster.dice.below(newer.len()));
            note!(self.record, "RETURN r{index}");
            let (loses_power, brings_its_witness) = (self.dice().percent(50), self.dice().percent(50));
            self.cluster.stop(index, loses_power);
            let machine = &self.cluster.machines[usize::from(index)];
            if brings_its_witness {
                machine.restore_image(&store)
            } else {
                machine.restore(&store)
            }
            self.cluster.start(index);
            held[usize::from(index)] = self.history_of(index);
            self.meet_trouble();
            self.wait_for("a proof is final", |run| run.behind() == 5);
            replicas().for_each(|index| self.decide(index, |run| Decision::Replace { run }));
            replicas().for_each(|index| self.decide(index, |run| Decision::Attest { run }));
            self.idle(1500);
            let serves = self.cluster.statuses().any(|status| status.trust == Trust::Trusted);
            require!(self.record, !serves, "a proof is final", "{} disks are still to return", newer.len());
            for index in replicas() {
                let is_kept = self.history_of(index) == held[usize::from(index)];
                require!(self.record, is_kept, "neither history is overwritten", "replica {index}");
            }
        }
        self.cluster.network.weather = Weather::CALM;
    }

    /// It is the same whether or not a tail has had its receipt.
    fn history_of(&self, index: u8) -> History {
        let image = self.cluster.replica(index).expect("it runs").image();
        let newest =
            image.channels.values().filter_map(|record| Some((record.id, record.states().last()?.digest)));
        (newest.collect(), image.values.iter().copied().collect())
    }

    fn meet_trouble(&mut self) {
        self.idle(700);
        let (victims, loses_power) = match self.dice().below(10) {
            0 => (self.dice().replicas(5..6), true),
            1 | 2 => (self.dice().replicas(1..4), self.dice().percent(50)),
            _ => return,
        };
        self.record.path(victims.len() == 5, "a blackout after a proof");
        victims.iter().for_each(|index| self.cluster.stop(index, loses_power));
        victims.iter().for_each(|index| self.cluster.start(index));
    }
}
