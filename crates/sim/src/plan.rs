//! What kind of run a seed is.

use std::time::Duration;

use crate::{
    chain::ChainPlan,
    dice::{Dice, Mix, ms, us},
    faults::{Fault, Moment},
    network::Weather,
    work::Deed,
};

#[derive(Debug)]
pub struct Plan {
    /// Faults and work begin at once, even before the new cluster has formed, and end after this.
    pub storm: Duration,
    pub weather: Weather,
    pub flush: Duration,
    pub job: Duration,
    pub jobs_lost_percent: u32,
    pub tick: Duration,
    /// Each process's clock runs at its own speed.
    pub clocks_drift: bool,

    pub faults: Mix<Fault>,
    /// The longest gap between two faults that are aimed at nothing.
    pub fault_gap: Duration,
    pub longest_fault: Duration,
    /// The chance that each kind of moment sets off a fault or a deed.
    pub aims: Vec<(Moment, u32)>,
    pub aimed_faults: u32,

    pub deeds: Mix<Deed>,
    pub deed_gap: Duration,
    pub open_channels: usize,
    pub most_htlcs: usize,
    /// Tombstones that make a rejoin take several pages.
    pub ballast: usize,
    /// A chain costs several times as much as the rest, so most runs have none.
    pub chain: Option<ChainPlan>,
}

impl Plan {
    pub fn draw(dice: &mut Dice) -> Self {
        let chain = dice.percent(25).then(|| ChainPlan::draw(dice));
        let shortest = if chain.is_some() { ms(2_000) } else { ms(400) };
        // The longest outlasts every timeout of the protocol.
        let storm = if dice.percent(3) { ms(14_000) } else { dice.span(shortest, ms(5_000)) };
        let mut deeds = dice.swarm(Deed::WEIGHTS);
        deeds.0.push((Deed::Update, 20));
        Self {
            storm,
            weather: Weather::draw(dice),
            flush: dice.span(us(100), ms(20)),
            job: dice.span(us(100), ms(8)),
            jobs_lost_percent: dice.pick(&[0, 0, 0, 2, 20]),
            tick: ms(dice.pick(&[5, 10, 20])),
            clocks_drift: chain.is_none() && dice.percent(25),
            faults: dice.swarm(Fault::WEIGHTS),
            fault_gap: storm / dice.pick(&[2, 5, 10, 20]),
            longest_fault: storm / dice.pick(&[1, 2, 4, 16]),
            aims: Moment::ALL.iter().map(|moment| (*moment, dice.pick(&[0, 0, 0, 3, 10, 40]))).collect(),
            aimed_faults: dice.pick(&[3, 10, 30]),
            deeds,
            deed_gap: storm / dice.pick(&[15, 40, 100]),
            open_channels: dice.pick(&[1, 1, 2, 3]),
            most_htlcs: dice.pick(if chain.is_some() { &[1, 3, 4, 6] } else { &[0, 1, 2, 4] }),
            ballast: if dice.percent(3) { dice.pick(&[1100, 2100]) } else { 0 },
            chain,
        }
    }
}
