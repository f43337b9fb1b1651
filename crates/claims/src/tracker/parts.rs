//! Telling our own part of a block from the market's.

use bitcoin::{Amount, Block, FeeRate, OutPoint, Transaction, TxIn};
use channel::tx::funding_script;
use quorum::Spender;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::engine::Engine;
use crate::plan::block_rates::{FULL_OF_OURS, Part, weight_of};
use crate::plan::market::scaled;
use crate::resolver::budget::less;
use crate::tracker::channels::Channels;
use crate::tracker::index::params;
use crate::tracker::siblings::script_by_witness;

/// Two balances, two anchors and ten HTLCs. With more, a few channels let a peer fill blocks at a rate of its choice.
const PLAIN_CLOSE_OUTPUTS: usize = 14;

/// The rate that each of our claims offered miners, by its first output.
#[derive(Default)]
pub(crate) struct Offers(pub FxHashMap<OutPoint, FeeRate>);

impl Offers {
    fn of(&self, transaction: &Transaction) -> Option<FeeRate> {
        self.0.get(&transaction.input.first()?.previous_output).copied()
    }

    pub fn least_in(&self, block: &Block, parts: &[Part]) -> Option<FeeRate> {
        block
            .txdata
            .iter()
            .zip(parts)
            .filter(|(_, part)| part.is_bid)
            .filter_map(|(one, _)| self.of(one))
            .min()
    }
}

impl Engine {
    /// `ours` flags the transactions whose fee we chose. `of_siblings` may be empty.
    pub(super) fn parts_of(
        &mut self,
        block: &Block,
        ours: &[bool],
        of_siblings: &[bool],
        offers: &Offers,
    ) -> Vec<Part> {
        let own = block.txdata.iter().zip(ours).filter(|(_, is_ours)| **is_ours);
        let parents: FxHashSet<_> =
            own.flat_map(|(one, _)| &one.input).map(|input| input.previous_output.txid).collect();
        let part = |(one, is_ours): (&Transaction, &bool)| {
            let Some(rate) = self.close_rate(one) else { return Part { is_bid: *is_ours, close_rate: None } };
            let is_paid_for = parents.contains(&one.compute_txid());
            // A bulky close is ours only if we paid for it. That takes a coin, which a scan may have yet to show.
            let is_plain = one.output.len() <= PLAIN_CLOSE_OUTPUTS || !self.wallet.is_ready();
            // Its signatures may be shorter than we allowed for.
            let is_offered = offers.of(one) >= Some(scaled(rate, 950));
            Part { is_bid: is_paid_for || is_plain && is_offered, close_rate: Some(rate) }
        };
        let mut parts = Vec::from_iter(block.txdata.iter().zip(ours).map(part));
        // Our own sweeps look like theirs, where they pay the same address.
        let flags = parts.iter_mut().zip(of_siblings);
        let theirs = flags.map(|(part, is_theirs)| *is_theirs && !std::mem::replace(&mut part.is_bid, true));
        self.gauge.siblings_fill_blocks = weight_of(block, &Vec::from_iter(theirs)) >= FULL_OF_OURS;
        parts
    }

    /// A peer can name any output as its funding, so only a close that we have signed counts.
    fn close_rate(&self, transaction: &Transaction) -> Option<FeeRate> {
        let ([input], index) = (&transaction.input[..], &self.channels.index) else { return None };
        let mut channels = index.funded_by(input.previous_output).filter_map(|id| params(index.get(id)?));
        let params =
            channels.find(|params| input.witness.last() == Some(funding_script(params).as_bytes()))?;
        let paid_out = transaction.output.iter().map(|output| output.value).sum();
        Some(less(Amount::from_sat(params.funding.value_sat), paid_out) / transaction.weight())
    }

    /// The peer can spend the outputs of closes too, in a transaction of any size. Ours may pay an earlier sweep address.
    pub(super) fn is_our_spend(&self, transaction: &Transaction) -> bool {
        let inputs = &transaction.input;
        let shows_fee_key = |input: &TxIn| script_by_witness(input).as_ref() == Some(&self.fee_script);
        let Channels { watched, cases, index, .. } = &self.channels;
        let is_our_claim = |input: &TxIn| {
            let ids = watched.channels(input.previous_output);
            ids.filter_map(|id| cases.get(&id).zip(index.get(id))).any(|(case, record)| {
                case.our_spend(input.previous_output, case.spender(record) == Some(Spender::Revoked))
                    .is_some()
            })
        };
        inputs.iter().all(is_our_claim) || !self.wallet.is_ready() && inputs.iter().any(shows_fee_key)
    }
}
