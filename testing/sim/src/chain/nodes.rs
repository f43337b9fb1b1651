//! The replicas' five Bitcoin nodes, and what is wrong with them.

use std::time::Duration;

use quorum::REPLICAS;
use simchain::{Chain, NodeSettings};

use crate::{
    dice::{Dice, Mix, ms},
    faults::weighted,
};

weighted!(Estimates {
    Exact = 3,
    Lagging = 3,
    Half = 2,
    Missing = 2,
    /// Missing, on nodes that do not say what a block paid either.
    Blind = 1,
    /// One node is far too high or too low.
    OneWild = 3,
});

#[derive(Clone, Copy, Debug)]
pub struct Nodes {
    pub estimates: Estimates,
    pub settings: [NodeSettings; REPLICAS],
}

impl Nodes {
    pub fn draw(dice: &mut Dice) -> Self {
        let estimates = Mix(Estimates::WEIGHTS.to_vec()).draw(dice).expect("they have weights");
        let (longest_relay, wild) = (dice.pick(&[0, 50, 300, 1000]), usize::from(dice.replica()));
        let expiry = dice.pick(&[2, 2016, 2016]);
        let settings = std::array::from_fn(|index| {
            let mut node = NodeSettings {
                relay_ms: dice.within(0..longest_relay + 1),
                expiry,
                ..NodeSettings::default()
            };
            match estimates {
                Estimates::Lagging => node.estimate_lag = dice.within(1..7),
                Estimates::Half => node.estimate_percent = 50,
                Estimates::Missing => node.estimate_percent = 0,
                Estimates::Blind => (node.estimate_percent, node.block_stats) = (0, false),
                Estimates::OneWild if index == wild => {
                    node.estimate_percent = dice.pick(&[1, 5_000, 100_000])
                }
                Estimates::OneWild | Estimates::Exact => {}
            }
            node
        });
        Self { estimates, settings }
    }

    /// Whether every node gives too low a rate, or none, however many blocks pass.
    pub fn hide_the_rate(&self) -> bool {
        matches!(self.estimates, Estimates::Half | Estimates::Blind)
    }

    pub fn with_exact_estimates(self) -> Self {
        let exact = |node| NodeSettings { estimate_lag: 0, estimate_percent: 100, block_stats: true, ..node };
        Self { estimates: Estimates::Exact, settings: self.settings.map(exact) }
    }

    pub fn install(&self, chain: &mut Chain) {
        (0..).zip(self.settings).for_each(|(index, settings)| chain.set_node(index, settings));
    }

    /// The longest that a rival takes to reach a replica, and its answer to reach the miner.
    pub fn round_trip(&self) -> Duration {
        ms(self.settings.iter().map(|node| u64::from(node.relay_ms) * 2).max().unwrap_or(0))
    }

    /// Whether the replicas can know of a rise in fees before a block shows it.
    pub fn foresee_a_rise(&self) -> bool {
        matches!(self.estimates, Estimates::Exact | Estimates::OneWild)
    }
}
