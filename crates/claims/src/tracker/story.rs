//! Reading a channel's story from the chain. A transaction is ours if its witness says so, whatever address it pays, so
//! every replica reads the same story whenever it started.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Script, TxOut};
use channel::{ChannelName, ChannelParams, Direction};
use quorum::{Channel, CloseStatus, Confirmed, ConfirmedClose, Spender, Story, TransactionKind};

use crate::Command;
use crate::engine::Engine;
use crate::resolver::case::{Case, Fate};
use crate::resolver::wallet::Wallet;
use crate::tracker::follow::Spend;
use crate::tracker::identify::{Closure, Kind, Role};

impl Engine {
    pub(crate) fn read_story(&mut self, record: &Channel, params: &ChannelParams) {
        let Some(case) = self.channels.cases.get_mut(&record.id) else { return };
        let story = read(record, case, params, &self.wallet, &self.fee_script);
        self.forecast.charges.replace(record.id.node, case.story.as_deref(), story.as_ref());
        case.story = story.map(Arc::new);
        let awaits_fee = self.outlays.price_story(record.id, case, self.tracker.height());
        // Nothing is added to a tombstone's story.
        case.resolved &= !awaits_fee && !case.fates.values().any(|fate| matches!(fate, Fate::Unknown));
    }

    pub(super) fn report_close(&mut self, id: ChannelName, as_of: u32) {
        let status = match self.channels.cases.get(&id) {
            None if self.is_read(id) => CloseStatus::Unconfirmed { as_of },
            Some(Case { story: Some(story), is_partial: false, closure: Some(closure), .. })
                if !matches!(closure.kind, Kind::Foreign) =>
            {
                CloseStatus::Confirmed { as_of, close: story.clone() }
            }
            _ => CloseStatus::Unknown,
        };
        self.command(Command::SetClose(id, status));
    }
}

/// `None` until it is known whose the close is.
fn read(
    record: &Channel,
    case: &Case,
    params: &ChannelParams,
    wallet: &Wallet,
    fee_script: &Script,
) -> Option<Story> {
    let (by, closure, close) = (case.announced?, case.closure.as_ref()?, &case.spend);
    let (own_close, number) = match &closure.kind {
        Kind::Holder(state) => (Some(TransactionKind::Commitment), state.holder_number()),
        Kind::Cooperative { .. } => (Some(TransactionKind::CooperativeClose), None),
        Kind::Counterparty { number, .. } | Kind::Forgotten { number } => (None, Some(*number)),
        Kind::Foreign | Kind::Unknown => (None, None),
    };
    let (funding, anchor) = (channel::tx::funding_outpoint(params), case.our_anchor(params));
    let mut ours = BTreeMap::from_iter(own_close.map(|kind| (close.txid, (kind, close))));
    let mut parents = BTreeMap::from([(close.txid, close)]);
    for (&outpoint, fate) in &case.fates {
        let Fate::Spent(spend) = fate else { continue };
        parents.insert(spend.txid, spend);
        if case.our_spend(outpoint, by == Spender::Revoked).is_some() {
            let kind = match role(close, closure, outpoint) {
                _ if Some(outpoint) == anchor => TransactionKind::Anchor,
                Some(Role::ToRemote) => TransactionKind::Sweep,
                _ if by == Spender::Revoked => TransactionKind::Penalty,
                Some(Role::Htlc(htlc)) if htlc.direction == Direction::Received => {
                    TransactionKind::HtlcSuccess
                }
                Some(Role::Htlc(_)) => TransactionKind::HtlcTimeout,
                _ => TransactionKind::Sweep,
            };
            // Our balance may ride along with any other claim.
            let (known, _) = ours.entry(spend.txid).or_insert((kind, spend));
            *known = kind.min(*known);
        }
    }

    let claimed = |outpoint: OutPoint| {
        if outpoint == funding {
            return Some(Amount::from_sat(params.funding.value_sat));
        }
        // The wallet's change from an earlier claim is an output of that claim too.
        let parent = parents.get(&outpoint.txid).filter(|_| case.fates.contains_key(&outpoint))?;
        Some(parent.transaction.output.get(outpoint.vout as usize)?.value)
    };
    let account = |(kind, spend): (TransactionKind, &Spend)| {
        let inputs = || spend.transaction.input.iter().map(|input| input.previous_output);
        let outputs = || spend.transaction.output.iter();
        let has_change = inputs().any(|outpoint| claimed(outpoint).is_none());
        let is_payout = |(vout, TxOut { script_pubkey: script, .. }): &(usize, &TxOut)| match &closure.kind {
            Kind::Cooperative { paid, .. } => script == paid && !is_other_ends(record, close, *vout),
            _ if matches!(kind, TransactionKind::Commitment | TransactionKind::Anchor) => false,
            _ => *script != closure.delayed_script && !(has_change && **script == *fee_script),
        };
        let taken: Option<Amount> = inputs().map(|at| claimed(at).or_else(|| wallet.value_of(at))).sum();
        let fee = taken.and_then(|taken| taken.checked_sub(outputs().map(|output| output.value).sum()));
        Confirmed {
            kind,
            txid: spend.txid.to_byte_array(),
            height: spend.height,
            claimed_sat: inputs().filter_map(claimed).map(Amount::to_sat).sum(),
            swept_sat: outputs().enumerate().filter(is_payout).map(|(_, output)| output.value.to_sat()).sum(),
            fee_sat: fee.or_else(|| *case.fees_asked.get(&spend.txid)?).map(Amount::to_sat),
        }
    };
    let mut transactions: Box<[_]> = ours.into_values().map(account).collect();
    transactions.sort_unstable();
    let may_have_child = anchor.is_some_and(|at| matches!(case.fates.get(&at), None | Some(Fate::Unknown)));
    let close = ConfirmedClose {
        swept_sat: transactions.iter().map(|one| one.swept_sat).sum(),
        fees_sat: if may_have_child { None } else { transactions.iter().map(|one| one.fee_sat).sum() },
        by,
        number,
        txid: close.txid.to_byte_array(),
        height: close.height,
        funding: params.funding,
    };
    Some(Story { close, transactions, holder_is_funder: Some(params.holder_is_funder) })
}

/// If both ends are the operator's, a cooperative close pays one address twice. The funder usually bears the fee, so the
/// output that is nearer to the other side's balance is that side's. One that is absent counts as zero.
fn is_other_ends(record: &Channel, close: &Spend, vout: usize) -> bool {
    let state =
        record.current().and_then(|state| Some((state.params.holder_is_funder, state.holder.as_ref()?)));
    let Some((is_funder, ours)) = state else { return false };
    let [first, second] = match close.transaction.output.as_slice() {
        [lone] => [lone.value, Amount::ZERO],
        [first, second] if first.script_pubkey == second.script_pubkey => [first.value, second.value],
        _ => return false,
    };
    let fundees_sat =
        if is_funder { ours.commitment.to_counterparty_sat } else { ours.commitment.to_holder_sat };
    let gap = |paid: Amount| paid.to_sat().abs_diff(fundees_sat);
    let is_fundees = vout == usize::from(gap(second) < gap(first));
    is_fundees == is_funder
}

fn role(close: &Spend, closure: &Closure, outpoint: OutPoint) -> Option<Role> {
    let place = closure.outputs.binary_search_by_key(&outpoint.vout, |output| output.vout).ok()?;
    (outpoint.txid == close.txid).then_some(closure.outputs[place].role)
}
