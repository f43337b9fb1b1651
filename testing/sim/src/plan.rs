//! What kind of run a seed is.

use std::time::Duration;

use channel::NodeId;
use consensus::{EXCLUDE_AFTER, SCAN_CHANNELS};
use quorum::MARK_EVERY;

use crate::{
    chain::ChainPlan,
    dice::{Dice, Mix, ms, us},
    faults::{Fault, Moment},
    network::Weather,
    traffic::Kind,
    values::ValuePlan,
    work::Deed,
};

const REPAIRS: [Kind; 3] = [Kind::Changes, Kind::Settle, Kind::Certify];

#[derive(Debug)]
pub struct Plan {
    /// Faults and work begin at once, even before the new cluster has formed, and end after this.
    pub storm: Duration,
    pub weather: Weather,
    /// Catching up and receipts repair so much, so soon, that they hide the other rules.
    pub silenced_kinds: u32,
    pub flush: Duration,
    pub job: Duration,
    pub jobs_lost_percent: u32,
    pub tick: Duration,
    /// Each process's clock runs at its own speed.
    pub clocks_drift: bool,
    /// Mostly far shorter than the real one, as the storm is.
    pub exclusion_delay: Duration,
    /// Mostly far shorter too. With none, the operator attests after each blackout.
    pub mark_period: Option<Duration>,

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
    /// Otherwise each payment has one channel.
    pub routes_payments: bool,
    /// Tombstones that make a rejoin take several pages.
    pub ballast: usize,
    /// Any number of disks may be bad at once, so the cluster may stop for good.
    pub past_fault_model: bool,
    /// A chain costs several times as much as the rest, so most runs have none.
    pub chain: Option<ChainPlan>,
    pub values: Option<ValuePlan>,
    /// The first node, and any that are added.
    pub nodes: Vec<NodeId>,
}

impl Plan {
    pub fn draw(dice: &mut Dice) -> Self {
        let mut plan = Self::broad(dice);
        if plan.chain.is_none() {
            let focus = dice.below(28);
            if !(14..24).contains(&focus) && dice.percent(60) {
                // A long chain of rare turns needs a cluster that keeps working.
                plan.faults.0.clear();
                plan.deeds.0.retain(|(deed, _)| matches!(deed, Deed::Update | Deed::Facts | Deed::Look));
                plan.weather = Weather::CALM;
                (plan.flush, plan.job, plan.storm) =
                    (plan.flush.min(ms(2)), plan.job.min(ms(2)), plan.storm.max(ms(2_000)));
            }
            match focus {
                0..3 => plan.focus_on_writers(dice),
                3..6 => plan.focus_on_freezes(dice),
                6..9 => plan.focus_on_disks(dice),
                9 => {
                    plan.focus_on_disks(dice);
                    plan.ballast = if dice.percent(40) { SCAN_CHANNELS * 2 } else { 0 };
                }
                10..14 => plan.focus_past_fault_model(dice),
                24.. => {
                    plan.focus_on_exclusion(dice);
                    plan.ballast = if dice.percent(4) { SCAN_CHANNELS * 2 } else { 0 };
                }
                _ => {}
            }
            plan.values = dice.percent(50).then(|| ValuePlan::draw(dice));
            if plan.values.is_some() && (14..16).contains(&focus) {
                plan.focus_on_last_holders();
            }
        }
        plan
    }

