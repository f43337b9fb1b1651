//! Recurring work falls on multiples of its period, so that an idle replica does all of it in a few wake-ups.

use std::{sync::LazyLock, time::Duration};

use tokio::time::{Instant, sleep_until};

static ZERO: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Sleeps until the next multiple.
pub(crate) async fn next(period: Duration) {
    let (zero, period) = (*ZERO, period.as_nanos());
    sleep_until(zero + Duration::from_nanos(((zero.elapsed().as_nanos() / period + 1) * period) as u64)).await
}
