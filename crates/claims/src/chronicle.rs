//! The story of each closing channel, for the replica's log. No decision rests on it, and it holds no secret.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint, Script, Transaction, Txid};
use channel::{ANCHOR_SAT, ChannelName, Direction};
use quorum::{Channel, Spender};

use crate::engine::Engine;
use crate::resolver::case::{Case, Fate};
use crate::tracker::follow::Spend;
use crate::tracker::identify::{Closure, Kind, Role};
use crate::tracker::index::params;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Milestone {
    /// Told again if a cooperative close turns into a forced one.
    Frozen {
        cause: &'static str,
        holder_number: Option<u64>,
        deadline: u32,
    },
    FundingSpent {
        by: Spender,
        txid: Txid,
        height: u32,
        /// The number of the commitment, if it is one.
        number: Option<u64>,
    },
    Confirmed(Confirmed),
    /// A reorg took this transaction out of the chain.
    Undone(Txid),
    /// The channel is pruned. The sums are of the transactions that were told, and not undone.
    Resolved {
        by: Option<Spender>,
        swept_sat: u64,
        /// `None` if any one fee is unknown.
        fees_sat: Option<u64>,
    },
}

/// A transaction of ours.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Confirmed {
    pub kind: &'static str,
    pub txid: Txid,
    pub height: u32,
    /// What it spends of the channel's outputs.
    pub claimed_sat: u64,
    /// What it pays to the sweep address.
    pub swept_sat: u64,
    /// `None` if it spends a fee coin that this replica never saw.
    pub fee_sat: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Chronicle {
    stories: BTreeMap<ChannelName, Story>,
    /// The spends of funding outputs that blocks have shown. They have the anchors.
    closes: BTreeMap<Txid, ChannelName>,
}

#[derive(Default)]
struct Story {
    /// Why this replica asked for a freeze.
    cause: Option<&'static str>,
    /// Whether the freeze that was told is for a cooperative close.
    told_cooperative: Option<bool>,
    told_spend: Option<(Txid, u32, Spender)>,
    told: BTreeMap<Txid, Confirmed>,
    closes: Vec<Txid>,
    /// They wait until their parent has been told.
    anchor_children: Vec<Spend>,
}

impl Chronicle {
    pub fn note_cause(&mut self, id: ChannelName, cause: &'static str) {
        self.stories.entry(id).or_default().cause = Some(cause);
    }

    pub fn note_close(&mut self, id: ChannelName, txid: Txid) {
        if self.closes.insert(txid, id).is_none() {
            self.stories.entry(id).or_default().closes.push(txid);
        }
    }
}

impl Engine {
    pub(crate) fn tell_of_record(&mut self, record: &Channel, is_from_disk: bool) {
        if record.pruned {
            return self.tell_outcome(record.id);
        }
        let (Some((state, _)), Some(seal)) = (record.frozen(), &record.seal) else { return };
        let story = self.chronicle.stories.entry(record.id).or_default();
        let is_cooperative = seal.intent.is_cooperative();
        if story.told_cooperative.is_some_and(|was_cooperative| is_cooperative || !was_cooperative) {
            return;
        }
        story.told_cooperative = Some(is_cooperative);
        let cause = match story.cause {
            _ if is_from_disk => return,
            _ if is_cooperative => "the node is closing it cooperatively",
            Some(cause) => cause,
            None if self.channels.cases.contains_key(&record.id) => "its funding output is spent",
            None => "the node, an operator or another replica ordered a forced close",
        };
        let (holder_number, deadline) = (state.holder_number(), seal.intent.height());
        self.effects.milestones.push((record.id, Milestone::Frozen { cause, holder_number, deadline }));
    }

    fn tell_outcome(&mut self, id: ChannelName) {
        let story = self.chronicle.stories.remove(&id).unwrap_or_default();
        for txid in &story.closes {
            self.chronicle.closes.remove(txid);
        }
        if self.channels.index.get(id).is_some() {
            let outcome = Milestone::Resolved {
                by: story.told_spend.map(|(.., by)| by),
                swept_sat: story.told.values().map(|told| told.swept_sat).sum(),
                fees_sat: story.told.values().map(|told| told.fee_sat).sum(),
            };
            self.effects.milestones.push((id, outcome));
        }
    }

    /// For a confirmed transaction that spends fee coins. Only a close with HTLCs has its anchor watched.
    pub(crate) fn note_anchor_child(&mut self, spend: &Spend) {
        for OutPoint { txid, vout } in spent_by(&spend.transaction) {
            let Some(&id) = self.chronicle.closes.get(&txid) else { continue };
            let parent = self.channels.cases.get(&id).map(|case| &case.spend.transaction);
            let output = parent.and_then(|parent| parent.output.get(vout as usize));
            if output.is_some_and(|output| output.value.to_sat() == ANCHOR_SAT) {
                self.chronicle.stories.entry(id).or_default().anchor_children.push(spend.clone());
                self.channels.stale.insert(id);
            }
        }
    }

    pub(crate) fn tell_of_reorg(&mut self, fork: u32) {
        for (id, story) in &mut self.chronicle.stories {
            story.anchor_children.retain(|child| child.height <= fork);
            let close = story.told_spend.take_if(|(_, height, _)| *height > fork).map(|(txid, ..)| txid);
            let claims = story.told.extract_if(.., |_, told| told.height > fork).map(|(txid, _)| txid);
            let undone = close.into_iter().chain(claims.filter(|txid| Some(*txid) != close));
            self.effects.milestones.extend(undone.map(|txid| (*id, Milestone::Undone(txid))));
        }
    }

