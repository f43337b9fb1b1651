//! What block space costs now. A node's estimate may be missing, stale or wild, so it is one voice among the
//! replicas', and the last block corrects them all.

use std::time::Duration;

use bitcoin::{Amount, FeeRate, Weight};
use bitcoind::{Error, MempoolInfo};
use borsh::{BorshDeserialize, BorshSerialize};
use quorum::{MAJORITY, Time};

use crate::node::Node;
use crate::plan::block_rates::{LastBlocks, RECENT_BLOCKS, Reading};

/// About the highest rate that blocks have ever asked. No more is believed while nothing is at risk.
pub(crate) const HIGHEST_BELIEVED: FeeRate = FeeRate::from_sat_per_vb_u32(2_000);
/// The targets that the node is asked about. A deadline between two uses the nearer-term one.
const TARGETS: [u32; 5] = [1, 3, 6, 24, 144];
/// Time for the others to see a rise that this replica saw first.
const SETTLING: Duration = Duration::from_millis(150);
/// A floor of over so many times the going rate is that node's own affair.
const WILD_FLOOR: u64 = 2;
/// How far a bid goes beyond the going rate while nothing is at risk. That allows for it to double twice more.
pub(crate) const REACH: u64 = 4;
/// With only estimates to go by, which may be far too low: so many times the estimate, and this much more.
/// The factor meets a tenfold jump, and the sum a jump from the floor to a busy day's rate.
const BLIND_REACH: (u64, FeeRate) = (12, FeeRate::from_sat_per_vb_u32(50));

pub(crate) fn scaled(rate: FeeRate, thousandths: u64) -> FeeRate {
    FeeRate::from_sat_per_kwu(rate.to_sat_per_kwu().saturating_mul(thousandths).div_ceil(1000))
}

/// How far the market may have jumped from this rate, unseen.
pub(super) fn blind_reach(rate: FeeRate) -> FeeRate {
    let (times, more) = BLIND_REACH;
    FeeRate::from_sat_per_kwu(scaled(rate, 1000 * times).to_sat_per_kwu() + more.to_sat_per_kwu())
}

