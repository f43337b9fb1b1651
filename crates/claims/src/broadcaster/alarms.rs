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
            .filter(|entry| !entry.is_left_to_rival())
            .filter(|entry| entry.was_owed || entry.was_passed_over())
            .filter(|entry| entry.deadline(self.tracker.height()) <= self.tracker.height())
            .count();
        if late > 0 {
            alarms.push(Alarm::Late { claims: late });
        }
        let refusal = self.pending.entries.values().find_map(|entry| match &entry.trouble {
            Some(Trouble::Refused(cause)) => Some(cause),
            _ => None,
        });
        let cause =
            refusal.or(self.attempts.sends.lasting_failure()).or(self.attempts.surveys.lasting_failure());
        alarms.extend(cause.map(|cause| Alarm::Refused { cause: cause.clone() }));
        alarms
    }
}
