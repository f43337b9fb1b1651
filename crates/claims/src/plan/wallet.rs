//! The fee coins, as the chain shows them. Only confirmed coins are used, so no claim depends on another.

mod leaving;
mod memo;

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::constants::COINBASE_MATURITY;
use bitcoin::{Amount, FeeRate, OutPoint, Txid};
use signer::onchain::FeeCoin;

use self::leaving::Leaving;
use self::memo::Memo;
use crate::plan::claim::{Claim, Split};
use crate::plan::deadlines::{BURIED, PROMPT};
use crate::plan::market::fee_at;
use crate::plan::reserve::Reserve;

/// A smaller coin costs about as much to spend as it brings.
pub(crate) const MIN_COIN: Amount = Amount::from_sat(1_000);
/// Change stays large enough to relay.
pub(crate) const MIN_CHANGE: Amount = Amount::from_sat(330);
/// Keeps a split under two thirds of the largest standard transaction.
pub(crate) const MAX_PIECES: usize = 2_000;
/// A split may spend a tenth of what it splits off on its fee.
const SPLIT_BUDGET_PER_PIECE: u64 = Reserve::COIN_SAT / 10;
/// What a split takes for each piece.
pub(crate) const ONE_MORE_COIN: Amount = Amount::from_sat(Reserve::COIN_SAT + SPLIT_BUDGET_PER_PIECE);
/// Enough for two coins and their share of the fee.
const SPLITTABLE: Amount = Amount::from_sat(3 * Reserve::COIN_SAT);

/// What a coin brings to a fee at `rate`, after paying for its own input.
pub(crate) fn worth(value: Amount, rate: FeeRate) -> Amount {
    value.checked_sub(fee_at(rate, FeeCoin::INPUT_WEIGHT)).unwrap_or(Amount::ZERO)
}

pub(crate) fn worth_of(coins: &[FeeCoin], rate: FeeRate) -> Amount {
    coins.iter().map(|coin| worth(coin.value, rate)).sum()
}

/// What a coin counts for towards forwards. One that is not split ahead of need pays for only one transaction a block.
pub(crate) fn backing(value: Amount) -> Amount {
    if value < SPLITTABLE { value.min(Amount::from_sat(Reserve::COIN_SAT)) } else { value }
}

#[derive(Clone, Copy)]
struct Coin {
    value: Amount,
    height: u32,
    state: State,
    /// A transaction of ours has spent it, which miners may still hold after our nodes have dropped it.
    was_offered: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// A scan found it, and a block may have spent it while the scan ran.
    Unverified,
    Unspent,
    Spent {
        height: u32,
    },
}

/// What an idle engine goes through several times a second.
#[derive(Default)]
struct Unspent {
    coins: Vec<FeeCoin>,
    sizes: Vec<(u64, u64)>,
}

/// A mempool transaction of ours that only moves fee coins: a child whose parent has confirmed without it, or a split.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IdleSpend {
    pub txid: Txid,
    pub fee: Amount,
    pub rate: FeeRate,
}

/// What a mempool transaction does with a fee coin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CoinUse {
    /// A claim may take the coin, by replacing the transaction.
    Idle(IdleSpend),
    Taken,
}

#[derive(Default)]
pub(crate) struct Wallet {
    coins: Memo<BTreeMap<OutPoint, Coin>, Unspent>,
    /// The height of the last scan. Spends before it are not known, so a reorg past it needs another.
    scanned: Option<u32>,
    /// Blocks have gone by unread since that scan, and may have made further coins.
    may_lack_coins: bool,
    /// A hint has named coins, which serve until a scan has ended.
    pub is_hinted: bool,
    unverified: usize,
    /// Miners' rewards that cannot be spent yet, with their heights.
    immature: BTreeMap<OutPoint, (Amount, u32)>,
    /// What the mempool was last seen doing with the coins that it spends.
    in_mempool: BTreeMap<OutPoint, CoinUse>,
    pub leaving: Leaving,
    /// The coins being split, which claims leave alone unless the split is stuck.
    pub splitting: BTreeSet<OutPoint>,
}

impl Wallet {
    pub fn is_scanned(&self) -> bool {
        self.scanned.is_some()
    }

    pub fn wants_scan(&self) -> bool {
        !self.is_scanned() || self.may_lack_coins
    }

    /// Whether fees can be paid from it. It may be larger than it looks.
    pub fn is_usable(&self) -> bool {
        (self.is_scanned() || self.is_hinted) && self.unverified == 0
    }

    /// Whether all of it is known.
    pub fn is_ready(&self) -> bool {
        self.is_scanned() && self.unverified == 0
    }

    /// Returns the coins that have to be looked up.
    pub fn add_scan(&mut self, found: &[bitcoind::Coin], height: u32) -> Vec<OutPoint> {
        (self.scanned, self.may_lack_coins) = (Some(height), false);
        self.add_found(found, height)
    }

