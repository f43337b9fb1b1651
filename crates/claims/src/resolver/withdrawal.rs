//! Taking what the fee wallet holds beyond its reserve to the sweep address.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::policy::MAX_STANDARD_TX_WEIGHT;
use bitcoin::{Amount, FeeRate, OutPoint, Transaction, Weight};
use bitcoind::{Coin, Spender};
use quorum::{MAJORITY, Prospect, Status, Trust};
use signer::Signer;
use signer::onchain::{BARE_WEIGHT, FeeCoin, Payment, output_weight};

use crate::node::Node;
use crate::plan::block_rates::RECENT_BLOCKS;
use crate::plan::market::{Market, fee_at, median};
use crate::resolver::reserve::Reserve;
use crate::resolver::wallet::{SPLITTABLE, WORN, worth};
use crate::tracker::siblings::script_by_witness;

const DEFAULT_TARGET: u32 = 6;

/// What a withdrawal would do.
#[derive(Debug, PartialEq, Eq)]
pub struct Withdrawal {
    pub rate: FeeRate,
    /// One for each transaction to send. Those that replace an earlier withdrawal come first.
    pub payments: Vec<Payment>,
    pub replacements: usize,
    /// Earlier withdrawals in the mempool that this rate is too low to replace.
    pub waiting: usize,
    pub kept: Vec<FeeCoin>,
    /// The coins that any other transaction spends, such as a split. Its change is yet to return to the wallet.
    pub in_use: Vec<FeeCoin>,
}

#[derive(Debug, thiserror::Error)]
pub enum WithdrawalError {
    #[error(
        "only {0} trusted replicas answer and are level with the chain, with no scan under way, and {MAJORITY} must be"
    )]
    NoMajority(usize),
    #[error(
        "this Bitcoin node is at height {ours} and the replicas at {theirs}, so it may list coins that are spent"
    )]
    NodeBehind { ours: u32, theirs: u32 },
    #[error("claims are pending, and may need any coin")]
    ClaimsPending,
    #[error("the fee rate must be from {least} to {most} sat/vB, going by this node and the cluster's rate")]
    Rate { least: u64, most: u64 },
    #[error(
        "the reserve has outgrown what the waiting withdrawal leaves, so top the wallet up before raising it"
    )]
    ReserveHasGrown,
    #[error("cannot ask the Bitcoin node")]
    Node(#[from] bitcoind::Error),
}

impl Withdrawal {
    /// The reserve that must stay, if the replicas' answers allow a withdrawal at this height.
    pub fn reserve(statuses: &[Status], height: u32) -> Result<Amount, WithdrawalError> {
        current(statuses, height)?;
        if statuses.iter().any(|status| status.chain.claims_pending > 0) {
            return Err(WithdrawalError::ClaimsPending);
        }
        let is_in_use =
            |status: &&Status| status.open + status.sealed + status.frozen > status.chain.dormant_channels;
        let reserves =
            statuses.iter().filter(is_in_use).map(|status| Reserve::recommended_for(status).total_sat());
        Ok(Amount::from_sat(reserves.max().unwrap_or(0)))
    }

    /// The rate for the next block that most replicas go by.
    pub fn agreed_rate(statuses: &[Status], height: u32) -> Result<FeeRate, WithdrawalError> {
        // A status rounds down to whole sat/vB.
        let rounded_up = |status: &Status| status.chain.feerate_sat_vb.saturating_add(1).saturating_mul(250);
        Ok(median(current(statuses, height)?.into_iter().map(rounded_up)).expect("a majority is current"))
    }

    /// Whether it takes no coin that `shown` did not, and pays no more.
    pub fn is_within(&self, shown: &Self) -> bool {
        let taken =
            |plan: &Self| BTreeSet::from_iter(plan.payments.iter().flat_map(|payment| payment.coins.clone()));
        let fee = |plan: &Self| plan.payments.iter().map(|payment| payment.fee).sum::<Amount>();
        taken(self).is_subset(&taken(shown)) && fee(self) <= fee(shown)
    }

