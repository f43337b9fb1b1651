//! What the resolver tells the operator.

use std::time::Duration;

use bitcoin::Amount;

use crate::alarm::Alarm;
use crate::engine::Engine;

// Time for each to rest on the others' estimates.
const NEW_PLAN: Duration = Duration::from_millis(100);
const NEW_FORECAST: Duration = Duration::from_millis(750);

impl Engine {
    /// What the pending claims and HTLCs need, unless that may rest on one node's wild estimate.
    pub(crate) fn agreed_reserve_needed(&self) -> Option<Amount> {
        self.peers.has_heard_a_majority_for(NEW_FORECAST, self.now).then(|| self.reserve_needed())
    }

    pub(crate) fn resolver_alarms(&self) -> Vec<Alarm> {
        let plan = self.attempts.plan();
        let mut alarms = Vec::new();
        // All of these rest on the going rate, which in a minority may be one node's wild estimate.
        if !self.peers.has_heard_a_majority_for(NEW_PLAN, self.now) {
            return alarms;
        }
        alarms.extend(plan.short_of_coins.map(Alarm::TooFewCoins));
        alarms.extend(plan.priced_out.map(Alarm::PricedOut));
        let (needed, held) = (self.reserve_needed(), self.wallet.can_pay(self.forecast.going_rate()));
        let htlcs = self.forecast.exposure.sums().htlcs;
        if htlcs > 0
            && held < needed
            && self.wallet.is_ready()
            && self.peers.has_heard_a_majority_for(NEW_FORECAST, self.now)
        {
            alarms.push(Alarm::ReserveShort { htlcs, missing: needed - held });
        }
        alarms
    }
}
