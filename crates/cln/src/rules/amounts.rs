//! Finds the cluster's terms in the transactions that the node builds.

use std::cmp::Reverse;

use anyhow::{Context, Result, ensure};
use bitcoin::{ScriptBuf, Transaction};
use channel::{ChannelParams, Closing, Commitment, Htlc, Side, commitment_weight, tx};

use crate::protocol::hsm::Proposal;

/// Two scripts that never change tell the outputs apart, so this takes no curve arithmetic.
pub fn commitment(params: &ChannelParams, owner: Side, proposal: &Proposal) -> Result<Commitment> {
    let Proposal { tx, number, htlcs, .. } = proposal;
    ensure!(spends_funding(params, tx), "a commitment spends another funding");
    let paid_to = |script: ScriptBuf| -> u64 {
        let script = script.to_p2wsh();
        tx.output
            .iter()
            .filter(|output| output.script_pubkey == script)
            .map(|output| output.value.to_sat())
            .sum()
    };
    let total: u64 = tx.output.iter().map(|output| output.value.to_sat()).sum();
    let others = paid_to(tx::to_remote_script(params, owner.other()));
    let anchors: u64 = Side::BOTH.map(|side| paid_to(tx::anchor_script(params, side))).iter().sum();
    let owners = total.checked_sub(others + anchors + htlcs.iter().map(Htlc::amount_sat).sum::<u64>());
    let (owners, fee_sat) =
        owners.zip(params.funding.value_sat.checked_sub(total)).context("a commitment does not add up")?;
    let (to_holder_sat, to_counterparty_sat) =
        if owner == Side::Holder { (owners, others) } else { (others, owners) };
    Ok(Commitment { number: *number, to_holder_sat, to_counterparty_sat, fee_sat, htlcs: htlcs[..].into() })
}

/// The fee proper if we fund, and the dust. The node fails back, and never pays onward, any dust beyond its cap.
pub fn own_fee_sat(params: &ChannelParams, commitment: &Commitment, feerate_per_kw: u32) -> u64 {
    let weight = commitment_weight(commitment.htlcs.len()).to_wu();
    let proper = (weight * u64::from(feerate_per_kw) / 1000).min(commitment.fee_sat);
    let dust = (commitment.fee_sat - proper).min(params.limits.map_or(u64::MAX, |limits| limits.dust_sat));
    if params.holder_is_funder { proper + dust } else { dust }
}

/// The peer may name our own script, so the outputs are told apart by the balance of the side that pays no fee.
pub fn closing(
    params: &ChannelParams,
    close_to: &[u8],
    commitment: &Commitment,
    tx: &Transaction,
) -> Result<Closing> {
    let mut outputs: Vec<_> =
        tx.output.iter().map(|output| (output.value.to_sat(), output.script_pubkey.to_bytes())).collect();
    if params.holder_is_funder {
        outputs.sort_by_key(|(sat, _)| Reverse(sat.abs_diff(commitment.to_counterparty_sat)));
    } else {
        outputs.sort_by_key(|(sat, _)| sat.abs_diff(commitment.to_holder_sat));
    }
    let ours = outputs.iter().position(|(_, script)| script == close_to);
    let to_holder_sat = ours.map_or(0, |index| outputs.remove(index).0);
    let (to_counterparty_sat, counterparty_script) = outputs.pop().unwrap_or_default();
    let closing =
        Closing { to_holder_sat, to_counterparty_sat, holder_script: close_to.to_vec(), counterparty_script };
    ensure!(
        tx::closing_tx(params, &closing).compute_txid() == tx.compute_txid(),
        "the close is not the transaction of closing_signed that pays the address of the opening"
    );
    Ok(closing)
}

fn spends_funding(params: &ChannelParams, tx: &Transaction) -> bool {
    matches!(&tx.input[..], [input] if input.previous_output == tx::funding_outpoint(params))
}
