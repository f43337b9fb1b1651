//! The run's only source of chance.

use std::{ops::Range, time::Duration};

use quorum::{REPLICAS, ReplicaSet};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn bits(&mut self) -> u64 {
        self.0.random()
    }

    pub fn percent(&mut self, percent: u32) -> bool {
        percent > 0 && self.0.random_range(0..100) < percent
    }

    pub fn within(&mut self, range: Range<u32>) -> u32 {
        self.0.random_range(range)
    }

    pub fn below(&mut self, end: usize) -> usize {
        self.within(0..end as u32) as usize
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    pub fn replica(&mut self) -> u8 {
        self.below(REPLICAS) as u8
    }

    pub fn replicas(&mut self, count: Range<u32>) -> ReplicaSet {
        let (count, mut set) = (self.within(count) as usize, ReplicaSet::default());
        while set.len() < count {
            set.insert(self.replica());
        }
        set
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(0..=longest.as_micros() as u64))
    }

    /// Each doubling is about as likely as any other, so short and long times both come up. No floating
    /// point is used, since its functions differ between machines.
    pub fn span(&mut self, shortest: Duration, longest: Duration) -> Duration {
        let doublings = (longest.as_micros() / shortest.as_micros()).max(2).ilog2();
        let floor = shortest * (1 << self.within(0..doublings + 1));
        (floor + self.up_to(floor)).min(longest)
    }

    /// Leaves out about half of the options and skews the rest. A run that lacks some faults reaches
    /// states that those faults would have undone.
    pub fn swarm<T: Copy>(&mut self, options: &[(T, u32)]) -> Mix<T> {
        Mix(options.iter().map(|&(option, weight)| (option, weight * self.pick(&[0, 0, 1, 3]))).collect())
    }
}

/// Options with weights.
#[derive(Clone, Debug)]
pub struct Mix<T>(pub Vec<(T, u32)>);

impl<T: Copy> Mix<T> {
    pub fn draw(&self, dice: &mut Dice) -> Option<T> {
        let total: u32 = self.0.iter().map(|(_, weight)| weight).sum();
        let mut left = dice.within(0..total.max(1));
        let drawn = self.0.iter().find(|(_, weight)| {
            let here = left < *weight;
            left = left.saturating_sub(*weight);
            here
        });
        drawn.map(|(option, _)| *option)
    }
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const fn us(microseconds: u64) -> Duration {
    Duration::from_micros(microseconds)
}