    /// The same for some of the coins.
    pub fn add_hinted(&mut self, found: &[bitcoind::Coin], height: u32) -> Vec<OutPoint> {
        let new = self.add_found(found, height);
        self.is_hinted |= !new.is_empty();
        new
    }

    fn add_found(&mut self, found: &[bitcoind::Coin], height: u32) -> Vec<OutPoint> {
        let (rewards, others): (Vec<_>, Vec<_>) = found.iter().partition(|coin| coin.coinbase);
        rewards.into_iter().for_each(|coin| self.add_reward(coin.outpoint(), coin.value, coin.height));
        let mut new =
            self.add_unverified(others.iter().map(|coin| (coin.outpoint(), (coin.value, coin.height))));
        new.extend(self.take_matured(height));
        new
    }

    pub fn add_reward(&mut self, outpoint: OutPoint, value: Amount, height: u32) {
        self.immature.insert(outpoint, (value, height));
    }

    /// Adds the rewards that can now be spent, and returns those that have to be looked up.
    pub fn take_matured(&mut self, tip: u32) -> Vec<OutPoint> {
        let matured =
            self.immature.extract_if(.., |_, (_, height)| tip.saturating_sub(*height) >= COINBASE_MATURITY);
        let matured: Vec<_> = matured.collect();
        self.add_unverified(matured)
    }

    fn add_unverified(
        &mut self,
        coins: impl IntoIterator<Item = (OutPoint, (Amount, u32))>,
    ) -> Vec<OutPoint> {
        let new = coins
            .into_iter()
            .filter(|(at, (value, height))| self.add(*at, *value, *height, State::Unverified));
        let new: Vec<_> = new.map(|(outpoint, _)| outpoint).collect();
        self.unverified += new.len();
        new
    }

    /// For when blocks have gone by unread. Returns the coins that have to be looked up, which then serve until a new
    /// scan has found the rest.
    pub fn doubt_coins(&mut self) -> Vec<OutPoint> {
        self.may_lack_coins = true;
        let unspent = self.coins.iter_mut().filter(|(_, coin)| coin.state == State::Unspent);
        let doubted = Vec::from_iter(unspent.map(|(outpoint, coin)| {
            coin.state = State::Unverified;
            *outpoint
        }));
        self.unverified += doubted.len();
        doubted
    }

    /// Also of a coin that is spent, until that is buried.
    pub fn value_of(&self, outpoint: OutPoint) -> Option<Amount> {
        self.coins.get(&outpoint).map(|coin| coin.value)
    }

    pub fn add_confirmed(&mut self, outpoint: OutPoint, value: Amount, height: u32) {
        self.add(outpoint, value, height, State::Unspent);
    }

    fn add(&mut self, outpoint: OutPoint, value: Amount, height: u32, state: State) -> bool {
        let is_new = value >= MIN_COIN && !self.coins.contains_key(&outpoint);
        if is_new {
            self.coins.insert(outpoint, Coin { value, height, state, was_offered: false });
        }
        is_new
    }

    /// Records a confirmed spend or, for `None`, that a look-up found none. Returns whether the coin is ours.
    pub fn settle(&mut self, outpoint: OutPoint, spent_at: Option<u32>) -> bool {
        let Some(coin) = self.coins.get_mut(&outpoint) else { return false };
        if coin.state == State::Unverified {
            self.unverified -= 1;
            coin.state = State::Unspent;
        }
        if let Some(height) = spent_at {
            coin.state = State::Spent { height };
            self.in_mempool.remove(&outpoint);
        }
        true
    }

    /// `None` for a coin that the mempool does not spend.
    pub fn set_use(&mut self, coin: OutPoint, used: Option<CoinUse>) {
        match used.filter(|_| self.coin(coin).is_some()) {
            Some(used) => self.in_mempool.insert(coin, used),
            None => self.in_mempool.remove(&coin),
        };
    }

    pub fn record_offered(&mut self, coin: OutPoint) {
        self.coins.entry(coin).and_modify(|coin| coin.was_offered = true);
    }

    /// A claim takes the highest first. A coin that takes a replacement to get comes last, and one that may take a
    /// replacement at the miners comes after any other of half its size.
    pub fn preference(&self, coin: &FeeCoin) -> (bool, Amount) {
        let was_offered = self.coins.get(&coin.outpoint).is_some_and(|coin| coin.was_offered);
        (self.idle_spend(coin.outpoint).is_none(), if was_offered { coin.value / 2 } else { coin.value })
    }

    pub fn spent_in_mempool(&self) -> impl Iterator<Item = OutPoint> {
        self.in_mempool.keys().copied()
    }

