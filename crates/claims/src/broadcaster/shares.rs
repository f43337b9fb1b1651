//! Sharing the fee coins among the replicas, by what each is worth at the going rate.

use std::collections::BTreeSet;

use bitcoin::{Amount, FeeRate, OutPoint};
use quorum::REPLICAS;
use rustc_hash::FxHashSet;
use signer::onchain::FeeCoin;

use crate::broadcaster::peers::Rotation;
use crate::plan::grants::Grant;
use crate::plan::holdings::Provision;
use crate::resolver::budget::less;
use crate::resolver::wallet::{Wallet, worth};

/// Every replica's coins, as every replica counts them.
#[derive(Default)]
pub(crate) struct Shares([Share; REPLICAS]);

#[derive(Default)]
struct Share {
    /// The worth of each coin that no claim has been dealt, largest last, which is how a sender takes them.
    left: Vec<Amount>,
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
    /// The places of the coins that a sender would take, last first, and their worth. That stays within `most`.
    fn choose(&self, fee: Amount, most: Amount) -> (Vec<usize>, Amount) {
        let (mut places, mut got) = (Vec::new(), Amount::ZERO);
        while places.is_empty() || got < fee {
            let rest = &self.left[..places.last().copied().unwrap_or(self.left.len())];
            let Some(place) = rest.partition_point(|coin| got + *coin <= most).checked_sub(1) else { break };
            places.push(place);
            got += rest[place];
        }
        (places, got)
    }

    /// Returns their worth.
    fn take(&mut self, fee: Amount, most: Amount) -> Amount {
        let (places, got) = self.choose(fee, most);
        places.into_iter().for_each(|place| _ = self.left.remove(place));
        got
    }
}

impl Shares {
    /// `held` are the coins of the claims that this replica knows about, and those that are `dealt` are in no share.
    pub fn deal(
        wallet: &Wallet,
        is_split_stuck: bool,
        can_wait: bool,
        held: &FxHashSet<OutPoint>,
        dealt: &BTreeSet<OutPoint>,
        spenders: Rotation,
        rate: FeeRate,
    ) -> Self {
        let mut shares = Self::default();
        for coin in wallet.usable(rate, is_split_stuck, can_wait, |coin| held.contains(&coin)) {
            let Some(user) = spenders.user_of(coin.outpoint).filter(|_| !dealt.contains(&coin.outpoint))
            else {
                continue;
            };
            let share = &mut shares.0[usize::from(user)];
            share.left.push(worth(coin.value, rate));
            if !held.contains(&coin.outpoint) && !wallet.is_taken(coin.outpoint) {
                share.free.push(coin);
            }
        }
        shares.0.iter_mut().for_each(|share| share.left.sort_unstable());
        shares
    }

    /// Gives them all to one replica. Two that borrow from a third would both take its largest coin.
    pub fn pool(&mut self, payer: u8) {
        let mut all = Share::default();
        for share in &mut self.0 {
            all.left.append(&mut share.left);
            all.free.append(&mut share.free);
        }
        all.left.sort_unstable();
        self.0[usize::from(payer)] = all;
    }

    pub fn worth(&self) -> Amount {
        self.0.iter().flat_map(|share| &share.left).copied().sum()
    }

    pub fn coins(&self) -> Vec<Amount> {
        self.0.iter().flat_map(|share| &share.left).copied().collect()
    }

    pub fn free(&self) -> impl Iterator<Item = FeeCoin> {
        self.0.iter().flat_map(|share| &share.free).copied()
    }

    /// Deals coins to a claim. The first in `turns` that has enough pays, so the most urgent claims get the last
    /// coins. If none has, the first that has any pays, with those of the others too.
    pub fn take(&mut self, turns: impl Iterator<Item = u8>, fee: Amount, grant: Grant) -> Option<Funding> {
        let turns: Vec<_> =
            turns.map(usize::from).filter(|replica| !self.0[*replica].left.is_empty()).collect();
        let most = if grant.holding.provision == Provision::TooLittle {
            Amount::MAX_MONEY
        } else {
            grant.holding.most
        };
        let has = |replica: usize| self.0[replica].choose(fee, most).1;
        // A claim on HTLCs keeps the large coin that it may hold, since it may have a pin to outbid.
        let ample = if grant.reserved > Amount::ZERO { fee.max(most / 2) } else { fee };
        let with = |least: Amount| turns.iter().find(|replica| has(**replica) >= least.max(Amount::ONE_SAT));
        let payer = *[ample, fee.min(most), Amount::ZERO].into_iter().find_map(with)?;
        let mut got = self.0[payer].take(fee, most);
        for lender in turns.into_iter().filter(|replica| *replica != payer) {
            if got < fee.min(most) {
                let lent = self.0[lender].take(fee - got, most - got);
                self.0[payer].lenders[lender] |= lent > Amount::ZERO;
                got += lent;
            }
        }
        Some(Funding { payer: payer as u8, is_enough: got >= fee })
    }

    /// Claims that went out under earlier plans may hold all that this one deals to `payer`. The first in `turns` that
    /// has a free coin which `serves` then pays, and does not wait for its turn.
    pub fn with_free_coin(
        &self,
        payer: u8,
        mut turns: impl Iterator<Item = u8>,
        serves: impl Fn(&FeeCoin) -> bool,
    ) -> u8 {
        let free = |replica: u8| &self.0[usize::from(replica)].free;
        if !free(payer).is_empty() {
            return payer;
        }
        turns.find(|replica| free(*replica).iter().any(&serves)).unwrap_or(payer)
    }

    /// The deal ignores who holds what, so the coins that are left for a claim may lie with others than its `payer`, who
    /// then borrows them. Returns the payer, which is the first of them if the deal found none.
    pub fn lend_free_coins(
        &mut self,
        mut payer: Option<u8>,
        turns: impl Iterator<Item = u8>,
        [mut lacking, room]: [Amount; 2],
        rate: FeeRate,
    ) -> Option<u8> {
        let dealt = payer;
        for lender in dealt.into_iter().chain(turns.filter(|replica| Some(*replica) != dealt)) {
            let had_lacked = lacking;
            let free = self.0[usize::from(lender)].free.iter();
            let mut fitting = free.map(|coin| worth(coin.value, rate)).filter(|coin| *coin <= room);
            while lacking > Amount::ZERO
                && let Some(coin) = fitting.next()
            {
                lacking = less(lacking, coin);
            }
            if lacking < had_lacked {
                self.0[usize::from(*payer.get_or_insert(lender))].lenders[usize::from(lender)] = true;
            }
        }
        payer
    }

    pub fn lend_to(&mut self, borrower: u8, lenders: impl Iterator<Item = u8>) {
        lenders.for_each(|lender| self.0[usize::from(borrower)].lenders[usize::from(lender)] = true);
    }

    /// To be taken from the end: the replica's own, and then what it may borrow.
    pub fn into_free_coins(mut self, replica: u8, wallet: &Wallet, rate: FeeRate) -> Vec<FeeCoin> {
        let Share { free: mut own, lenders, .. } = std::mem::take(&mut self.0[usize::from(replica)]);
        let lent = self.0.into_iter().zip(lenders).filter(|(_, lends)| *lends);
        let mut coins: Vec<_> = lent.flat_map(|(share, _)| share.free).collect();
        wallet.sort_for_taking(&mut coins, rate);
        wallet.sort_for_taking(&mut own, rate);
        coins.append(&mut own);
        coins
    }
}
