//! The transactions that HTLCs need when they have one block to spare, or none.
//!
//! Their claims appear one by one, as freezes end and closes are read. So this goes by the obligations, or the first to
//! appear would take what the others need.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use bitcoin::{Amount, FeeRate, Weight};
use channel::{ChannelName, commitment_weight};
use policy::Prices;
use signer::onchain::FeeCoin;

use crate::broadcaster::draws::Need;
use crate::broadcaster::pending::Entry;
use crate::broadcaster::plan::Planner;
use crate::plan::exposure::RESERVED_PERCENT;
use crate::plan::holdings::{Holder, Kind};
use crate::plan::ledger::Ledger;
use crate::plan::market::scaled;
use crate::plan::obligations::Close;
use crate::plan::rehearsal::{INSURED, Runner};
use crate::resolver::wallet::{MIN_CHANGE, worth};
use crate::tracker::deadlines::{PREIMAGE_MARGIN, RECEIVED_LEAD};

/// A transaction that an HTLC needs soon.
#[derive(Clone)]
pub(super) struct Due {
    pub channel: ChannelName,
    /// Among the ranked entries. `None` while it has no claim.
    pub place: Option<usize>,
    /// With what has to follow it.
    pub granted: Amount,
    pub runner: Runner,
    /// The same without the HTLCs of its batches that can wait, if it is in its last chance and has such.
    pub cut: Option<Runner>,
}

impl Due {
    /// For one that has no claim yet, and a block to spare.
    pub fn as_holder(&self, rate: FeeRate) -> Option<Holder> {
        let Self { granted, runner, .. } = self;
        let fee = |percent: u64| worth(runner.fee(scaled(rate, percent * 10), 1), rate).max(MIN_CHANGE);
        (self.place.is_none() && runner.spare == 1).then(|| Holder {
            reserved: *granted,
            held: Amount::ZERO,
            wanted: fee(RESERVED_PERCENT),
            least: fee(100),
            cap: runner.value().max(*granted),
            is_pinnable: true,
            may_borrow: false,
            awaits_cheap_block: false,
            replaceable_fee: Amount::ZERO,
            can_stand_back: false,
            kind: Kind::Pressed,
        })
    }
}

/// The dearest go first, and the nodes take turns.
pub(super) fn in_order(mut dues: Vec<Due>) -> Vec<Due> {
    let order = |due: &Due| (due.runner.spare.min(2), due.granted == Amount::ZERO);
    dues.sort_by_cached_key(|due| (order(due), Reverse(due.runner.value()), due.channel));
    let mut turns = BTreeMap::<_, usize>::new();
    let mut turn = |due: &Due| *turns.entry(due.channel.node).and_modify(|turn| *turn += 1).or_default();
    let mut dues = Vec::from_iter(dues.into_iter().map(|due| ((order(&due), turn(&due)), due)));
    dues.sort_by_key(|(turn, _)| *turn);
    dues.into_iter().map(|(_, due)| due).collect()
}

