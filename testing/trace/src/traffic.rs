//! Skewed update traffic: Poisson arrivals, with half of them on the busiest 1% of the channels.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Exp1, Poisson};
use serde::Deserialize;

use crate::Op;
use crate::event::{DEFAULT_EXPIRY, number};
use crate::reader::{MAX_CHANNELS, within};

const BUSY_FRACTION: u32 = 100;
const BUSY_SHARE: f64 = 0.5;
/// In any one second of the trace's clock.
const MAX_PER_CHANNEL: u8 = 20;
const MEAN_HTLCS: f64 = 2.0;
/// How long updates keep coming after a channel's close, so that some race it.
const RACE_MS: f64 = 250.0;
/// Channels tried for one update before it is left out.
const DRAWS: usize = 64;
pub(crate) const MAX_RATE: f64 = 1e6;

/// The size of a generated trace.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    /// Channels that share the traffic. The lowest 1% of the numbers are the busy ones.
    pub channels: u32,
    /// Updates a second.
    pub rate: f64,
    pub seconds: f64,
    /// Further channels, numbered after the others, that each get an update with 966 HTLCs every second.
    #[serde(default)]
    pub huge: u32,
    /// Further channels, numbered after those, that each get 300 updates with 100 HTLCs every second.
    #[serde(default)]
    pub hot: u32,
    #[serde(default = "number::<1>")]
    pub nodes: u32,
    /// So many of the lowest channels are node 0's. They have traffic of their own, and `rate` goes to the rest.
    #[serde(default)]
    pub first_node_channels: u32,
    #[serde(default)]
    pub first_node_rate: f64,
    /// For the header.
    pub cells: Option<u8>,
    pub hosts: Option<u8>,
    pub repair_after_s: Option<f64>,
}

impl Load {
    /// Ordinary channels of one node.
    pub fn plain(channels: u32, rate: f64, seconds: f64) -> Self {
        Self {
            channels,
            rate,
            seconds,
            huge: 0,
            hot: 0,
            nodes: 1,
            first_node_channels: 0,
            first_node_rate: 0.0,
            cells: None,
            hosts: None,
            repair_after_s: None,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        within("channels", self.channels, 1, MAX_CHANNELS)?;
        within("rate", self.rate, 0.0, MAX_RATE)?;
        within("first_node_channels", self.first_node_channels, 0, self.channels - 1)?;
        within("first_node_rate", self.first_node_rate, 0.0, MAX_RATE)?;
        within("seconds", self.seconds, 0.001, 1e6)?;
        within("huge", self.huge, 0, 10_000)?;
        within("hot", self.hot, 0, 10_000)
    }
}

#[derive(Clone, Copy)]
struct Channel {
    second: u32,
    updates_in_second: u8,
    retired_at: f64,
}

pub(crate) struct Traffic {
    random: ChaCha8Rng,
    htlcs: Poisson<f64>,
    /// The number of the first of `channels`.
    first: u32,
    channels: Vec<Channel>,
    busy: u32,
    rate: f64,
    /// The time of the next arrival.
    pub next_t: f64,
    made: u64,
    made_busy: u64,
    left_out: u64,
    is_capped: bool,
}

impl Traffic {
    pub fn new(channels: Range<u32>, rate: f64, seed: u64) -> Self {
        let idle = Channel { second: 0, updates_in_second: 0, retired_at: f64::INFINITY };
        let mut traffic = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            htlcs: Poisson::new(MEAN_HTLCS).expect("the mean is positive"),
            first: channels.start,
            channels: vec![idle; channels.len()],
            busy: (channels.len() as u32).div_ceil(BUSY_FRACTION),
            rate: 0.0,
            next_t: 0.0,
            made: 0,
            made_busy: 0,
            left_out: 0,
            is_capped: false,
        };
        traffic.set_rate(0.0, rate);
        traffic
    }

    pub fn set_rate(&mut self, t: f64, rate: f64) {
        (self.rate, self.next_t) = (rate, t);
        self.is_capped |= self.busy_share() < BUSY_SHARE;
        self.schedule();
    }

    fn schedule(&mut self) {
        let gap: f64 = Exp1.sample(&mut self.random);
        self.next_t += gap * 1000.0 / self.rate;
    }

    fn busy_share(&self) -> f64 {
        BUSY_SHARE.min(f64::from(self.busy) * f64::from(MAX_PER_CHANNEL) / self.rate)
    }

    /// Moves a closing channel's traffic to the others, so that the rate holds.
    pub fn retire(&mut self, ch: u32, t: f64) {
        if let Some(channel) =
            ch.checked_sub(self.first).and_then(|index| self.channels.get_mut(index as usize))
        {
            channel.retired_at = channel.retired_at.min(t + RACE_MS);
        }
    }

    /// The update due at `next_t`, if some channel can take it.
    pub fn take(&mut self) -> Option<Op> {
        let ch = (0..DRAWS).find_map(|_| self.draw());
        self.schedule();
        self.left_out += u64::from(ch.is_none());
        let ch = ch?;
        self.made += 1;
        self.made_busy += u64::from(ch < self.busy);
        Some(Op::Update {
            ch: self.first + ch,
            htlcs: self.htlcs.sample(&mut self.random) as u16,
            expiry: DEFAULT_EXPIRY,
        })
    }

    fn draw(&mut self) -> Option<u32> {
        let count = Some(self.channels.len() as u32).filter(|count| *count > 0)?;
        let is_busy = self.busy == count || self.random.random_bool(self.busy_share());
        let ch = self.random.random_range(if is_busy { 0..self.busy } else { self.busy..count });
        let channel = &mut self.channels[ch as usize];
        let second = (self.next_t / 1000.0) as u32;
        if channel.second != second {
            (channel.second, channel.updates_in_second) = (second, 0);
        }
        if self.next_t >= channel.retired_at || channel.updates_in_second == MAX_PER_CHANNEL {
            return None;
        }
        channel.updates_in_second += 1;
        Some(ch)
    }

    /// Where the traffic could not have the shape asked for.
    pub fn notes(&self) -> Vec<String> {
        let limit = format!("a channel takes at most {MAX_PER_CHANNEL} updates a second");
        let mut notes = Vec::new();
        if self.is_capped {
            let share = 100.0 * self.made_busy as f64 / self.made.max(1) as f64;
            notes.push(format!(
                "the busiest 1% of channels get {share:.0}% of the updates, not half: {limit}"
            ));
        }
        if self.left_out > 0 {
            notes.push(format!("{} updates were left out for want of open channels: {limit}", self.left_out));
        }
        notes
    }
}