    /// Tells whatever is new of a close, once it is known whose it is.
    pub(crate) fn tell_of_case(&mut self, record: &Channel) {
        let id = record.id;
        let Some(case) = self.channels.cases.get(&id) else { return };
        let (Some(by), Some(closure), Some(params)) = (case.announced, &case.closure, params(record)) else {
            return;
        };
        let story = self.chronicle.stories.entry(id).or_default();
        let Spend { txid, height, .. } = case.spend;
        if story.told_spend.replace((txid, height, by)) != story.told_spend {
            let number = match &closure.kind {
                Kind::Holder(state) => state.holder_number(),
                Kind::Counterparty { number, .. } | Kind::Forgotten { number } => Some(*number),
                Kind::Cooperative { .. } | Kind::Foreign | Kind::Unknown => None,
            };
            self.effects.milestones.push((id, Milestone::FundingSpent { by, txid, height, number }));
        }

        let sweep_script = &*self.sweep_script;
        let funding = (channel::tx::funding_outpoint(params), Amount::from_sat(params.funding.value_sat));
        let value_of =
            |outpoint| if outpoint == funding.0 { Some(funding.1) } else { value_in(case, outpoint) };
        let account = |kind, spend: &Spend, payout: &Script| {
            let inputs = || spent_by(&spend.transaction);
            let taken: Option<Amount> =
                inputs().map(|outpoint| value_of(outpoint).or(self.wallet.value_of(outpoint))).sum();
            // The wallet's change from an earlier claim is an output of that claim too.
            let is_of_channel = |outpoint: &OutPoint| {
                *outpoint == funding.0 || outpoint.txid == txid || case.fates.contains_key(outpoint)
            };
            let paid = spend.transaction.output.iter().map(|output| output.value).sum();
            Confirmed {
                kind,
                txid: spend.txid,
                height: spend.height,
                claimed_sat: inputs().filter(is_of_channel).filter_map(value_of).map(Amount::to_sat).sum(),
                swept_sat: paid_to(&spend.transaction, payout),
                fee_sat: taken.and_then(|taken| taken.checked_sub(paid)).map(Amount::to_sat),
            }
        };
        let close = match &closure.kind {
            Kind::Holder(_) => Some(("commitment", &case.spend, sweep_script)),
            Kind::Cooperative { paid } => Some(("cooperative_close", &case.spend, &**paid)),
            Kind::Counterparty { .. } | Kind::Forgotten { .. } | Kind::Foreign | Kind::Unknown => None,
        };
        let children = std::mem::take(&mut story.anchor_children);
        let children = children.iter().map(|child| ("anchor", child, sweep_script));
        let mut claims: BTreeMap<_, _> =
            spends(case).map(|spend| ((spend.height, spend.txid), spend)).collect();
        claims.retain(|(_, txid), _| !story.told.contains_key(txid));
        let claims = claims.into_values().filter_map(|spend| {
            Some((kind_of_claim(case, closure, by, spend, sweep_script)?, spend, sweep_script))
        });
        for (kind, spend, payout) in close.into_iter().chain(children).chain(claims) {
            story.told.entry(spend.txid).or_insert_with(|| {
                let confirmed = account(kind, spend, payout);
                self.effects.milestones.push((id, Milestone::Confirmed(confirmed.clone())));
                confirmed
            });
        }
    }
}

/// `None` for a transaction of the counterparty's.
fn kind_of_claim(
    case: &Case,
    closure: &Closure,
    by: Spender,
    spend: &Spend,
    sweep_script: &Script,
) -> Option<&'static str> {
    let is_second_stage = by == Spender::Holder && paid_to(&spend.transaction, &closure.delayed_script) > 0;
    if !is_second_stage && paid_to(&spend.transaction, sweep_script) == 0 {
        return None;
    }
    let role = |outpoint: OutPoint| {
        let place = closure.outputs.binary_search_by_key(&outpoint.vout, |output| output.vout).ok();
        place.filter(|_| outpoint.txid == case.spend.txid).map(|place| closure.outputs[place].role)
    };
    let claimed = spent_by(&spend.transaction).filter(|outpoint| case.fates.contains_key(outpoint));
    let mut roles = claimed.map(role).filter(|role| !matches!(role, Some(Role::ToRemote)));
    Some(match roles.next() {
        Some(_) if by == Spender::Revoked => "penalty",
        Some(Some(Role::Htlc(htlc))) if htlc.direction == Direction::Received => "htlc_success",
        Some(Some(Role::Htlc(_))) => "htlc_timeout",
        _ => "sweep",
    })
}

fn spends(case: &Case) -> impl Iterator<Item = &Spend> {
    case.fates.values().filter_map(|fate| match fate {
        Fate::Spent(spend) => Some(spend),
        Fate::Unknown | Fate::Unspent => None,
    })
}

/// Of an output of the close, or of an HTLC transaction on it.
fn value_in(case: &Case, outpoint: OutPoint) -> Option<Amount> {
    let parent = [&case.spend].into_iter().chain(spends(case)).find(|spend| spend.txid == outpoint.txid)?;
    Some(parent.transaction.output.get(outpoint.vout as usize)?.value)
}

fn spent_by(transaction: &Transaction) -> impl Iterator<Item = OutPoint> {
    transaction.input.iter().map(|input| input.previous_output)
}

pub(crate) fn paid_to(transaction: &Transaction, script: &Script) -> u64 {
    let outputs = transaction.output.iter().filter(|output| *output.script_pubkey == *script);
    outputs.map(|output| output.value.to_sat()).sum()
}
