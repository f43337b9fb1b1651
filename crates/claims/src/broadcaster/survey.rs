//! Reading a claim's standing from the mempool, which is how replicas learn what the others have sent.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint, Transaction, Txid, Weight};
use bitcoind::{Error, Spender};
use channel::{ChannelState, Side, tx};
use signer::Signer;

use crate::node::Node;
use crate::resolver::claim::{Claim, Recipe};
use crate::tracker::identify::holder_commitment;

#[derive(Clone, Debug, Default)]
pub(crate) struct Standing {
    /// If the mempool holds all of the claim: what it pays, not counting a parent.
    pub paid: Option<Amount>,
    /// The fees of everything that a new transaction would replace.
    pub conflicts: Amount,
    /// The highest rate among those.
    pub top_rate: Option<FeeRate>,
    /// The claim's outputs that our transactions are spending in the mempool.
    pub covered: Vec<OutPoint>,
    /// The further inputs of our transactions in the mempool. The fee coins among them stay with the claim.
    pub coins: Vec<OutPoint>,
    /// The claim's outputs that someone else is spending in the mempool.
    pub contested: Vec<OutPoint>,
    /// The claim's outputs that a block has spent.
    pub spent: Vec<OutPoint>,
}

/// A standing, and the transactions whose fees it still lacks: each with whether it is ours.
type Partial = (Standing, BTreeMap<Txid, bool>);

pub(crate) fn survey(
    node: &dyn Node,
    signer: &Signer,
    claims: &[Arc<Claim>],
) -> Result<Vec<Standing>, Error> {
    let outpoints: Vec<_> = claims.iter().flat_map(|claim| &claim.outpoints).copied().collect();
    let mut spenders = node.spenders(&outpoints)?.into_iter();
    let mut partials: Vec<Partial> = Vec::with_capacity(claims.len());
    let mut anchors = Vec::new();
    for (index, claim) in claims.iter().enumerate() {
        let mut partial = (Standing { paid: Some(Amount::ZERO), ..Standing::default() }, BTreeMap::new());
        let mut last: Option<Arc<Transaction>> = None;
        for (outpoint, spender) in claim.outpoints.iter().zip(&mut spenders) {
            let Some(Spender { transaction, block }) = spender else {
                partial.0.paid = None;
                continue;
            };
            if block.is_some() {
                partial.0.spent.push(*outpoint);
                continue;
            }
            let is_ours = match &claim.recipe {
                Recipe::Commitment { state, .. } => is_our_commitment(signer, state, &transaction),
                Recipe::Htlcs { .. } => is_htlc_transaction(&transaction, *outpoint),
                Recipe::Sweep { .. } | Recipe::Split { .. } => pays_only_us(signer, &transaction),
            };
            if is_ours {
                partial.0.covered.push(*outpoint);
            } else {
                partial.0.paid = None;
                partial.0.contested.push(*outpoint);
            }
            match &claim.recipe {
                Recipe::Commitment { state, .. } if is_ours => {
                    anchors.extend(our_anchor(state, &transaction).map(|anchor| (index, anchor)));
                }
                _ if last.as_ref() == Some(&transaction) => {}
                _ => note(&mut partial, &transaction, is_ours),
            }
            last = Some(transaction);
        }
        partials.push(partial);
    }

    let outpoints: Vec<_> = anchors.iter().map(|(_, anchor)| *anchor).collect();
    for ((index, _), child) in anchors.iter().zip(node.spenders(&outpoints)?) {
        if let Some(child) = child {
            note(&mut partials[*index], &child.transaction, true);
        }
    }
    add_fees(node, partials)
}

fn note((standing, unpriced): &mut Partial, transaction: &Transaction, is_ours: bool) {
    if unpriced.insert(transaction.compute_txid(), is_ours).is_none() && is_ours {
        standing.coins.extend(transaction.input.iter().map(|input| input.previous_output));
    }
}

fn add_fees(node: &dyn Node, partials: Vec<Partial>) -> Result<Vec<Standing>, Error> {
    let txids: Vec<_> = partials.iter().flat_map(|(_, unpriced)| unpriced.keys()).copied().collect();
    let mut entries = node.mempool_entries(&txids)?.into_iter();
    let finish = |(mut standing, unpriced): Partial| {
        for (is_ours, entry) in unpriced.into_values().zip(&mut entries) {
            let Some(entry) = entry else {
                standing.paid = None;
                continue;
            };
            standing.paid = standing.paid.filter(|_| is_ours).map(|paid| paid + entry.fees.base);
            standing.conflicts += entry.fees.descendant;
            standing.top_rate =
                standing.top_rate.max(Some(entry.fees.base / Weight::from_wu(entry.weight.max(1))));
        }
        standing
    };
    Ok(partials.into_iter().map(finish).collect())
}

/// On our commitment only we can complete the five-item witness of an HTLC transaction. Theirs has three.
fn is_htlc_transaction(transaction: &Transaction, spent: OutPoint) -> bool {
    transaction.input.iter().any(|input| input.previous_output == spent && input.witness.len() == 5)
}

/// One output would prove nothing, as the counterparty can add it to a claim that is meant to stall.
fn pays_only_us(signer: &Signer, transaction: &Transaction) -> bool {
    let ours = [signer.sweep_script(), signer.fee_script()];
    transaction.output.iter().all(|output| ours.contains(&output.script_pubkey.as_script()))
}

fn is_our_commitment(signer: &Signer, state: &ChannelState, transaction: &Transaction) -> bool {
    // Only our commitments pay this script, and looking for it is far cheaper than building one.
    let theirs = tx::to_remote_script(&state.params, Side::Counterparty).to_p2wsh();
    tx::commitment_number(&state.params, transaction) == state.holder_number()
        && (transaction.output.iter().any(|output| output.script_pubkey == theirs)
            || holder_commitment(signer, state).is_some_and(|built| built.txid == transaction.compute_txid()))
}

fn our_anchor(state: &ChannelState, commitment: &Transaction) -> Option<OutPoint> {
    let anchor = tx::anchor_script(&state.params, Side::Holder).to_p2wsh();
    let (vout, _) = (0..).zip(&commitment.output).find(|(_, output)| output.script_pubkey == anchor)?;
    Some(OutPoint::new(commitment.compute_txid(), vout))
}
