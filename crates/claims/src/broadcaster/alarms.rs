//! What the broadcaster tells the operator.

use crate::alarm::Alarm;
use crate::broadcaster::pending::Trouble;
use crate::engine::Engine;

impl Engine {
    pub(crate) fn broadcaster_alarms(&self) -> Vec<Alarm> {
        let mut alarms = Vec::new();
        let late = self
            .pending
            .of_channels()
            .filter(|entry| !entry.is_provisional && !entry.is_negligible())
            // A cheater's rival is left to confirm, since we take its output too.
            .filter(|entry| {
                !entry.claim.is_penalty || entry.paid.is_some() || !entry.claim.stake.contested.is_empty()
            })
            .filter(|entry| entry.since.is_some() || entry.miss.is_some() || entry.was_kept_out)
            .filter(|entry| entry.deadline(self.tracker.height()) <= self.tracker.height())
            .count();
        if late > 0 {
            alarms.push(Alarm::Late { claims: late });
        }
        alarms.extend(self.pending.entries.values().find_map(|entry| match &entry.trouble {
            Some(Trouble::Refused(cause)) => Some(Alarm::Refused { cause: cause.clone() }),
            _ => None,
        }));
        alarms
    }
}
