//! When to plan again. A plan goes through every claim, so the pause after one grows with their number, and planning
//! takes a fixed share of a core.

use std::time::Duration;

use quorum::Time;

/// Changes are gathered for this long.
const AFTER_A_CHANGE: Duration = Duration::from_millis(20);
/// Turns and retries fall due with no event to announce them.
const WITHOUT_A_CHANGE: Duration = Duration::from_millis(100);
/// About fifty times what a plan takes for each claim.
const PER_CLAIM: Duration = Duration::from_micros(125);
/// While the last plan has work left, another would mostly put that in the same order again.
const PER_CLAIM_WHILE_BUSY: Duration = Duration::from_micros(300);

/// What has happened since the last plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Change {
    #[default]
    None,
    Some,
    /// A block, a new rate or a new penalty, none of which can wait for the pause.
    Urgent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pass {
    Whole,
    /// Only the turns of penalties and of evicted claims, at the bids that they have.
    Prompt,
}

#[derive(Default)]
pub(super) struct Pace {
    change: Change,
    last_whole: Option<Time>,
    last_pass: Option<Time>,
    has_news: bool,
    had_claims: bool,
}

impl Pace {
    pub fn note(&mut self, change: Change) {
        (self.change, self.has_news) = (self.change.max(change), true);
    }

    /// What is due now, which is taken as done.
    pub fn take(&mut self, now: Time, claims: usize, is_busy: bool) -> Option<Pass> {
        let gap = if self.has_news { AFTER_A_CHANGE } else { WITHOUT_A_CHANGE };
        if self.last_pass.is_some_and(|last| now < last + gap) {
            return None;
        }
        (self.last_pass, self.has_news) = (Some(now), false);
        let per_claim = match self.change {
            Change::Urgent => Duration::ZERO,
            _ if is_busy => PER_CLAIM_WHILE_BUSY,
            _ => PER_CLAIM,
        };
        // Even an empty plan goes through every coin.
        let stays_empty = claims == 0 && !self.had_claims && self.change == Change::None;
        if self.last_whole.is_some_and(|last| stays_empty || now < last + per_claim * claims as u32) {
            return Some(Pass::Prompt);
        }
        (self.last_whole, self.change, self.had_claims) = (Some(now), Change::None, claims > 0);
        Some(Pass::Whole)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In 30 s, with this change before every tick.
    fn whole_plans(change: Change, claims: usize, is_busy: bool) -> usize {
        let mut pace = Pace::default();
        let passes = (0..1500).map(|tick| {
            pace.note(change);
            pace.take(AFTER_A_CHANGE * tick, claims, is_busy).expect("penalties get their turns")
        });
        passes.filter(|pass| *pass == Pass::Whole).count()
    }

    #[test]
    fn planning_takes_no_more_work_with_more_claims() {
        for claims in [1_000, 10_000, 100_000] {
            assert!(whole_plans(Change::Some, claims, false) * claims <= 300_000);
            assert!(whole_plans(Change::Some, claims, true) * claims <= 100_000);
        }
    }

    #[test]
    fn neither_a_few_claims_nor_an_urgent_change_wait() {
        assert_eq!(whole_plans(Change::Some, 50, true), 1500);
        assert_eq!(whole_plans(Change::Urgent, 10_000, true), 1500);
    }
}