    fn broad(dice: &mut Dice) -> Self {
        let chain = dice.percent(25).then(|| ChainPlan::draw(dice));
        let shortest = if chain.is_some() { ms(2_000) } else { ms(400) };
        // The longest outlasts every timeout of the protocol.
        let storm = if dice.percent(3) { ms(14_000) } else { dice.span(shortest, ms(5_000)) };
        let usual = Vec::from_iter(Deed::WEIGHTS.iter().copied().filter(|(_, weight)| *weight > 0));
        let mut deeds = dice.swarm(&usual);
        deeds.0.push((Deed::Update, 20));
        Self {
            storm,
            weather: Weather::draw(dice),
            silenced_kinds: Kind::mask(REPAIRS.iter().filter(|_| dice.percent(35))),
            flush: dice.span(us(100), ms(20)),
            job: dice.span(us(100), ms(8)),
            jobs_lost_percent: dice.pick(&[0, 0, 0, 2, 20]),
            tick: ms(dice.pick(&[5, 10, 20])),
            clocks_drift: chain.is_none() && dice.percent(25),
            exclusion_delay: dice.pick(&[ms(150), ms(300), ms(600), EXCLUDE_AFTER]),
            mark_period: Some(dice.pick(&[ms(60), ms(60), ms(200), MARK_EVERY])).filter(|_| dice.percent(95)),
            faults: dice.swarm(Fault::WEIGHTS),
            fault_gap: storm / dice.pick(&[2, 5, 10, 20]),
            longest_fault: storm / dice.pick(&[1, 2, 4, 16]),
            aims: Moment::ALL.iter().map(|moment| (*moment, dice.pick(&[0, 0, 0, 3, 10, 40]))).collect(),
            aimed_faults: dice.pick(&[3, 10, 30]),
            deeds,
            deed_gap: storm / dice.pick(&[15, 40, 100]),
            open_channels: dice.pick(&[1, 1, 2, 3]),
            most_htlcs: dice.pick(if chain.is_some() { &[1, 3, 4, 6] } else { &[0, 1, 2, 4] }),
            routes_payments: false,
            ballast: 0,
            past_fault_model: false,
            chain,
            values: None,
            nodes: vec![NodeId::FIRST],
        }
    }

    /// Writer after writer leaves a different update on a few replicas.
    fn focus_on_writers(&mut self, dice: &mut Dice) {
        self.faults.0.extend([
            (Fault::NodeAmnesia, 60),
            (Fault::SecondNode, 30),
            (Fault::StillbornNode, dice.pick(&[0, 10])),
        ]);
        self.deeds = Mix(vec![(Deed::Update, 20), (Deed::Junk, dice.pick(&[0, 5])), (Deed::Look, 2)]);
        (self.open_channels, self.most_htlcs) = (1, 2);
        self.fault_gap = self.fault_gap.min(ms(60));
        self.focus(dice, &[Moment::Share], &[Kind::Update, Kind::Read, Kind::Look]);
    }

    /// Rival freezes see different tails.
    fn focus_on_freezes(&mut self, dice: &mut Dice) {
        self.faults.0.extend([(Fault::Starve, 5), (Fault::Isolate, 10), (Fault::Crash, 10)]);
        self.deeds.0.extend([(Deed::RivalFreezes, 15), (Deed::CloseRacingUpdate, 15)]);
        self.open_channels = 3;
        self.focus(
            dice,
            &[Moment::Choose, Moment::Vote],
            &[Kind::Update, Kind::Look, Kind::Seal, Kind::Choose],
        );
    }

    /// Disks are lost just after they have answered, with updates on barely three of them.
    fn focus_on_disks(&mut self, dice: &mut Dice) {
        self.faults.0.extend([(Fault::OldDisk, 40), (Fault::EmptyDisk, 30), (Fault::PowerLoss, 20)]);
        self.faults.0.extend([(Fault::ZeroBlock, 15), (Fault::GiveReplace, 60)]);
        self.faults.0.extend([(Fault::Starve, 20), (Fault::NodeAmnesia, dice.pick(&[0, 40]))]);
        self.longest_fault = self.storm / dice.pick(&[8, 32]);
        self.focus(
            dice,
            &[Moment::Share, Moment::Page, Moment::Vote],
            &[Kind::Update, Kind::Facts, Kind::Epoch, Kind::Read],
        );
    }

