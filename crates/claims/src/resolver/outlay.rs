//! What a channel's confirmed transactions have taken from its budget. It all comes from the chain, so a replica that
//! has just started knows as much as the others.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::opcodes::all::OP_DUP;
use bitcoin::{Amount, OutPoint, Script, Txid};
use channel::{ChannelName, ChannelParams};
use quorum::{Channel, Spender, Time};

use crate::broadcaster::survey::needs_our_key_alone;
use crate::engine::Engine;
use crate::node::Node;
use crate::resolver::budget::FeesPaid;
use crate::resolver::case::{Case, Fate};
use crate::resolver::wallet::Wallet;
use crate::task::Work;
use crate::tracker::follow::Spend;
use crate::tracker::identify::{Kind, Role};

/// The node reads a whole block for each.
const FEES_PER_TASK: usize = 16;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// A transaction of ours that spent fee coins which this replica never saw.
pub(crate) struct Unpriced {
    channel: ChannelName,
    txid: Txid,
    height: u32,
}

#[derive(Default)]
pub(crate) struct Outlays {
    to_ask: VecDeque<Unpriced>,
    /// No bid waits for these.
    for_stories: VecDeque<Unpriced>,
    is_asking: bool,
    paused_until: Time,
}

/// A failure ends the task, and leaves the rest unanswered.
pub(crate) fn read_fees(node: &dyn Node, asked: &[Unpriced]) -> Vec<Option<Amount>> {
    asked.iter().map_while(|one| node.mined_fee(one.txid, one.height).ok()).collect()
}

impl Outlays {
    /// Has the node asked for any fee that the wallet cannot work out.
    pub fn fees_paid(
        &mut self,
        record: &Channel,
        case: &mut Case,
        params: &ChannelParams,
        wallet: &Wallet,
    ) -> FeesPaid {
        let (channel, mut paid) = (record.id, FeesPaid::default());
        let is_cheat = case.spender(record) == Some(Spender::Revoked);
        let Some(closure) = case.closure.as_ref().filter(|_| !is_cheat) else { return paid };
        let htlcs = closure.outputs.iter().filter(|output| matches!(output.role, Role::Htlc(_)));
        let htlcs = htlcs.map(|output| (OutPoint::new(case.spend.txid, output.vout), output.value));
        if htlcs.clone().all(|(outpoint, _)| matches!(case.fates.get(&outpoint), Some(Fate::Spent(_)))) {
            return paid;
        }

        let mut unpriced = Vec::new();
        let mut fee_of = |spend: &Spend| {
            let fee = case.fee_of(spend, wallet);
            if fee.is_none() && !case.fees_asked.contains_key(&spend.txid) {
                unpriced.push(Unpriced { channel, txid: spend.txid, height: spend.height });
            }
            fee
        };
        if let Some(anchor) = case.our_anchor(params) {
            let child = case.our_spend(anchor, is_cheat);
            paid.by_anchor = match case.fates.get(&anchor) {
                None | Some(Fate::Unknown) => Amount::MAX_MONEY,
                Some(_) => child.map_or(Some(Amount::ZERO), &mut fee_of).unwrap_or(Amount::MAX_MONEY),
            };
        }
        let mut claims = BTreeMap::new();
        for (spend, value) in htlcs.filter_map(|(at, value)| Some((case.our_spend(at, is_cheat)?, value))) {
            claims.entry(spend.txid).or_insert((spend, Amount::ZERO)).1 += value;
        }
        for (spend, won) in claims.into_values() {
            match fee_of(spend) {
                Some(fee) => (paid.by_htlc_claims, paid.won) = (paid.by_htlc_claims + fee, paid.won + won),
                None => paid.lacks_a_claim = true,
            }
        }

        case.fees_asked.extend(unpriced.iter().map(|one| (one.txid, None)));
        self.to_ask.extend(unpriced);
        paid
    }