    /// `scanned` are the wallet's coins, some of which may have been spent since. `agreed` is the cluster's rate.
    pub fn plan(
        node: &dyn Node,
        signer: &Signer,
        scanned: &[Coin],
        reserve: Amount,
        agreed: FeeRate,
        rate: Option<FeeRate>,
    ) -> Result<Self, WithdrawalError> {
        let market = read_market(node)?;
        let rate = checked_rate(&market, agreed, rate)?;
        let bare = BARE_WEIGHT + output_weight(signer.sweep_script());
        let weight = |coins: &[FeeCoin]| bare + FeeCoin::INPUT_WEIGHT * coins.len() as u64;
        let payment = |coins: &[FeeCoin]| {
            let fee = fee_at(rate, weight(coins));
            let is_worthwhile = total(coins) >= fee + signer.sweep_script().minimal_non_dust();
            is_worthwhile.then(|| Payment { fee, coins: coins.to_vec() })
        };
        let SortedCoins { free, earlier, in_use } = sort_out(node, signer, scanned)?;

        // Each keeps its coins, so that a replacement has to outbid only one transaction.
        let replace = |Payment { fee, coins }: &Payment| {
            payment(coins).filter(|new| new.fee >= *fee + fee_at(market.increment, weight(coins)))
        };
        let mut payments: Vec<_> = earlier.iter().filter_map(replace).collect();
        let replacements = payments.len();

        let (mut kept, spare) = set_aside(free, reserve);
        if replacements > 0 && kept.iter().map(worth_as_reserve).sum::<u64>() < reserve.to_sat() {
            return Err(WithdrawalError::ReserveHasGrown);
        }
        let (spare, too_small): (Vec<_>, _) =
            spare.into_iter().partition(|coin| coin.value > fee_at(rate, FeeCoin::INPUT_WEIGHT));
        kept.extend(too_small);
        let room = Weight::from_wu(MAX_STANDARD_TX_WEIGHT.into()) - bare;
        for coins in spare.chunks((room / FeeCoin::INPUT_WEIGHT) as usize) {
            match payment(coins) {
                Some(payment) => payments.push(payment),
                None => kept.extend(coins),
            }
        }
        Ok(Self { rate, payments, replacements, waiting: earlier.len() - replacements, kept, in_use })
    }
}

/// The replicas that are trusted and level with the chain, if they are a majority.
fn current(statuses: &[Status], height: u32) -> Result<Vec<&Status>, WithdrawalError> {
    let is_current = |status: &&Status| {
        let chain = &status.chain;
        let is_level = chain.reachable && chain.height >= Some(height) && chain.prospect != Prospect::Reading;
        status.trust == Trust::Trusted && is_level
    };
    let current: Vec<_> = statuses.iter().filter(is_current).collect();
    let mut heights = Vec::from_iter(current.iter().filter_map(|status| status.chain.height));
    heights.sort_unstable();
    match heights.into_iter().nth_back(MAJORITY - 1) {
        None => Err(WithdrawalError::NoMajority(current.len())),
        Some(theirs) if theirs > height => Err(WithdrawalError::NodeBehind { ours: height, theirs }),
        Some(_) => Ok(current),
    }
}

/// A node that has just synced has no estimates. The lowest median of the last blocks then stands in, so that no one
/// miner sets it. An empty block says nothing.
fn read_market(node: &dyn Node) -> Result<Market, bitcoind::Error> {
    let mut market = Market::read(node)?;
    if !market.has_estimate {
        let (tip, mut medians) = (node.tip()?.height, Vec::new());
        for header in node.mined_headers(tip.saturating_sub(RECENT_BLOCKS as u32 - 1)..=tip)? {
            // Nodes round down, and a median of 0 is under the floor that follows.
            let bitcoind::BlockRates { sat_vb: [_, _, median, _, _], weight } =
                node.block_rates(header.block_hash())?;
            medians.extend((weight > 0).then(|| FeeRate::from_sat_per_vb_u32(median)));
        }
        let paid = medians.into_iter().min().unwrap_or(FeeRate::ZERO);
        market.estimates = market.estimates.map(|floor| floor.max(paid));
    }
    Ok(market)
}

