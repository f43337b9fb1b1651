//! What the resolver tells the operator.

use crate::alarm::Alarm;
use crate::engine::Engine;

impl Engine {
    pub(crate) fn resolver_alarms(&self) -> Vec<Alarm> {
        let plan = &self.attempts.plan;
        let mut alarms = Vec::new();
        if plan.short_of_coins > 0 {
            alarms.push(Alarm::TooFewCoins { claims: plan.short_of_coins });
        }
        if plan.priced_out > 0 {
            alarms.push(Alarm::PricedOut { claims: plan.priced_out });
        }
        alarms
    }
}