pub(crate) fn fee_at(rate: FeeRate, weight: Weight) -> Amount {
    // Nodes round sizes up to whole virtual bytes, for each transaction of a package.
    let weight = weight.to_vbytes_ceil() * 4;
    let sat = rate.to_sat_per_kwu().saturating_mul(weight).div_ceil(1000);
    Amount::from_sat(sat).min(Amount::MAX_MONEY)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Market {
    /// For each of [`TARGETS`]: never below the floor, and never below that of a later target.
    pub estimates: [FeeRate; TARGETS.len()],
    /// If not, the estimates are only what recent blocks took, or the floor.
    pub has_estimate: bool,
    /// The rate that would have got into the last block, or zero if the estimate would. `None` while blocks
    /// tell nothing.
    pub last_block: Option<FeeRate>,
    /// What the last block with room asked, if only the estimates say that fees have fallen since. Otherwise zero.
    pub fallen_from: FeeRate,
    /// There is neither an estimate nor the rate of a recent block.
    pub is_unguided: bool,
    /// Blocks tell nothing only because this replica is still reading them.
    pub awaits_blocks: bool,
    /// The same as `last_block` whatever the estimate, which lags a fall in rates too.
    pub block_took: Option<FeeRate>,
    /// The same if it had room, and no estimate has risen since. An estimate above it is then merely old.
    pub latest_word: Option<FeeRate>,
    /// The most that it can have asked, were its cheapest transactions parents that their children paid for. Zero if
    /// it held too few parents for that, and `None` if blocks tell nothing or may show nothing else.
    pub beyond_parents: Option<FeeRate>,
    /// What each of the last [`RECENT_BLOCKS`] asked, or zero. No one miner sets it.
    pub lasting: FeeRate,
    /// The same of the last two.
    pub twice_asked: FeeRate,
    /// The median estimate for the next block, however few nodes bear it out. Two floors count here, but not one.
    pub unvouched: FeeRate,
    /// The least that gets into this replica's mempool, unless that is no evidence of what others ask.
    pub floor: FeeRate,
    /// That mempool refuses what the others take, so the claims are better left to them.
    pub has_wild_floor: bool,
    /// That floor, once no other replica has been able to send for a while. Otherwise zero.
    pub last_resort: FeeRate,
    /// What a replacement pays on its own size, on top of the fees that it replaces.
    pub increment: FeeRate,
    /// This one and its siblings. Each is taken to have a backlog like ours, so that they need not talk.
    pub clusters: u64,
    /// Half of the last block was theirs.
    pub siblings_fill_blocks: bool,
}

impl Market {
    /// As one node sees it.
    pub fn read(node: &dyn Node) -> Result<Self, Error> {
        Ok(Self::of(&node.mempool_info()?, &node.estimates(&TARGETS)?))
    }

    /// The same without what the node fails to say, which the blocks and the other replicas make up for.
    pub fn read_what_there_is(node: &dyn Node) -> (Self, Option<Error>) {
        let (mempool, answers) = (node.mempool_info(), node.estimates(&TARGETS));
        let least = FeeRate::BROADCAST_MIN;
        let usual = MempoolInfo { transactions: 0, floor: least, replacement_increment: least };
        let market = Self::of(mempool.as_ref().unwrap_or(&usual), answers.as_deref().unwrap_or_default());
        (market, mempool.err().or(answers.err()))
    }

    fn of(mempool: &MempoolInfo, answers: &[Option<FeeRate>]) -> Self {
        let mut least = mempool.floor.max(FeeRate::BROADCAST_MIN);
        let mut estimates = [least; TARGETS.len()];
        for (slot, estimate) in estimates.iter_mut().zip(answers).rev() {
            least = least.max(estimate.unwrap_or(least));
            *slot = least;
        }
        Self {
            estimates,
            has_estimate: answers.iter().any(Option::is_some),
            last_block: None,
            fallen_from: FeeRate::ZERO,
            is_unguided: false,
            awaits_blocks: false,
            block_took: None,
            latest_word: None,
            beyond_parents: None,
            lasting: FeeRate::ZERO,
            twice_asked: FeeRate::ZERO,
            unvouched: FeeRate::ZERO,
            floor: mempool.floor,
            has_wild_floor: false,
            last_resort: FeeRate::ZERO,
            increment: mempool.replacement_increment,
            clusters: 1,
            siblings_fill_blocks: false,
        }
    }

    pub fn estimate(&self, blocks: u32) -> FeeRate {
        self.estimates[TARGETS.iter().rposition(|target| *target <= blocks).unwrap_or(0)]
    }

    /// The estimate, unless the last block showed it to be too low. A miner can make one block ask anything, so only
    /// a claim that cannot wait for the next goes by this.
    pub fn going_rate(&self, blocks: u32) -> FeeRate {
        self.estimate(blocks).max(self.last_block.unwrap_or(FeeRate::ZERO))
    }

    /// The next block's rate, as far as it rests on more than one block.
    pub fn borne_out(&self) -> FeeRate {
        self.estimate(1).max(self.twice_asked)
    }

    /// The rate at which an output has to be worth its fee, to share a transaction with those that are.
    pub fn grouping_rate(&self, is_penalty: bool) -> FeeRate {
        if is_penalty { self.planning_rate() } else { self.estimate(1).min(HIGHEST_BELIEVED) }
    }

    /// Whether the last block sets no bound on what a claim that it left out would have had to pay.
    pub fn is_blind(&self) -> bool {
        self.beyond_parents.is_none()
    }

    /// Whether the last block asked more than the estimate.
    pub fn is_corrected(&self) -> bool {
        self.last_block > Some(FeeRate::ZERO)
    }

    /// The next block's rate for sizing up the fee wallet, which a wild figure must not make look worthless.
    pub fn planning_rate(&self) -> FeeRate {
        let rate = self.going_rate(1);
        if rate <= HIGHEST_BELIEVED { rate } else { self.estimate(1).min(HIGHEST_BELIEVED) }
    }

    /// No block says what it took, so the estimates may be far too low.
    pub fn is_unseen(&self) -> bool {
        self.last_block.is_none() && !self.awaits_blocks
    }
}

/// One replica's view of the market, in sat for 1,000 weight units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Quote {
    estimates: Option<[u64; TARGETS.len()]>,
    last_block: Option<u64>,
    /// Both are zero in a calm market.
    floor: u64,
    beyond_parents: u64,
}

