//! Rules that need no chain. Each error is Bitcoin Core's reject reason.

use bitcoin::policy::MAX_STANDARD_TX_WEIGHT;
use bitcoin::{Amount, Script, Transaction, TxOut, Witness, WitnessVersion};
use rustc_hash::FxHashSet;

use crate::mining::BLOCK_SPACE;

/// A 64-byte transaction can pass for an inner node of a Merkle tree.
const MIN_BASE_SIZE: usize = 65;
const MAX_SCRIPT_SIG_SIZE: usize = 1650;
const MAX_WITNESS_SCRIPT_SIZE: usize = 3600;
const MAX_WITNESS_ITEMS: usize = 100;
const MAX_WITNESS_ITEM_SIZE: usize = 80;

pub(crate) fn require(holds: bool, reason: &'static str) -> Result<(), &'static str> {
    if holds { Ok(()) } else { Err(reason) }
}

/// The sum of `outputs`, unless it is more than can exist.
pub(crate) fn total_value(outputs: &[TxOut]) -> Option<Amount> {
    let total = outputs.iter().try_fold(Amount::ZERO, |sum, output| sum.checked_add(output.value));
    total.filter(|total| *total <= Amount::MAX_MONEY)
}

/// What even a miner must obey.
pub(crate) fn check_well_formed(tx: &Transaction, weight: u64) -> Result<(), &'static str> {
    require(!tx.input.is_empty(), "bad-txns-vin-empty")?;
    require(!tx.output.is_empty(), "bad-txns-vout-empty")?;
    require(weight <= BLOCK_SPACE, "bad-txns-oversize")?;
    require(total_value(&tx.output).is_some(), "bad-txns-txouttotal-toolarge")?;
    let mut seen = FxHashSet::default();
    require(tx.input.iter().all(|input| seen.insert(input.previous_output)), "bad-txns-inputs-duplicate")?;
    require(!tx.is_coinbase(), "coinbase")
}

/// What a node asks before it relays.
pub(crate) fn check_standard(tx: &Transaction, weight: u64) -> Result<(), &'static str> {
    // Version 3 brings topology rules that are not simulated, and refusing is the safe side.
    require(matches!(tx.version.0, 1 | 2), "version")?;
    require(weight <= MAX_STANDARD_TX_WEIGHT.into(), "tx-size")?;
    for input in &tx.input {
        require(input.script_sig.len() <= MAX_SCRIPT_SIG_SIZE, "scriptsig-size")?;
        require(input.script_sig.is_push_only(), "scriptsig-not-pushonly")?;
    }
    for output in &tx.output {
        require(is_standard_output(&output.script_pubkey), "scriptpubkey")?;
        require(output.value >= output.script_pubkey.minimal_non_dust(), "dust")?;
        let burns = output.script_pubkey.is_op_return() && output.value > Amount::ZERO;
        require(!burns, "Unspendable output exceeds maximum configured by user (maxburnamount)")?;
    }
    require(tx.base_size() >= MIN_BASE_SIZE, "tx-size-small")
}

/// What a node asks of the outputs that a transaction spends, and of its witnesses.
pub(crate) fn check_standard_spends(tx: &Transaction, spent: &[TxOut]) -> Result<(), &'static str> {
    for (input, output) in tx.input.iter().zip(spent) {
        let script = &output.script_pubkey;
        // The script library knows only version 0, and would pass any spend of a later version.
        let checkable = script.witness_version().is_none_or(|version| version == WitnessVersion::V0);
        require(checkable && is_standard_output(script), "bad-txns-nonstandard-inputs")?;
        require(!script.is_p2wsh() || is_standard_witness(&input.witness), "bad-witness-nonstandard")?;
    }
    Ok(())
}

fn is_standard_output(script: &Script) -> bool {
    match script.witness_version() {
        Some(WitnessVersion::V0) => script.is_p2wpkh() || script.is_p2wsh(),
        Some(_) => true,
        None => script.is_p2pkh() || script.is_p2sh() || script.is_p2pk() || script.is_op_return(),
    }
}

fn is_standard_witness(witness: &Witness) -> bool {
    let Some(script) = witness.last() else { return true };
    let items = witness.len() - 1;
    script.len() <= MAX_WITNESS_SCRIPT_SIZE
        && items <= MAX_WITNESS_ITEMS
        && witness.iter().take(items).all(|item| item.len() <= MAX_WITNESS_ITEM_SIZE)
}
