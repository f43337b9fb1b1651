//! Which claims lack coins for good. A wallet serves more claims than it has coins, since each block returns change.

use std::collections::BinaryHeap;

use bitcoin::{Amount, OutPoint};
use rustc_hash::FxHashSet;

use crate::alarm::Tally;
use crate::broadcaster::plan::Planner;
use crate::resolver::budget::less;
use crate::resolver::claim::Recipe;
use crate::resolver::wallet::{is_spendable, worth};

/// The claims that the wallet is to pay for, in the order in which they get coins.
#[derive(Default)]
pub(super) struct Queue {
    claims: Vec<Queued>,
    /// The coins of transactions that are not expected to confirm.
    pub stuck: FxHashSet<OutPoint>,
}

pub(super) struct Queued {
    /// With one coin. `None` if the wallet may not pay it, whatever its coins.
    pub fee: Option<Amount>,
    pub deadline: u32,
    /// The top-up that would serve it, if it has no coin now.
    pub lacks: Option<Amount>,
}

impl Queue {
    pub fn push(&mut self, claim: Queued) {
        self.claims.push(claim);
    }
}

impl Planner<'_> {
    /// Plays the next blocks at today's rate, and counts the claims that are left without coins or get them too late.
    pub(super) fn short_of_coins(&self, Queue { claims, stuck }: Queue) -> Option<Tally> {
        claims.iter().find_map(|claim| claim.lacks)?;
        let rate = self.market.planning_rate();
        let (mut coins, mut change) = (BinaryHeap::new(), Vec::new());
        let is_split = |coin: &OutPoint| self.wallet.splitting.contains(coin);
        let free =
            self.wallet.spendable(rate).filter(|it| !stuck.contains(&it.outpoint) && !is_split(&it.outpoint));
        coins.extend(free.map(|coin| coin.value));
        if let Some(Recipe::Split { coins, pieces }) = self.split
            && coins.iter().all(|coin| is_split(&coin.outpoint) && !stuck.contains(&coin.outpoint))
        {
            change.extend(pieces);
        }
        let sum =
            |values: &mut dyn Iterator<Item = &Amount>| values.map(|it| worth(*it, rate)).sum::<Amount>();
        let (mut now, mut later) = (sum(&mut coins.iter()), sum(&mut change.iter()));
        let (mut block, mut short) = (self.height + 1, None);
        for Queued { fee, deadline, lacks } in claims {
            let fee = fee.map(|fee| worth(fee, rate).max(Amount::ONE_SAT)).filter(|fee| *fee <= now + later);
            let mut is_served = false;
            if let Some(fee) = fee {
                if now < fee {
                    coins.extend(change.drain(..));
                    (now, later, block) = (now + later, Amount::ZERO, block + 1);
                }
                let mut taken = Amount::ZERO;
                while taken < fee
                    && let Some(coin) = coins.pop()
                {
                    taken += worth(coin, rate);
                }
                now -= taken;
                let left = Some(less(taken, fee)).filter(|left| is_spendable(*left, rate));
                later += sum(&mut left.iter());
                change.extend(left);
                // One that has no coin now is not in the next block, whatever this finds.
                is_served = block.max(self.height + 2) <= deadline;
            }
            if let Some(lacks) = lacks.filter(|_| !is_served) {
                Tally::add(&mut short, lacks, deadline);
            }
        }
        short
    }
}
