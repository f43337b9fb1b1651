//! Sharing the fee coins among the replicas, by what each is worth at the going rate.

use bitcoin::{Amount, FeeRate, OutPoint};
use quorum::REPLICAS;
use rustc_hash::FxHashSet;
use signer::onchain::FeeCoin;

use crate::broadcaster::peers::Rotation;
use crate::resolver::wallet::{Wallet, worth};

/// Every replica's coins, as every replica counts them.
#[derive(Default)]
pub(crate) struct Shares([Share; REPLICAS]);

#[derive(Default)]
struct Share {
    /// The worth of each coin that no claim has been dealt, largest last, which is how a sender takes them.
    left: Vec<Amount>,
    /// Their sum.
    worth: Amount,
    /// The coins that nothing is known to spend.
    free: Vec<FeeCoin>,
    /// The replicas whose last coins this one has been dealt.
    lenders: [bool; REPLICAS],
}

#[derive(Clone, Copy)]
pub(crate) struct Funding {
    pub payer: u8,
    pub is_enough: bool,
}

impl Share {
    /// Returns what is still missing.
    fn take(&mut self, mut fee: Amount) -> Amount {
        while let Some(coin) = self.left.pop() {
            self.worth -= coin;
            fee = fee.checked_sub(coin).unwrap_or(Amount::ZERO);
            if fee == Amount::ZERO {
                break;
            }
        }
        fee
    }
}

impl Shares {
    /// `held` are the coins of the claims that this replica knows about.
    pub fn deal(
        wallet: &Wallet,
        is_split_stuck: bool,
        held: &FxHashSet<OutPoint>,
        spenders: Rotation,
        rate: FeeRate,
    ) -> Self {
        let mut shares = Self::default();
        for coin in wallet.usable(is_split_stuck) {
            let worth = worth(coin.value, rate);
            let Some(user) = spenders.user_of(coin.outpoint).filter(|_| worth > Amount::ZERO) else {
                continue;
            };
            let share = &mut shares.0[usize::from(user)];
            share.left.push(worth);
            share.worth += worth;
            if !held.contains(&coin.outpoint) && !wallet.is_taken(coin.outpoint) {
                share.free.push(coin);
            }
        }
        shares.0.iter_mut().for_each(|share| share.left.sort_unstable());
        shares
    }

    pub fn worth(&self) -> Amount {
        self.0.iter().map(|share| share.worth).sum()
    }

    pub fn free_value(&self) -> Amount {
        self.0.iter().flat_map(|share| &share.free).map(|coin| coin.value).sum()
    }

    /// Deals coins to a claim. The first in `turns` that has enough pays, so the most urgent claims get the last
    /// coins. If none has, the first that has any pays, with those of the others too.
    pub fn take(&mut self, turns: impl Iterator<Item = u8>, fee: Amount) -> Option<Funding> {
        let turns: Vec<_> =
            turns.map(usize::from).filter(|replica| !self.0[*replica].left.is_empty()).collect();
        let alone = turns.iter().find(|replica| self.0[**replica].worth >= fee);
        let payer = *alone.or(turns.first())?;
        let mut missing = self.0[payer].take(fee);
        for lender in turns.into_iter().filter(|replica| *replica != payer) {
            if missing > Amount::ZERO {
                missing = self.0[lender].take(missing);
                self.0[payer].lenders[lender] = true;
            }
        }
        Some(Funding { payer: payer as u8, is_enough: missing == Amount::ZERO })
    }

    /// To be taken from the end: the replica's own, and then what it may borrow.
    pub fn into_free_coins(mut self, replica: u8, wallet: &Wallet) -> Vec<FeeCoin> {
        let Share { free: mut own, lenders, .. } = std::mem::take(&mut self.0[usize::from(replica)]);
        let lent = self.0.into_iter().zip(lenders).filter(|(_, lends)| *lends);
        let mut coins: Vec<_> = lent.flat_map(|(share, _)| share.free).collect();
        coins.sort_by_cached_key(|coin| wallet.preference(coin));
        own.sort_by_cached_key(|coin| wallet.preference(coin));
        coins.append(&mut own);
        coins
    }
}