    /// Has the node asked, once a block, for each fee that a story lacks. Returns whether an answer is awaited.
    pub fn price_story(&mut self, channel: ChannelName, case: &mut Case, tip: u32) -> bool {
        let mut is_awaited = false;
        for confirmed in case.story.iter().flat_map(|story| &story.transactions) {
            let txid = Txid::from_byte_array(confirmed.txid);
            if let Some(fee) = confirmed.fee_sat {
                // The wallet forgets a coin whose spend is buried.
                case.fees_asked.insert(txid, Some(Amount::from_sat(fee)));
                continue;
            }
            if !case.fees_asked.contains_key(&txid) && case.priced_at.insert(txid, tip) != Some(tip) {
                case.fees_asked.insert(txid, None);
                self.for_stories.push_back(Unpriced { channel, txid, height: confirmed.height });
            }
            is_awaited |= case.fees_asked.contains_key(&txid);
        }
        is_awaited
    }
}

impl Case {
    /// The transaction that has spent a watched output, if the witness shows it to be ours.
    pub fn our_spend(&self, outpoint: OutPoint, is_cheat: bool) -> Option<&Spend> {
        let Fate::Spent(spend) = self.fates.get(&outpoint)? else { return None };
        let witness =
            &spend.transaction.input.iter().find(|input| input.previous_output == outpoint)?.witness;
        let is_htlc = witness.witness_script().and_then(Script::first_opcode) == Some(OP_DUP);
        let closure = self.closure.as_ref()?;
        let is_ours = match closure.kind {
            // The peer sweeps its balance with the same witness as we do ours.
            _ if outpoint.txid == self.spend.txid
                && closure.unexplained.binary_search(&outpoint.vout).is_ok() =>
            {
                false
            }
            Kind::Holder(_) | Kind::Forgotten { .. } if is_htlc => witness.len() == 5,
            // After 16 blocks anyone can spend an anchor, with no signature.
            _ => needs_our_key_alone(witness, is_cheat) && !witness[0].is_empty(),
        };
        is_ours.then_some(spend)
    }

    fn fee_of(&self, spend: &Spend, wallet: &Wallet) -> Option<Amount> {
        let value_of = |outpoint: OutPoint| {
            let of_close = self.spend.transaction.output.get(outpoint.vout as usize);
            let of_close = of_close.filter(|_| outpoint.txid == self.spend.txid).map(|output| output.value);
            of_close.or_else(|| wallet.value_of(outpoint))
        };
        let taken: Option<Amount> =
            spend.transaction.input.iter().map(|input| value_of(input.previous_output)).sum();
        let left = spend.transaction.output.iter().map(|output| output.value).sum();
        taken.and_then(|taken| taken.checked_sub(left)).or_else(|| *self.fees_asked.get(&spend.txid)?)
    }
}

impl Engine {
    pub(crate) fn start_reading_fees(&mut self) {
        let Outlays { to_ask, for_stories, is_asking, paused_until } = &mut self.outlays;
        let to_ask = if to_ask.is_empty() { for_stories } else { to_ask };
        if !*is_asking && !to_ask.is_empty() && self.now >= *paused_until {
            *is_asking = true;
            let asked = to_ask.drain(..to_ask.len().min(FEES_PER_TASK)).collect();
            self.start(Work::ReadFees(asked));
        }
    }

    pub(crate) fn fees_read(&mut self, asked: Vec<Unpriced>, fees: Vec<Option<Amount>>) {
        self.outlays.is_asking = false;
        if fees.iter().flatten().count() < asked.len() {
            self.outlays.paused_until = self.now + PAUSE_AFTER_FAILURE;
        }
        let mut fees = fees.into_iter();
        for Unpriced { channel, txid, .. } in asked {
            let fee = fees.next().flatten().map(|fee| fee.min(Amount::MAX_MONEY));
            let Some(case) = self.channels.cases.get_mut(&channel) else { continue };
            // If it is still needed, the case asks again, with the height that it has by now.
            match fee {
                Some(_) => case.fees_asked.insert(txid, fee),
                None => case.fees_asked.remove(&txid),
            };
            self.channels.stale.insert(channel);
        }
    }
}