    /// Replicas stay away until they are excluded, and return while others reboot or lose their disks.
    fn focus_on_exclusion(&mut self, dice: &mut Dice) {
        self.faults.0.extend([(Fault::LongAbsence, 40), (Fault::OldDisk, 30), (Fault::PowerLoss, 10)]);
        self.faults.0.extend([(Fault::Starve, 10), (Fault::Split, dice.pick(&[0, 20]))]);
        (self.exclusion_delay, self.storm) = (ms(150), self.storm.max(ms(4_000)));
        (self.fault_gap, self.longest_fault) =
            (ms(dice.pick(&[400, 800, 1_600])), ms(dice.pick(&[100, 400])));
        self.focus(dice, &[Moment::Excluded, Moment::Readmission], &[Kind::Update, Kind::Facts, Kind::Epoch]);
    }

    /// Any other fault would spoil the story.
    fn focus_on_last_holders(&mut self) {
        (self.weather, self.faults) = (Weather::CALM, Mix(vec![(Fault::LastHolderFails, 1)]));
        (self.storm, self.fault_gap, self.aimed_faults) = (ms(6_000), ms(5_000), 0);
    }

    /// Disks come and go in any number, while some replicas lag and freezes are tried.
    fn focus_past_fault_model(&mut self, dice: &mut Dice) {
        let disks = [
            (Fault::Unplug, 30),
            (Fault::UnmountedStart, 10),
            (Fault::RestoredStore, 30),
            (Fault::MistakenRestore, 10),
            (Fault::NewMachine, 15),
            (Fault::EmptyDisk, 5),
            (Fault::OldDisk, 15),
            (Fault::ZeroBlock, 15),
        ];
        self.faults.0.extend(dice.swarm(&disks).0);
        self.faults.0.extend([
            (Fault::Unplug, 10),
            (Fault::Replug, 60),
            (Fault::Bootstrap, 5),
            // Only here is a stall followed by a restore.
            (Fault::WitnessStalls, 30),
            (Fault::GiveReplace, dice.pick(&[0, 20, 60])),
            (Fault::LongAbsence, dice.pick(&[0, 20])),
            (Fault::Starve, 20),
        ]);
        self.deeds.0.extend([(Deed::RivalFreezes, 1), (Deed::Look, 3)]);
        (self.past_fault_model, self.longest_fault) = (true, self.storm / dice.pick(&[8, 32]));
        self.fault_gap = self.storm / dice.pick(&[10, 20, 40]);
        self.focus(dice, &[Moment::Share, Moment::Trusted], &[Kind::Update]);
        if dice.percent(40) {
            // Each takes half a second, in which any other loss would spoil it.
            let story = dice.pick(&[Fault::NewDisk, Fault::ThirdBadDisk, Fault::ThirdBadDisk]);
            let faults = Mix(vec![(story, 1), (Fault::GiveReplace, dice.pick(&[0, 3]))]);
            (self.fault_gap, self.aimed_faults) =
                (self.storm / 2 / faults.0.iter().map(|(_, weight)| weight).sum(), 0);
            self.faults = faults;
        } else if dice.percent(40) {
            self.weather = Weather::CALM;
            self.faults = Mix(vec![(Fault::BadBlocks, 1)]);
            self.storm = self.storm.max(ms(3_000));
            (self.fault_gap, self.aimed_faults, self.open_channels) = (self.storm, 0, 3);
        }
    }

    fn focus(&mut self, dice: &mut Dice, moments: &[Moment], patchy: &[Kind]) {
        for (moment, percent) in &mut self.aims {
            *percent = if moments.contains(moment) { dice.pick(&[10, 30]) } else { *percent / 10 };
        }
        self.aimed_faults = 60;
        self.weather.patchy_kinds = Kind::mask(patchy.iter().filter(|_| dice.percent(85)));
        self.silenced_kinds |= Kind::mask(REPAIRS.iter().filter(|_| dice.percent(70)));
    }
}
