//! Telling a flood from a large node's honest demand.
//!
//! Both make the other nodes wait longer. But a backlog that does not shrink shows that the cluster cannot carry the
//! demand anyway, so nothing is lost by keeping it out of their way.

use std::time::Duration;

use quorum::Time;

/// A backlog is judged this often, so a flood has the wide window for about twice as long.
const PERIOD: Duration = Duration::from_millis(25);
/// A node that saves fewer updates a second, for each of a replica's workers, is not what the others wait for.
const MODEST_RATE: f32 = 400.0;
/// How far a node may run ahead of its rate.
const BURST: Duration = Duration::from_millis(10);
/// A node that a stall has set back may exceed the rate that it had kept up by this much, to catch up.
const TO_CATCH_UP: f32 = 1.5;

#[derive(Default)]
pub(super) struct Demand {
    period_began: Time,
    duties: u32,
    /// The channels in line when the period began.
    backlog: usize,
    is_flood: bool,
    /// Duties a second in the periods that had no backlog. It rises quickly and falls slowly.
    kept_up: f32,
    /// When the duties so far would be over at the allowed rate.
    paid_at: Time,
}

impl Demand {
    /// To be called for each duty. Returns whether it is a flood's, and more than the node may have at the others' cost.
    pub fn is_excess(&mut self, now: Time, backlog: usize, workers: u16) -> bool {
        self.duties += 1;
        if now >= self.period_began + PERIOD {
            self.judge(now, backlog);
        }
        let allowed = (MODEST_RATE * f32::from(workers.max(1))).max(self.kept_up * TO_CATCH_UP);
        self.paid_at =
            (self.paid_at.max(now) + Duration::from_secs_f32(allowed.recip())).min(now + 2 * BURST);
        self.is_flood && self.paid_at > now + BURST
    }

    fn judge(&mut self, now: Time, backlog: usize) {
        match (self.backlog, backlog) {
            (0, 0) => {
                let rate = self.duties as f32 / (now - self.period_began).as_secs_f32();
                self.kept_up += (rate - self.kept_up) / if rate > self.kept_up { 4.0 } else { 40.0 };
            }
            (0, _) | (_, 0) => self.is_flood = false,
            (before, after) => self.is_flood |= after >= before,
        }
        (self.period_began, self.duties, self.backlog) = (now, 0, backlog);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each phase is a second at that rate, with that backlog at its start and its end. Tells how the last one ends.
    fn ends_in_excess(phases: &[(u32, u32, u32)]) -> bool {
        let (mut demand, mut now, mut is_excess) = (Demand::default(), Time::ZERO, false);
        for &(rate, first, last) in phases {
            for duty in 0..rate {
                now += Duration::from_secs(1) / rate;
                is_excess = demand.is_excess(now, ((first * (rate - duty) + last * duty) / rate) as usize, 8);
            }
        }
        is_excess
    }

    #[test]
    fn only_a_fast_node_whose_backlog_does_not_shrink_is_held_back() {
        assert!(ends_in_excess(&[(20_000, 0, 8000)]));
        assert!(ends_in_excess(&[(300, 0, 0), (5000, 8000, 8000)]));
        assert!(!ends_in_excess(&[(20_000, 0, 0)]));
        assert!(!ends_in_excess(&[(20_000, 8000, 100)]));
        assert!(!ends_in_excess(&[(3000, 0, 8000)]));
        assert!(!ends_in_excess(&[(20_000, 0, 8000), (20_000, 0, 0)]));
    }

    #[test]
    fn a_stall_leaves_a_large_node_room_to_catch_up_and_no_more() {
        assert!(!ends_in_excess(&[(12_000, 0, 0), (17_000, 8000, 8000)]));
        assert!(ends_in_excess(&[(12_000, 0, 0), (20_000, 8000, 8000)]));
    }
}
