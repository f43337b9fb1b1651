//! Everyday faults on a calm network, to count the time in which a connected majority saves nothing.

use std::time::Duration;

use quorum::{Address, MAJORITY, ReplicaSet, Time, replicas};

use crate::{
    dice::{Dice, Mix, ms},
    network::{Weather, parties},
    traffic::Kind,
    work::Deed,
    world::World,
};

const MINUTE: Duration = Duration::from_secs(60);
const STEP: Duration = ms(250);
const ZONES: [&[u8]; 3] = [&[0, 1], &[2, 3], &[4]];

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Trouble {
    /// A fault of 1 to 30 s about every 10 s, so that many overlap
    Overlapping,
    /// One machine or zone after another is down for 1 to 3 minutes, with a fault of 1 to 30 s about every 30 s
    Repairs,
    /// The same for four hours, with repairs of 1 to 2 hours and a short fault about every 15 minutes
    LongRepairs,
    /// As `repairs`, but they are cut off and keep running
    LongPartitions,
    /// One zone after another is cut off for 1 to 60 s, each at the instant at which the last returns
    MovingPartitions,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Availability {
    /// With three replicas running and connected to each other and the node.
    pub connected: Duration,
    /// The part of that in which nothing was saved.
    pub stalled: Duration,
}

#[derive(Clone, Copy)]
enum Harm {
    Crash,
    PowerCut,
    Pause,
    Partition,
}

struct Outage {
    harm: Harm,
    victims: ReplicaSet,
    from: Time,
    until: Time,
}

impl Trouble {
    fn lasts(self) -> Duration {
        MINUTE * if let Self::LongRepairs = self { 240 } else { 10 }
    }

    fn draw(self, dice: &mut Dice) -> Vec<Outage> {
        let short = (ms(1_000), ms(30_000));
        let long =
            if let Self::LongRepairs = self { (MINUTE * 60, MINUTE * 120) } else { (MINUTE, MINUTE * 3) };
        let between = if let Self::LongRepairs = self { MINUTE * 30 } else { MINUTE };
        let any = [Harm::Crash, Harm::PowerCut, Harm::PowerCut, Harm::Pause, Harm::Partition];
        let mut series = |harms: &[Harm], zones_percent, (shortest, longest), gap: Gap| {
            let (mut outages, mut from) = (Vec::new(), ms(5_000));
            while from < self.lasts() {
                let victims = match dice.percent(zones_percent) {
                    true => dice.pick(&ZONES).iter().copied().collect(),
                    false => ReplicaSet::of(dice.replica()),
                };
                let until = from + dice.span(shortest, longest);
                outages.push(Outage { harm: dice.pick(harms), victims, from, until });
                from = match gap {
                    Gap::BetweenStarts(longest) => from + dice.up_to(longest),
                    Gap::AfterEach(longest) => until + dice.up_to(longest),
                };
            }
            outages
        };
        let mut with_short_ones = |harm| {
            let mut outages = series(&[harm], 50, long, Gap::AfterEach(ms(60_000)));
            outages.extend(series(&any, 40, short, Gap::BetweenStarts(between)));
            outages
        };
        match self {
            Self::Repairs | Self::LongRepairs => with_short_ones(Harm::PowerCut),
            Self::LongPartitions => with_short_ones(Harm::Partition),
            Self::Overlapping => series(&any, 40, short, Gap::BetweenStarts(ms(20_000))),
            Self::MovingPartitions => {
                series(&[Harm::Partition], 100, (ms(1_000), ms(60_000)), Gap::AfterEach(Duration::ZERO))
            }
        }
    }
}

/// The longest time until the next fault of a series.
#[derive(Clone, Copy)]
enum Gap {
    BetweenStarts(Duration),
    AfterEach(Duration),
}

impl World {
    /// The faults depend on the seed alone, so that two delays meet the same ones.
    pub fn endure(&mut self, trouble: Trouble, seed: u64, exclusion_delay: Duration) -> Availability {
        let plan = &mut self.plan;
        (plan.weather, plan.flush, plan.job, plan.tick) = (Weather::CALM, ms(1), ms(1), ms(10));
        (plan.jobs_lost_percent, plan.clocks_drift, plan.aimed_faults) = (0, false, 0);
        (plan.faults, plan.values, plan.past_fault_model) = (Mix(Vec::new()), None, false);
        (plan.open_channels, plan.most_htlcs, plan.exclusion_delay) = (1, 0, exclusion_delay);
        plan.mark_period = Some(quorum::MARK_EVERY);
        // With no storm, no disk is copied for later and no message is held back.
        (plan.storm, self.chain) = (Duration::ZERO, None);
        self.start_all();
        self.form_cluster();
        self.perform(Deed::Update, None);

        let (mut outages, began) = (trouble.draw(&mut Dice::new(seed)), self.now);
        let (node, channel) = (self.clients_started - 1, self.channels[0].name());
        let mut availability = Availability::default();
        while self.now < began + trouble.lasts() && !self.record.has_failed() {
            for outage in Vec::from_iter(outages.extract_if(.., |outage| began + outage.from <= self.now)) {
                // On a step's boundary, so that a partition which moves leaves no gap.
                let steps = outage.until.as_millis().div_ceil(STEP.as_millis()) as u32;
                self.inflict(outage.harm, outage.victims, began + STEP * steps);
            }
            let present =
                Vec::from_iter(replicas()).into_iter().filter(|index| self.is_present(*index, node));
            let (is_connected, saves) = (present.count() >= MAJORITY, self.book(node, channel).saves);
            if self.book(node, channel).in_flight == 0 {
                self.update(node, 0, Deed::Update);
            }
            self.run_for(STEP);
            if is_connected {
                availability.connected += STEP;
                availability.stalled += STEP * u32::from(self.book(node, channel).saves == saves);
            }
        }
        availability
    }

    fn inflict(&mut self, harm: Harm, victims: ReplicaSet, until: Time) {
        match harm {
            Harm::Crash => victims.iter().for_each(|index| self.stop(index, until)),
            Harm::PowerCut => victims.iter().for_each(|index| self.cut_power(index, until)),
            Harm::Pause => {
                self.paused_until.extend(victims.iter().map(|index| (Address::Replica(index), until)))
            }
            Harm::Partition => self.separate(parties(victims), until),
        }
    }

    fn is_present(&mut self, index: u8, node: u64) -> bool {
        let replica = Address::Replica(index);
        self.now >= self.hosts[usize::from(index)].down_until
            && self.wakes_at(replica).is_none()
            && self.network.obstacle(self.now, Address::Client(node), replica, Kind::Update).is_none()
    }
}
