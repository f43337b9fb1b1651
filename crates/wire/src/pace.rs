//! Keeping a group of connections to a share of their thread's time.

use std::time::Duration;

use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

/// The group works for one part in this many.
const PARTS: u32 = 4;
/// How far ahead of its share the group may get. A timer cannot sleep for much less.
const BURST: Duration = Duration::from_millis(4);

/// Its connections are read in the order in which their bytes came. The rest waits in their senders.
pub struct Pace {
    /// When the work so far will be paid for.
    paid_at: Mutex<Instant>,
}

impl Default for Pace {
    fn default() -> Self {
        Self { paid_at: Mutex::new(Instant::now()) }
    }
}

impl Pace {
    pub(crate) async fn in_turn<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut paid_at = self.paid_at.lock().await;
        if *paid_at > Instant::now() + BURST {
            sleep_until(*paid_at).await;
        }
        let began = Instant::now();
        let result = work();
        // More than a burst means that the thread was held up, and that is not the group's doing.
        *paid_at = began.max(*paid_at) + began.elapsed().min(BURST) * PARTS;
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_takes_at_most_its_share_of_the_time() {
        let (pace, began, work) = (Pace::default(), Instant::now(), Duration::from_millis(2));
        for _ in 0..11 {
            pace.in_turn(|| std::thread::sleep(work)).await;
        }
        assert!(began.elapsed() >= 10 * work * PARTS - BURST);
    }
}
