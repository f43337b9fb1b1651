//! What the resolver tells the operator.

use bitcoin::Amount;

use crate::alarm::Alarm;
use crate::engine::Engine;

impl Engine {
    pub(crate) fn resolver_alarms(&self) -> Vec<Alarm> {
        let plan = &self.attempts.plan;
        let mut alarms = Vec::new();
        alarms.extend(plan.short_of_coins.map(Alarm::TooFewCoins));
        alarms.extend(plan.priced_out.map(Alarm::PricedOut));
        let (needed, held) =
            (self.reserve_needed(), self.wallet.unspent().map(|coin| coin.value).sum::<Amount>());
        let htlcs = self.forecast.exposure.htlcs;
        if htlcs > 0 && held < needed && self.wallet.is_ready() {
            alarms.push(Alarm::ReserveShort { htlcs, missing: needed - held });
        }
        alarms
    }
}