/// The most is under a penalty's first bid, so a withdrawal cannot outbid one that takes a coin meanwhile.
/// One node's estimate or floor may be wild, so neither lifts a rate over the cluster's.
fn checked_rate(
    market: &Market,
    agreed: FeeRate,
    asked: Option<FeeRate>,
) -> Result<FeeRate, WithdrawalError> {
    let least = market.floor.max(FeeRate::BROADCAST_MIN).to_sat_per_vb_ceil();
    let most = market.estimate(1).min(agreed).to_sat_per_vb_ceil() * 3 / 2;
    let rate = asked.unwrap_or(market.estimate(DEFAULT_TARGET).min(agreed)).to_sat_per_vb_ceil();
    let rate = FeeRate::from_sat_per_vb(rate).filter(|_| (least..=most).contains(&rate));
    rate.ok_or(WithdrawalError::Rate { least, most })
}

fn total(coins: &[FeeCoin]) -> Amount {
    coins.iter().map(|coin| coin.value).sum()
}

/// It may pay an earlier sweep address. Any other spend of fee coins alone returns them to the wallet.
fn is_withdrawal(signer: &Signer, transaction: &Transaction) -> bool {
    matches!(&transaction.output[..], [only] if only.script_pubkey != *signer.fee_script())
        && transaction
            .input
            .iter()
            .all(|input| script_by_witness(input).as_deref() == Some(signer.fee_script()))
}

/// Those of the fee coins that a withdrawal spends.
pub(crate) fn leaving(
    node: &dyn Node,
    signer: &Signer,
    coins: Vec<OutPoint>,
) -> Result<Vec<(bitcoin::Txid, OutPoint)>, bitcoind::Error> {
    let spenders = node.mempool_spenders(&coins)?;
    let spent =
        Vec::from_iter(coins.into_iter().zip(spenders).filter_map(|(coin, txid)| Some((txid?, coin))));
    // Each answer is a copy of the transaction, which may have a thousand inputs.
    let samples = BTreeMap::from_iter(spent.iter().copied());
    let transactions = node.mempool_transactions(&Vec::from_iter(samples.values().copied()))?;
    let withdrawals = samples.keys().zip(transactions).filter_map(|(txid, transaction)| {
        transaction.filter(|transaction| is_withdrawal(signer, transaction)).map(|_| *txid)
    });
    let withdrawals = BTreeSet::from_iter(withdrawals);
    Ok(spent.into_iter().filter(|(txid, _)| withdrawals.contains(txid)).collect())
}

#[derive(Default)]
struct SortedCoins {
    free: Vec<FeeCoin>,
    /// The withdrawals that are in the mempool.
    earlier: Vec<Payment>,
    in_use: Vec<FeeCoin>,
}

fn sort_out(node: &dyn Node, signer: &Signer, scanned: &[Coin]) -> Result<SortedCoins, bitcoind::Error> {
    let height = node.tip()?.height;
    let scanned = Vec::from_iter(scanned.iter().filter(|coin| coin.is_spendable_at(height)));
    let outpoints: Vec<OutPoint> = scanned.iter().map(|coin| coin.outpoint()).collect();
    let mut sorted = SortedCoins::default();
    // By first input, which no two transactions in a mempool share.
    let mut spends = BTreeMap::new();
    for (coin, spender) in scanned.iter().zip(node.spenders(&outpoints)?) {
        let coin = FeeCoin { value: coin.value, outpoint: coin.outpoint() };
        match spender {
            None => sorted.free.push(coin),
            Some(Spender { transaction, block: None }) => {
                let first = transaction.input[0].previous_output;
                spends.entry(first).or_insert((transaction, Vec::new())).1.push(coin);
            }
            // Since the scan, which therefore lacks its change.
            Some(Spender { transaction, .. }) if !is_withdrawal(signer, &transaction) => {
                sorted.in_use.push(coin)
            }
            Some(_) => {}
        }
    }
    for (transaction, coins) in spends.into_values() {
        let is_known = is_withdrawal(signer, &transaction) && coins.len() == transaction.input.len();
        match total(&coins).checked_sub(transaction.output[0].value).filter(|_| is_known) {
            Some(fee) => sorted.earlier.push(Payment { fee, coins }),
            None => sorted.in_use.extend(coins),
        }
    }
    Ok(sorted)
}

