//! Finding out which fee coins the mempool spends, and whether a claim may have them all the same.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Txid, Weight};
use bitcoind::Error;
use rustc_hash::FxHashSet;
use signer::Signer;

use crate::engine::Engine;
use crate::node::Node;
use crate::resolver::wallet::{CoinUse, IdleSpend};
use crate::resolver::withdrawal::first_to_leave;
use crate::task::Work;

/// `None` for a coin that nothing spends.
pub(crate) fn check_coins(
    node: &dyn Node,
    signer: &Signer,
    coins: &[OutPoint],
) -> Result<Vec<Option<CoinUse>>, Error> {
    let spenders = node.mempool_spenders(coins)?;
    let samples: BTreeMap<_, _> =
        spenders.iter().zip(coins).filter_map(|(txid, coin)| Some(((*txid)?, *coin))).collect();
    let entries = node.mempool_entries(&Vec::from_iter(samples.keys().copied()))?;
    // A child is at work for as long as its parent waits, so most need not be fetched.
    let parentless: Vec<_> = samples
        .into_iter()
        .zip(entries)
        .filter_map(|(sample, entry)| Some((sample, entry.filter(|entry| entry.parents.is_empty())?)))
        .collect();
    let transactions =
        node.mempool_transactions(&Vec::from_iter(parentless.iter().map(|((_, coin), _)| *coin)))?;
    let mut idle = BTreeMap::new();
    for (((txid, _), entry), transaction) in parentless.into_iter().zip(transactions) {
        let is_idle = transaction.is_some_and(|transaction| {
            transaction.compute_txid() == txid
                && transaction.output.iter().all(|output| *output.script_pubkey == *signer.fee_script())
        });
        let rate = entry.fees.base / Weight::from_wu(entry.weight.max(1));
        idle.extend(is_idle.then_some((txid, IdleSpend { txid, fee: entry.fees.descendant, rate })));
    }
    let use_of = |txid| idle.get(&txid).copied().map_or(CoinUse::Taken, CoinUse::Idle);
    Ok(spenders.into_iter().map(|spender| spender.map(use_of)).collect())
}

impl Engine {
    /// After taking over another replica's coins, finds in one task which of them it left in the mempool.
    pub(super) fn start_coin_check(&mut self) {
        if self.attempts.checking_coins || !std::mem::take(&mut self.attempts.wants_coin_check) {
            return;
        }
        self.attempts.checking_coins = true;
        let free = self.attempts.plan.free_coins.iter().map(|coin| coin.outpoint);
        let spent = self.wallet.spent_in_mempool();
        self.start(Work::CheckCoins(free.chain(spent).collect()));
    }

    pub(crate) fn coins_checked(&mut self, coins: Vec<OutPoint>, uses: Result<Vec<Option<CoinUse>>, Error>) {
        self.attempts.checking_coins = false;
        for (coin, used) in coins.into_iter().zip(uses.into_iter().flatten()) {
            self.wallet.set_use(coin, used);
        }
        self.attempts.replan();
    }

    /// A plan that counted a withdrawal's coins would see enough for all, and take none back for urgent claims.
    /// Forwards would be admitted that the rest of the wallet cannot defend.
    pub(super) fn start_withdrawal_search(&mut self) {
        if self.wallet.leaving.is_asking() || !self.wallet.is_usable() {
            return;
        }
        let ran_short = std::mem::take(&mut self.attempts.ran_short);
        if self.wallet.leaving.take_search(self.now, self.tracker.height(), ran_short) {
            let held = self.coins_at_work();
            let coins = self.wallet.unspent().map(|coin| coin.outpoint).filter(|coin| !held.contains(coin));
            self.start(Work::FindLeaving(coins.collect()));
        } else if self.wallet.leaving.take_turn_to_watch(self.now) {
            let (staying, held) = (Vec::from_iter(self.wallet.staying()), self.coins_at_work());
            if let Some(likeliest) = first_to_leave(&staying, self.least_reserve_sat()) {
                let mut coins =
                    self.wallet.leaving.watch(likeliest, staying.iter().map(|coin| coin.outpoint));
                coins.retain(|coin| *coin == likeliest || !held.contains(coin));
                self.start(Work::FindLeaving(coins));
            }
        }
    }

    /// Each would have a claim read back from the mempool, only to show that it is no withdrawal.
    fn coins_at_work(&self) -> FxHashSet<OutPoint> {
        let held = self.pending.entries.values().flat_map(|entry| &entry.coins);
        held.map(|coin| coin.outpoint).filter(|coin| !self.wallet.is_taken(*coin)).collect()
    }

    pub(crate) fn found_leaving(&mut self, coins: Result<Vec<(Txid, OutPoint)>, Error>) {
        if self.wallet.leaving.answered(self.now, self.tracker.height(), coins.ok()) {
            self.forecast.cover.report_at_once();
            self.attempts.wallet_changed();
        }
    }
}