impl Quote {
    /// Nodes lift their estimates to their floor, which is read a moment apart from them.
    fn only_repeats_floor(&self) -> bool {
        self.estimates.is_some_and(|rates| rates[0] <= self.floor.saturating_add(self.floor / 10))
    }
}

/// Makes one market out of this replica's node, the blocks and the other replicas.
#[derive(Default)]
pub(crate) struct Gauge {
    blocks: LastBlocks,
    pub siblings_fill_blocks: bool,
    /// The last block proved the estimate wrong. One that then catches up with it is still as far behind the market.
    was_wrong: bool,
    /// The highest agreed estimate since that block.
    highest_estimate: Option<FeeRate>,
    /// The agreed estimate when the last block came.
    estimate_at_block: Option<FeeRate>,
    /// This replica's own view, which it tells the others.
    pub quote: Quote,
    planned_for: Option<Market>,
    /// Set while this replica sees a higher rate than most.
    settles_at: Option<Time>,
    /// The node's last market since the last block that our own bids do not explain.
    sound: Option<Market>,
    /// The highest floor that our own bids since the last block can have caused.
    own_floor: Option<FeeRate>,
}

fn sorted(rates: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut rates: Vec<_> = rates.collect();
    rates.sort_unstable();
    rates
}

/// The lower of two middles: a low rate is mended by the next block, and a high one is spent.
pub(crate) fn median(rates: impl Iterator<Item = u64>) -> Option<FeeRate> {
    let rates = sorted(rates);
    rates.get(rates.len().checked_sub(1)? / 2).copied().map(FeeRate::from_sat_per_kwu)
}

/// The highest rate that three replicas reach, or zero.
fn highest_of_a_majority(rates: impl Iterator<Item = u64>) -> FeeRate {
    FeeRate::from_sat_per_kwu(sorted(rates).into_iter().nth_back(MAJORITY - 1).unwrap_or(0))
}

/// Nodes round a block's rates down to whole sat/vB.
pub(crate) fn rounded_up(rate: FeeRate) -> FeeRate {
    FeeRate::from_sat_per_kwu(rate.to_sat_per_kwu().saturating_add(250))
}

fn is_wild(floor: FeeRate, going_rate: FeeRate) -> bool {
    floor > scaled(going_rate, 1000 * WILD_FLOOR)
}

impl Gauge {
    pub fn last_block(&self) -> Option<FeeRate> {
        self.blocks.cheapest
    }

    /// The market that the claims were last planned for.
    pub fn planned_for(&self) -> Option<Market> {
        self.planned_for
    }

    /// Takes what a new tip paid, if that is known. False if it leaves the rate of the block before standing.
    pub fn read_block(&mut self, reading: Option<Reading>) -> bool {
        (self.sound, self.own_floor) = (None, None);
        self.estimate_at_block = self.planned_for.map(|market| market.estimate(1));
        let is_news = self.blocks.read(reading);
        if is_news {
            (self.was_wrong, self.highest_estimate) = (false, None);
        }
        is_news
    }

    /// What got into the last block. An estimate that lags a fall in rates is far above it.
    pub fn block_took(&self, agreed: &Market) -> FeeRate {
        let shown = self.last_block().filter(|rate| *rate > FeeRate::ZERO);
        shown.unwrap_or(FeeRate::MAX).min(agreed.going_rate(1))
    }

    /// Takes the rate that enough of our claims bid to overflow a mempool.
    pub fn note_own_bids(&mut self, rate: Option<FeeRate>) {
        self.own_floor = self.own_floor.max(rate);
    }