impl Planner<'_> {
    /// An HTLC that is not at risk only adds its weight.
    fn stake(&self, value: Amount, due: u32) -> Amount {
        if due <= self.height + RECEIVED_LEAD { value } else { Amount::ZERO }
    }

    /// The stakes of the HTLCs with these last blocks, the dearest first.
    fn stakes(&self, htlcs: &[(Amount, u32)], last_blocks: impl RangeBounds<u32>) -> Vec<Amount> {
        let htlcs = htlcs.iter().filter(|(_, last)| last_blocks.contains(last));
        let mut stakes = Vec::from_iter(htlcs.map(|(stake, _)| *stake));
        stakes.sort_by_key(|stake| Reverse(*stake));
        stakes
    }

    /// The same for those that expire after this height, and are at risk.
    fn stakes_after(&self, htlcs: &[(Amount, u32)], height: u32) -> impl Iterator<Item = Amount> {
        self.stakes(htlcs, height + 1..).into_iter().filter(|stake| *stake > Amount::ZERO)
    }

    /// A close with each batch of our HTLCs of which one has its last block by this height, and the same with only those.
    fn with_batches(&self, close: Runner, id: ChannelName, last_expiry: u32) -> (Runner, Option<Runner>) {
        let htlcs =
            self.exposure.of(id).into_iter().flat_map(|own| own.worthwhile(self.exposure.rates().least));
        let htlcs = Vec::from_iter(htlcs.filter(|htlc| htlc.is_ours()));
        let batches = htlcs.chunk_by(|one, next| one.batch() == next.batch());
        let (mut whole, mut cut) = (close.clone(), close);
        for batch in batches.filter(|batch| batch.iter().any(|htlc| htlc.last_block <= last_expiry)) {
            let htlcs = Vec::from_iter(batch.iter().map(|htlc| {
                (
                    self.stake(Amount::from_sat(htlc.sat), htlc.expiry.saturating_sub(PREIMAGE_MARGIN)),
                    htlc.last_block,
                )
            }));
            whole.later.push(self.stakes(&htlcs, ..));
            cut.later.push(self.stakes(&htlcs, ..=last_expiry));
            cut.afterwards.extend(self.stakes_after(&htlcs, last_expiry));
        }
        let can_be_cut = cut.spare == 0 && cut.later != whole.later;
        (whole, can_be_cut.then_some(cut))
    }

    /// A claim with its own HTLCs, and the same with only those that are in their last chance.
    fn with_htlcs(&self, claim: Runner, entry: &Entry) -> (Runner, Option<Runner>) {
        let htlcs = entry
            .claim
            .stake
            .contested
            .iter()
            .map(|htlc| (self.stake(htlc.value, htlc.due), htlc.last_block));
        let htlcs = Vec::from_iter(htlcs);
        let whole = Runner { saves: self.stakes(&htlcs, ..).into_iter().sum(), ..claim };
        let second = self.height + 2;
        let (last, next) = (self.stakes(&htlcs, ..second), self.stakes(&htlcs, second..=second));
        let case = entry.claim.key.channel.and_then(|id| self.cases.get(&id));
        let is_divisible = entry.claim.is_by_preimage()
            && entry.coins.is_empty()
            && case.is_some_and(|case| case.spends.may_divide(&entry.claim.outpoints, self.height));
        let cut = (whole.spare == 0 && is_divisible && last.len() < htlcs.len()).then(|| Runner {
            top_rate: whole.top_rate,
            later: Vec::from_iter((!next.is_empty()).then_some(next)),
            afterwards: self.stakes_after(&htlcs, second).collect(),
            ..whole.follower(&last)
        });
        (whole, cut)
    }

    /// What the obligations call for that is not among the `ranked`.
    fn expected(&self, ranked: &[&mut Entry], ledger: &Ledger) -> Vec<Due> {
        let (to_beat, mut dues) = (self.market.planning_rate(), Vec::new());
        let channels = self.exposure.nearly_expired(self.height);
        let pending = ranked.iter().filter(|entry| entry.claim.is_commitment() || entry.claim.is_for_htlcs());
        let pending = pending.take_while(|_| !channels.is_empty());
        let pending =
            BTreeSet::from_iter(pending.map(|entry| (entry.claim.key.channel, entry.claim.is_commitment())));
        for (id, expiry) in channels {
            let Some(channel) = self.exposure.of(id) else { continue };
            let is_close = channel.close != Close::Confirmed;
            let spare =
                (expiry - self.height).checked_sub(1 + u32::from(is_close)).filter(|spare| *spare < 2);
            let (Some(spare), false) = (spare, pending.contains(&(Some(id), is_close))) else { continue };
            if dues.last().is_some_and(|last: &Due| last.channel == id) {
                continue;
            }
            let (outputs, own_fee_sat) = match channel.close {
                Close::Unconfirmed { outputs, own_fee_sat, .. } => (outputs, own_fee_sat),
                Close::Confirmed => (0, 0),
            };
            let close = Runner {
                weight: commitment_weight(outputs) + Weight::from_wu(Prices::CHILD_WU)
                    - FeeCoin::INPUT_WEIGHT,
                parent_fee: Amount::from_sat(own_fee_sat),
                to_beat,
                top_rate: scaled(to_beat, INSURED),
                limit: Amount::MAX_MONEY,
                held: Vec::new(),
                paid: Amount::ZERO,
                saves: Amount::ZERO,
                later: Vec::new(),
                afterwards: Vec::new(),
                spare,
            };
            let (close, cut) = self.with_batches(close, id, expiry);
            let runners = match is_close {
                _ if close.later.is_empty() => continue,
                true => vec![(close, cut)],
                false => {
                    // The first stands for all that are left until afterwards.
                    let mut afterwards = cut.as_ref().map(|cut| cut.afterwards.clone()).unwrap_or_default();
                    let claim = |(place, htlcs): (usize, &Vec<Amount>)| {
                        let afterwards = std::mem::take(&mut afterwards);
                        let cut = cut
                            .as_ref()
                            .map(|cut| Runner { afterwards, ..close.follower(&cut.later[place]) });
                        (Runner { spare, ..close.follower(htlcs) }, cut)
                    };
                    close.later.iter().enumerate().map(claim).collect()
                }
            };
            let granted_sat = ledger.reservations.get(&id).map_or(0, |own| own.close_sat + own.claims_sat);
            let granted = Amount::from_sat(granted_sat) / runners.len() as u64;
            let due = |(runner, cut)| Due { channel: id, place: None, granted, runner, cut };
            dues.extend(runners.into_iter().map(due));
        }
        dues
    }

    /// In the order in which they are served. Claims that exist count only beside one that is in its last chance.
    pub(super) fn dues(&self, ranked: &[&mut Entry], ledger: &Ledger) -> Vec<Due> {
        let expected = if ranked.is_empty() { Vec::new() } else { self.expected(ranked, ledger) };
        let is_any_last = expected.iter().any(|due| due.runner.spare == 0)
            || ranked.iter().any(|entry| entry.is_last_chance(self.height));
        let due = |(place, entry): (usize, &&mut Entry)| {
            let spare =
                entry.blocks_to_spare(self.height).filter_map(|spare| u32::try_from(spare).ok()).min()?;
            let bid =
                entry.bid.filter(|_| entry.claim.takes_coins() && (spare == 0 || entry.coins.is_empty()))?;
            let (claim, channel) = (&entry.claim, entry.claim.key.channel?);
            if entry.need(self.height) != Need::AtRisk || !self.is_live(entry) {
                return None;
            }
            entry.fee_from_coins(bid)?;
            let with_margin = scaled(bid.to_beat, INSURED).min(bid.ceiling.rate());
            let runner = Runner {
                weight: claim.weight_with(0),
                parent_fee: claim.parent.fee,
                to_beat: bid.to_beat,
                top_rate: if spare == 0 { bid.rate.max(with_margin) } else { bid.rate },
                limit: bid.limit,
                held: entry.coins.clone(),
                paid: if entry.coins.is_empty() { Amount::ZERO } else { entry.paid.unwrap_or(entry.offered) },
                saves: Amount::ZERO,
                later: Vec::new(),
                afterwards: Vec::new(),
                spare,
            };
            let close = claim
                .is_commitment()
                .then(|| self.with_batches(runner.clone(), channel, self.height + 3 + spare));
            let (runner, cut) = close
                .filter(|(close, _)| !close.later.is_empty())
                .unwrap_or_else(|| self.with_htlcs(runner, entry));
            let granted = entry.grant.most + entry.grant.for_later;
            Some(Due { channel, place: Some(place), granted, runner, cut })
        };
        let mut dues = Vec::from_iter(ranked.iter().take_while(|_| is_any_last).enumerate().filter_map(due));
        dues.extend(expected);
        // One that can wait and has no reservation gets only what all others leave.
        let unreserved = dues.iter_mut().filter(|due| due.granted == Amount::ZERO && due.runner.spare == 1);
        unreserved.for_each(|due| due.runner.spare += 1);
        in_order(dues)
    }
}