    pub fn is_taken(&self, coin: OutPoint) -> bool {
        self.in_mempool.get(&coin) == Some(&CoinUse::Taken)
    }

    pub fn idle_spend(&self, coin: OutPoint) -> Option<IdleSpend> {
        match self.in_mempool.get(&coin)? {
            CoinUse::Idle(spend) => Some(*spend),
            CoinUse::Taken => None,
        }
    }

    /// The confirmed coins that no withdrawal is known to take.
    pub fn staying(&self) -> impl Iterator<Item = FeeCoin> {
        self.listed().coins.iter().copied().filter(|coin| !self.leaving.contains(coin.outpoint))
    }

    /// What they can pay in fees that each include the input of one coin.
    pub fn can_pay(&self, rate: FeeRate) -> Amount {
        let net: Amount = self.staying().map(|coin| worth(coin.value, rate)).sum();
        let with_one_input = net + fee_at(rate, FeeCoin::INPUT_WEIGHT).min(net);
        with_one_input.checked_sub(MIN_CHANGE).unwrap_or(Amount::ZERO)
    }

    pub fn undo_above(&mut self, fork: u32) {
        self.coins.retain(|_, coin| coin.height <= fork);
        self.immature.retain(|_, (_, height)| *height <= fork);
        for coin in self.coins.values_mut() {
            if matches!(coin.state, State::Spent { height } if height > fork) {
                coin.state = State::Unspent;
            }
        }
        self.unverified = self.coins.values().filter(|coin| coin.state == State::Unverified).count();
        // The node may have been a block ahead of us when it scanned.
        self.scanned = self.scanned.filter(|scanned| fork > *scanned);
    }

    pub fn forget_buried(&mut self, tip: u32) {
        self.coins.retain(|_, coin| !matches!(coin.state, State::Spent { height } if height + BURIED < tip));
    }

    pub fn coin(&self, outpoint: OutPoint) -> Option<FeeCoin> {
        let coin = self.coins.get(&outpoint).filter(|coin| !matches!(coin.state, State::Spent { .. }))?;
        Some(FeeCoin { value: coin.value, outpoint })
    }

    /// The confirmed, unspent coins, whether or not the mempool spends them.
    pub fn unspent(&self) -> impl Iterator<Item = FeeCoin> {
        let unspent = self.coins.iter().filter(|(_, coin)| coin.state == State::Unspent);
        unspent.map(|(outpoint, coin)| FeeCoin { value: coin.value, outpoint: *outpoint })
    }

    pub fn usable(&self, is_split_stuck: bool) -> impl Iterator<Item = FeeCoin> {
        self.staying().filter(move |coin| is_split_stuck || !self.splitting.contains(&coin.outpoint))
    }

    /// The number and the sum of the coins in each power of two.
    pub fn sizes(&self) -> Vec<(u64, u64)> {
        self.listed().sizes.clone()
    }

    pub fn total(&self) -> Amount {
        Amount::from_sat(self.listed().sizes.iter().map(|(_, sat)| sat).sum())
    }

    fn listed(&self) -> &Unspent {
        self.coins.derived(|| {
            let mut sizes = BTreeMap::new();
            for sat in self.unspent().map(|coin| coin.value.to_sat()) {
                let (coins, sum) = sizes.entry(sat.ilog2()).or_insert((0, 0));
                (*coins, *sum) = (*coins + 1, *sum + sat);
            }
            Unspent { coins: self.unspent().collect(), sizes: sizes.into_values().collect() }
        })
    }

    /// Splits the largest coin while the wallet has fewer than `wanted`. A worn coin counts for what is left of it.
    pub fn plan_split(&self, wanted: usize, height: u32) -> Option<Claim> {
        let held: u64 = self.staying().map(|coin| coin.value.to_sat().min(Reserve::COIN_SAT)).sum();
        let missing =
            wanted.checked_sub((held / Reserve::COIN_SAT) as usize).filter(|missing| *missing > 0)?;
        let largest = self.staying().max().filter(|coin| coin.value >= SPLITTABLE && self.is_ready())?;
        // The change is a coin too, and pays the fee.
        let affordable = (largest.value.to_sat() - Reserve::COIN_SAT) / ONE_MORE_COIN.to_sat();
        let pieces = affordable.min(missing.next_power_of_two().min(MAX_PIECES) as u64);
        let budget = Amount::from_sat(pieces * SPLIT_BUDGET_PER_PIECE);
        // The coin may be months old when more are wanted. Its deadline moves on, alike on every replica.
        let age = height.saturating_sub(self.coins[&largest.outpoint].height);
        let pieces = vec![Amount::from_sat(Reserve::COIN_SAT); pieces as usize];
        Some(Claim::split(Split { coins: vec![largest], pieces, budget }, height + PROMPT - age % PROMPT))
    }
}
