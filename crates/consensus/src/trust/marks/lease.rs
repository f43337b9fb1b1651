//! How long a store may go on voting with no mark confirmed, before an image of it must no longer pass.
//!
//! Only time in which it may vote counts, since an image from any other time lacks nothing more. The count is kept
//! in the durable witness, and each start adds a period for what was not written, so a crash loop lapses too.

use std::time::Duration;

use quorum::{Change, Time, Tokens};

use crate::core::Core;

const PERIODS: u32 = 10;

pub(super) struct Lease {
    /// Since the draw of the last token that the bucket confirmed.
    pub used: Duration,
    counted_at: Time,
}

impl Lease {
    pub fn new(tokens: &Tokens, now: Time) -> Self {
        Self { used: Duration::from_millis(tokens.unconfirmed_ms.into()), counted_at: now }
    }

    pub fn holds(&self, period: Duration) -> bool {
        self.used < PERIODS * period
    }
}

/// To be called before each vote, so that no pause lets one slip past the lapse.
pub(crate) fn keep_time(core: &mut Core) {
    let (lease, tokens) = (&mut core.marks.lease, core.image.tokens);
    let passed = core.now.saturating_sub(std::mem::replace(&mut lease.counted_at, core.now));
    if !core.trusted.anything() || core.marks.is_stopping {
        return;
    }
    lease.used += passed;
    let stored = Duration::from_millis(tokens.unconfirmed_ms.into());
    match core.marks.period.filter(|period| lease.holds(*period)) {
        _ if !tokens.is_proven => {}
        None => store(core, Tokens { is_proven: false, ..tokens }),
        Some(period) if lease.used >= stored + period || stored >= lease.used + 2 * period => {
            store(core, tokens)
        }
        Some(_) => {}
    }
}

pub(super) fn store(core: &mut Core, tokens: Tokens) {
    let unconfirmed_ms = core.marks.lease.used.as_millis().try_into().unwrap_or(u32::MAX);
    core.commit(Change::Tokens(Tokens { unconfirmed_ms, ..tokens }));
}
