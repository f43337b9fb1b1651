//! A height that the chain had some time ago.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// Half of what a block takes. The odds that the chain ever gets 18 blocks ahead of this pace are under one in a billion.
const QUICK_BLOCK: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AgedHeight {
    pub height: u32,
    age_ms: u64,
}

impl AgedHeight {
    pub fn new(height: u32, age: Duration) -> Self {
        Self { height, age_ms: 0 }.older_by(age)
    }

    pub fn age(self) -> Duration {
        Duration::from_millis(self.age_ms)
    }

    pub fn older_by(self, time: Duration) -> Self {
        Self { age_ms: self.age_ms.saturating_add(time.as_millis().try_into().unwrap_or(u64::MAX)), ..self }
    }

    /// The height that the chain may have reached by now.
    pub fn at_most(self) -> u32 {
        let blocks = self.age().as_secs() / QUICK_BLOCK.as_secs();
        self.height.saturating_add(blocks.try_into().unwrap_or(u32::MAX))
    }
}
