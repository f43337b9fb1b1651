//! While the fee wallet cannot cover the pending HTLCs, our balances repay what it paid for their closes.
//!
//! The sums come from the chain alone, so the replicas agree on them, and no fee is repaid twice.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bitcoin::{Amount, FeeRate, OutPoint};
use channel::ChannelName;
use policy::Prices;
use quorum::{Spender, TransactionKind};

use crate::engine::Engine;
use crate::plan::budget::repayable;
use crate::plan::claim::{Claim, Recipe};
use crate::plan::deadlines::{BURIED, PROMPT};
use crate::plan::wallet::MIN_COIN;
use crate::resolver::case::Case;
use crate::resolver::forecast::Forecast;
use crate::resolver::identify::Role;

/// In blocks, for what a node may never tell.
const LONGEST_WAIT: u32 = 2;

#[derive(Default)]
pub(crate) struct Refills {
    /// What a wallet with no cover would get.
    possible: BTreeMap<ChannelName, Refill>,
    owed: BTreeMap<ChannelName, Refill>,
    /// They rest on every story as it is now.
    pub are_current: bool,
    /// The highest rate that the wallet paid for their closes.
    dearest: Prices,
    lack_a_fee: bool,
    unsure_since: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Refill {
    balance: OutPoint,
    amount: Amount,
    deadline: u32,
}

/// Ours on a confirmed commitment, swept or not.
struct Balance {
    channel: ChannelName,
    outpoint: OutPoint,
    value: Amount,
    /// The height from which it can be swept.
    unlocked: u32,
    is_delayed: bool,
    /// As far as the wallet paid it.
    child_fee: Amount,
    /// The same, as a rate on the whole close.
    rate: Prices,
    is_priced: bool,
}

impl Balance {
    fn of(channel: ChannelName, case: &Case, delay: u16) -> Option<Self> {
        let story = case.story.as_ref()?;
        let output = case.closure.as_ref()?.outputs.iter().find(|output| {
            matches!(
                (story.close.by, output.role),
                (Spender::Holder, Role::ToLocal) | (Spender::Counterparty, Role::ToRemote)
            )
        })?;
        let is_delayed = story.close.by == Spender::Holder;
        let child = story.transactions.iter().find(|one| one.kind == TransactionKind::Anchor);
        let child_sat = child.and_then(|child| child.fee_sat?.checked_sub(child.claimed_sat)).unwrap_or(0);
        let close_wu = case.spend.transaction.weight().to_wu() + Prices::CHILD_WU;
        Some(Self {
            channel,
            outpoint: OutPoint::new(case.spend.txid, output.vout),
            value: output.value,
            unlocked: case.spend.height + if is_delayed { delay.saturating_sub(1).into() } else { 0 },
            is_delayed,
            child_fee: Amount::from_sat(child_sat),
            rate: Prices { sat_per_kwu: (child_sat * 1000).div_ceil(close_wu) },
            is_priced: story.close.fees_sat.is_some(),
        })
    }
}

/// Of the delayed balances that unlock together, the largest pay for all. So few sweeps hurry, and the wallet gets
/// coins that are worth their inputs. Any other pays alone, since it may be swept before the others' fees are known.
fn assign(mut balances: Vec<Balance>) -> BTreeMap<ChannelName, Refill> {
    balances.sort_by_key(|one| (one.unlocked, one.is_delayed, Reverse(one.value), one.channel));
    let mut refills = BTreeMap::new();
    for together in balances.chunk_by(|one, next| one.is_delayed && one.unlocked == next.unlocked) {
        let mut owed: Amount = together.iter().map(|one| one.child_fee).sum();
        for one in together {
            let amount = owed.min(repayable(one.value));
            if amount >= MIN_COIN {
                owed -= amount;
                let deadline = one.unlocked + PROMPT;
                refills.insert(one.channel, Refill { balance: one.outpoint, amount, deadline });
            }
        }
    }
    refills
}

impl Refills {
    pub fn add_to(&self, channel: ChannelName, claims: &mut [Claim]) {
        if let Some(refill) = self.owed.get(&channel)
            && let Some(sweep) = claims.iter_mut().find(|claim| claim.outpoints.contains(&refill.balance))
        {
            sweep.add_refill(refill.amount, refill.deadline);
        }
    }
}

impl Engine {
    pub(crate) fn update_refills(&mut self) {
        let is_called_for = self.forecast.exposure.sums().htlcs > 0;
        if is_called_for && !self.forecast.refills.are_current && self.has_read_every_close() {
            let balances = Vec::from_iter(self.balances());
            let refills = &mut self.forecast.refills;
            refills.dearest = balances.iter().map(|one| one.rate).max().unwrap_or_default();
            refills.lack_a_fee = balances.iter().any(|one| !one.is_priced);
            (refills.possible, refills.are_current) = (assign(balances), true);
        }
        let Forecast { refills, ledger, exposure, .. } = &mut self.forecast;
        let are_sure = refills.are_current && !refills.lack_a_fee;
        let height = self.tracker.height();
        refills.unsure_since = (is_called_for && !are_sure).then(|| refills.unsure_since.unwrap_or(height));

        // Fees may be back at what the closes paid by the time that the HTLCs are due.
        let held = self.wallet.can_pay(FeeRate::from_sat_per_kwu(refills.dearest.sat_per_kwu));
        let is_short = ledger.lacks_cover || held.to_sat() < exposure.worst_reserved_sat(refills.dearest);
        let is_owed = is_called_for && is_short && self.wallet.is_ready();
        let owed = if is_owed { refills.possible.clone() } else { BTreeMap::new() };
        let (old, new) = (std::mem::replace(&mut refills.owed, owed), &refills.owed);
        let changed = old.keys().chain(new.keys()).filter(|id| old.get(id) != new.get(id));
        Vec::from_iter(changed.copied()).into_iter().for_each(|id| self.refresh(id));
    }

    /// A sweep loses nothing by waiting to learn what it owes, and is not replaced for that once it is out.
    pub(crate) fn awaits_refills(&self, claim: &Claim) -> bool {
        let (refills, height) = (&self.forecast.refills, self.tracker.height());
        // A scan may take many blocks, and until it ends every wallet looks short.
        let awaits_scan = !self.wallet.is_ready()
            && self.forecast.exposure.sums().htlcs > 0
            && claim.key.channel.is_some_and(|id| refills.possible.contains_key(&id))
            && height < claim.deadline;
        (awaits_scan || refills.unsure_since.is_some_and(|since| height < since + LONGEST_WAIT))
            && matches!(claim.recipe, Recipe::Sweep { .. })
            && !claim.is_penalty
            && claim.stake.contested.is_empty()
    }

    fn has_read_every_close(&self) -> bool {
        self.channels.knows_every_close() && self.channels.cases.values().all(|case| !case.is_unread)
    }

    /// Once one may have been pruned, those that unlocked with it would take on what it has paid.
    fn balances(&self) -> impl Iterator<Item = Balance> {
        let all = self.channels.cases.iter().filter_map(|(id, case)| {
            let state = self.channels.index.get(*id)?.states().next()?;
            Balance::of(*id, case, state.params.holder.to_self_delay)
        });
        all.filter(|balance| self.tracker.height() < balance.unlocked + BURIED)
    }
}