    /// Claims that overflow a mempool lift its floor to their own bid, and the estimate with it. Bids that followed
    /// that would lift it again, so such a rise counts only from the next block.
    fn without_own_bids(&self, node: Market) -> Market {
        let Some(own_floor) = self.own_floor else { return node };
        // A transaction is often lighter than it was priced for.
        let explained = scaled(own_floor, 1100).to_sat_per_kwu() + node.increment.to_sat_per_kwu();
        let is_ours = |sound: &Market| {
            node.floor > sound.floor
                && node.floor.to_sat_per_kwu() <= explained
                && node.estimates[0] <= node.floor
        };
        self.sound.filter(is_ours).unwrap_or(node)
    }

    /// Returns whether the quote has changed.
    pub fn read_node(&mut self, node: Option<Market>) -> bool {
        let node = node.map(|node| self.without_own_bids(node));
        self.sound = node.or(self.sound);
        let quote = node.map_or(self.quote, |node| self.quote_of(&node));
        std::mem::replace(&mut self.quote, quote) != quote
    }

    fn quote_of(&self, node: &Market) -> Quote {
        Quote {
            estimates: node.has_estimate.then(|| node.estimates.map(FeeRate::to_sat_per_kwu)),
            last_block: self.last_block().map(FeeRate::to_sat_per_kwu),
            floor: if node.floor > FeeRate::BROADCAST_MIN { node.floor.to_sat_per_kwu() } else { 0 },
            beyond_parents: self.blocks.beyond_parents.map_or(0, FeeRate::to_sat_per_kwu),
        }
    }

    /// The quote of a replica that has yet to read our last block. A dear block before that one sets no fee.
    pub fn superseded(&self, quote: Quote) -> Quote {
        let newer = self.last_block().map_or(u64::MAX, FeeRate::to_sat_per_kwu);
        let most = newer.max(quote.estimates.map_or(0, |rates| rates[0]));
        Quote { last_block: quote.last_block.map(|rate| rate.min(most)), beyond_parents: 0, ..quote }
    }

