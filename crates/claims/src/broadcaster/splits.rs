//! Choosing the one split of fee coins that is pending at a time.

use crate::engine::Engine;
use crate::plan::claim::Claim;

impl Engine {
    /// After a block. A split that claims wait for keeps its climb, until the plan shows whether they still do.
    pub(super) fn split_for_reserve(&mut self) {
        let wanted = if self.keeps_reserve { self.coins_wanted() } else { 0 };
        let split = self.wallet.plan_split(wanted, self.tracker.height());
        let may_go_on =
            |old: &Claim| old.is_rushed && old.outpoints.iter().all(|coin| self.wallet.coin(*coin).is_some());
        if split.is_none() && self.pending.split().is_some_and(may_go_on) {
            self.wallet.splitting.clear();
        } else {
            self.set_split(split);
        }
    }

    /// After a plan. The choice stands until the next block, or until no claim waits for it.
    pub(super) fn split_for_claims(&mut self) {
        let plan = &mut self.attempts.plan;
        let is_needless = !plan.is_any_left_out && self.pending.split().is_some_and(|split| split.is_rushed);
        if self.wallet.splitting.is_empty() || is_needless {
            let split = plan.split.take().map(|split| Claim::split(split, plan.height + 1));
            self.set_split(split.map(|split| Claim { is_rushed: true, ..split }));
        }
    }

    fn set_split(&mut self, split: Option<Claim>) {
        self.wallet.splitting = split.iter().flat_map(|split| &split.outpoints).copied().collect();
        self.attempts.plan.free_coins.retain(|free| !self.wallet.splitting.contains(&free.outpoint));
        if self.pending.set(None, split.into_iter().collect()) {
            self.attempts.replan();
        }
    }
}