/// A close takes a whole coin, so none counts for more than the usual size. That keeps the number of coins as well
/// as their sum. A smaller one counts for its part of what a usual one brings, at the highest rate that this is sized for.
fn worth_as_reserve(coin: &FeeCoin) -> u64 {
    let brings = |sat| worth(Amount::from_sat(sat), Reserve::COIN_RATE).to_sat();
    brings(coin.value.to_sat().min(Reserve::COIN_SAT)) * Reserve::COIN_SAT / brings(Reserve::COIN_SAT)
}

/// Those near the usual size, then the worn ones, then those that could be split, and last those that count for nothing.
pub(crate) fn order_of_keeping(coin: &FeeCoin) -> impl Ord + use<> {
    let sat = coin.value.to_sat();
    let (is_large, is_worn) = (sat >= SPLITTABLE * Reserve::COIN_SAT, coin.value < WORN);
    (worth_as_reserve(coin) == 0, is_large, is_worn, sat.abs_diff(Reserve::COIN_SAT), *coin)
}

/// The coin that a withdrawal is surest to take, if one could take any.
pub(crate) fn first_to_leave(coins: &[FeeCoin], least_kept_sat: u64) -> Option<OutPoint> {
    let last = coins.iter().max_by_key(|coin| order_of_keeping(coin))?;
    let others = coins.iter().map(worth_as_reserve).sum::<u64>() - worth_as_reserve(last);
    (others >= least_kept_sat).then_some(last.outpoint)
}

/// Returns the coins that make up the reserve, and the rest.
fn set_aside(mut coins: Vec<FeeCoin>, reserve: Amount) -> (Vec<FeeCoin>, Vec<FeeCoin>) {
    coins.sort_by_key(order_of_keeping);
    let mut missing = reserve.to_sat();
    coins.into_iter().partition(|coin| {
        let is_needed = missing > 0;
        missing = missing.saturating_sub(worth_as_reserve(coin));
        is_needed
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept_of(values: &[u64], reserve_coins: u64) -> Vec<u64> {
        let coin = |&sat| FeeCoin { value: Amount::from_sat(sat), outpoint: OutPoint::null() };
        let reserve = Amount::from_sat(reserve_coins * Reserve::COIN_SAT);
        set_aside(values.iter().map(coin).collect(), reserve)
            .0
            .iter()
            .map(|coin| coin.value.to_sat())
            .collect()
    }

    #[test]
    fn the_reserve_is_kept_both_in_coins_and_in_value() {
        assert_eq!(kept_of(&[9_000_000, 250_000, 250_000, 250_000], 2), [250_000, 250_000]);
        assert_eq!(kept_of(&[9_000_000, 8_000_000, 7_000_000], 2), [7_000_000, 8_000_000]);
        assert_eq!(kept_of(&[200_000; 4], 2), [200_000; 3]);
        assert_eq!(kept_of(&[999, 9_000_000, 249_500], 1), [249_500, 9_000_000]);
        assert_eq!(kept_of(&[9_000_000], 2), [9_000_000]);
        assert_eq!(kept_of(&[250_000], 0), [0; 0]);
    }

    #[test]
    fn worn_coins_are_kept_last_and_count_for_what_they_bring() {
        assert_eq!(
            kept_of(&[vec![10_000; 50], vec![100_000; 9], vec![500_000; 3]].concat(), 2),
            [500_000; 2]
        );
        assert_eq!(kept_of(&[vec![10_000; 50], vec![9_000_000]].concat(), 1), [9_000_000]);
        assert_eq!(kept_of(&[100_000; 9], 2), [100_000; 7]);
    }
}