    /// The median of the replicas that have something to say.
    pub fn agreed(&self, node: &Market, others: impl Iterator<Item = Quote>, is_only_sender: bool) -> Market {
        let node = &self.without_own_bids(*node);
        let quotes: Vec<_> = others.chain([self.quote_of(node)]).collect();
        let last_block = median(quotes.iter().filter_map(|quote| quote.last_block));
        // A floor may be left from a burst that has passed, in a mempool that is smaller than the others.
        let common_floor = highest_of_a_majority(quotes.iter().map(|quote| quote.floor));
        let shown = last_block.unwrap_or(FeeRate::ZERO).max(common_floor).max(FeeRate::BROADCAST_MIN);
        let is_sound = |quote: &&Quote| {
            !quote.only_repeats_floor() || !is_wild(FeeRate::from_sat_per_kwu(quote.floor), shown)
        };
        let known = || quotes.iter().filter(is_sound).filter_map(|quote| quote.estimates);
        let recent = self.blocks.cheapest_of(RECENT_BLOCKS).map_or(FeeRate::ZERO, rounded_up);
        let stand_in = recent.max(common_floor).max(FeeRate::BROADCAST_MIN);
        let all = |target: usize| quotes.iter().filter_map(move |quote| Some(quote.estimates?[target]));
        let estimates: [_; TARGETS.len()] = std::array::from_fn(|target| {
            // A floor is no reason to pay more, but it still outvotes an estimate that is wilder yet.
            median(known().map(|rates| rates[target])).min(median(all(target))).unwrap_or(stand_in)
        });
        let has_estimate = known().next().is_some();
        let unvouched = median(all(0)).filter(|_| all(0).count() > 1).unwrap_or(estimates[0]);
        // A leap that no block has shown takes three nodes' word. Without it, bids go as high as if they had been passed over.
        let leapt_from = last_block.map(|rate| rounded_up(rate).max(common_floor));
        let leapt_from = leapt_from.filter(|took| has_estimate && estimates[0] > blind_reach(*took));
        let estimates: [_; TARGETS.len()] = std::array::from_fn(|target| {
            let vouched = highest_of_a_majority(all(target));
            estimates[target]
                .min(leapt_from.map_or(FeeRate::MAX, |took| scaled(took, 1000 * REACH).max(vouched)))
        });
        let has_wild_floor = is_wild(node.floor, estimates[0].max(shown));
        let floor = if has_wild_floor { estimates[TARGETS.len() - 1] } else { node.floor };
        let block_took = last_block.map(|rate| rounded_up(rate).max(floor));
        // The others may not have read the block yet, and what goes out meanwhile is spent.
        let latest_word = block_took
            .min(self.last_block().map(|rate| rounded_up(rate).max(floor)))
            .filter(|_| !self.blocks.is_old && Some(estimates[0]) <= self.estimate_at_block);
        let of_blocks = quotes.iter().filter(|quote| quote.last_block.is_some());
        let beyond_parents = median(of_blocks.map(|quote| quote.beyond_parents))
            .filter(|rate| *rate < FeeRate::MAX)
            .map(|rate| if rate > FeeRate::ZERO { rounded_up(rate) } else { rate });
        let fallen_to = self.fallen_to(all(0));
        let last_block = last_block.map(|rate| {
            let rate = rate.min(fallen_to.unwrap_or(rate));
            if rate > estimates[0] || self.was_wrong && fallen_to.is_none() && rate > FeeRate::ZERO {
                rounded_up(rate)
            } else {
                FeeRate::ZERO
            }
        });
        // The others vouch only for the last block, which is enough to keep a wild node out.
        let [lasting, twice_asked] = [RECENT_BLOCKS, 2].map(|blocks| {
            let cheapest = self.blocks.cheapest_of(blocks).map(rounded_up);
            last_block.min(cheapest).filter(|_| self.blocks.has_read(blocks)).unwrap_or(FeeRate::ZERO)
        });
        Market {
            estimates,
            has_estimate,
            last_block,
            fallen_from: fallen_to.and(block_took).unwrap_or(FeeRate::ZERO),
            is_unguided: !has_estimate && last_block.is_none() && !self.blocks.are_a_guide(),
            block_took,
            latest_word,
            beyond_parents,
            lasting,
            twice_asked,
            unvouched,
            floor,
            has_wild_floor,
            last_resort: if has_wild_floor && is_only_sender { node.floor } else { FeeRate::ZERO },
            siblings_fill_blocks: self.siblings_fill_blocks,
            ..*node
        }
    }

    /// Blocks that are full of our claims hide a fall in fees, so three nodes' estimates stand in for them. Estimates that
    /// never reached the last rate shown may lag a rise, and those that a recent block matches may lag a dip that is over.
    fn fallen_to(&self, estimates: impl Iterator<Item = u64>) -> Option<FeeRate> {
        let rate = FeeRate::from_sat_per_kwu(*sorted(estimates).get(MAJORITY - 1)?);
        let had_caught_up = self.highest_estimate >= self.last_block();
        let is_new_low = Some(rate) < self.blocks.cheapest_of(RECENT_BLOCKS);
        (self.blocks.is_old && had_caught_up && is_new_low).then_some(rate)
    }

    pub fn take_change(&mut self, agreed: Market) -> bool {
        self.highest_estimate = self.highest_estimate.max(Some(agreed.estimate(1)));
        // The others' estimates may be a moment older than the block, so our own must have been wrong too.
        let own = self.quote.estimates.map(|rates| rates[0]);
        self.was_wrong |= agreed.is_corrected() && own < self.quote.last_block;
        self.planned_for.replace(agreed) != Some(agreed)
    }

    /// False just after this replica has seen a rise: what it sent now would have to be replaced at once.
    pub fn is_settled(&mut self, now: Time, agreed: &Market, cannot_wait: bool) -> bool {
        let own = self.quote.estimates.map(|rates| rates[0]).max(self.quote.last_block);
        let is_ahead = own > Some(agreed.going_rate(1).to_sat_per_kwu());
        let settles_at = if cannot_wait { now } else { self.settles_at.unwrap_or(now + SETTLING) };
        self.settles_at = is_ahead.then_some(settles_at);
        self.settles_at.is_none_or(|at| now >= at)
    }
}
