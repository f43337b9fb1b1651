//! Pays for an unguarded channel's close that claims an HTLC which the node has failed, and so sees no reason to.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use bitcoin::{
    Address, Amount, OutPoint, Psbt, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness,
    absolute::LockTime,
    consensus::encode::serialize_hex,
    opcodes::all::{OP_CHECKSIG, OP_CSV, OP_ENDIF, OP_IFDUP, OP_NOTIF},
    script::Builder,
    secp256k1::PublicKey,
    transaction::Version,
};
use channel::{Direction, Point};
use serde_json::{Value, json};

use super::{node::Node, payments::Incoming};
use crate::{
    protocol::{Reader, hsm, listing::Phase},
    rules::refunds::Debt,
};

/// It spends the anchor and one coin, and has one output.
const CHILD_WEIGHT: u64 = 720;
const FUNDING_WITNESS_WEIGHT: u64 = 224;
const LEAST_CHANGE_SAT: u64 = 1_000;

/// By txid. The node has each signed again at every start, until it confirms.
pub type Published = HashMap<[u8; 32], Close>;

#[derive(Clone)]
pub struct Close {
    pub peer: Point,
    pub dbid: u64,
    pub tx: Transaction,
    pub bumped_at: u32,
}

impl Node {
    pub async fn bump_closes(&self) -> Result<()> {
        if self.published.lock().is_empty() || self.paid().is_empty() {
            return Ok(());
        }
        let rpc = self.rpc().await;
        let height = rpc.height().await?;
        for listed in rpc.channels(json!({})).await?.iter().filter(|one| one.phase() == Phase::Forced) {
            let channel = listed.id();
            let incoming = listed.htlcs(Direction::Received).map(|(id, htlc)| Incoming { channel, id, htlc });
            let paid = incoming.filter(|one| self.known_debt(one) == Some(Debt::Paid));
            let worth_sat: u64 = paid.map(|one| one.htlc.amount_sat()).sum();
            let due = listed.commitment_txid().filter(|_| worth_sat > 0).and_then(|txid| {
                let mut published = self.published.lock();
                let close = published.get_mut(&txid)?;
                (std::mem::replace(&mut close.bumped_at, height) != height).then(|| close.clone())
            });
            if let Some(close) = due
                && let Err(error) = self.bump(close, listed.last_tx_fee_msat / 1000, worth_sat).await
            {
                tracing::warn!("cannot pay for the close of channel {channel}: {error:#}");
            }
        }
        Ok(())
    }

    /// It bids the node's highest estimate, with up to half of what is claimed. The rest is for the claim itself.
    async fn bump(&self, close: Close, paid_sat: u64, worth_sat: u64) -> Result<()> {
        let rpc = self.rpc().await;
        let rates = rpc.call("feerates", json!({ "style": "perkw" })).await?;
        let wanted =
            rates["perkw"]["estimates"][0]["feerate"].as_u64().context("the node has no estimate")?;
        let weight = close.tx.weight().to_wu() + FUNDING_WITNESS_WEIGHT;
        let per_kw = wanted.min(worth_sat / 2 * 1000 / (weight + CHILD_WEIGHT));
        let Some(unpaid @ 1..) = weight.checked_sub(paid_sat * 1000 / per_kw.max(1)) else { return Ok(()) };
        let fee_sat = (unpaid + CHILD_WEIGHT) * per_kw / 1000;

        // `fundpsbt` would keep back the very coins that the node holds in reserve for closes.
        let coins = rpc.list("listfunds", json!({}), "outputs").await?;
        let fitting =
            coins.iter().filter_map(coin).filter(|(_, it)| it.value.to_sat() >= fee_sat + LEAST_CHANGE_SAT);
        let coin = fitting
            .min_by_key(|(_, it)| it.value)
            .with_context(|| format!("no coin can pay {fee_sat} sat"))?;
        let address = rpc.call("newaddr", json!({ "addresstype": "bech32" })).await?;
        let address: Address<_> = address["bech32"].as_str().unwrap_or_default().parse()?;
        let value = coin.1.value - Amount::from_sat(fee_sat);
        let change = TxOut { value, script_pubkey: address.assume_checked().script_pubkey() };
        let keys = self.ask_stock(hsm::request::basepoints(close.peer, close.dbid)).await?;
        let key = hsm::basepoints(&mut Reader(&keys[2..])).context("the stock signer has no keys")?.funding;
        let script = anchor_script(key);
        let vout = close.tx.output.iter().position(|output| output.script_pubkey == script.to_p2wsh());
        let vout = vout.context("it has no anchor")?;
        let anchor = (OutPoint::new(close.tx.compute_txid(), vout as u32), close.tx.output[vout].clone());

        let mut child = unsigned([coin, anchor], change)?;
        child.inputs[1].witness_script = Some(script);
        child.inputs[1].bip32_derivation.insert(PublicKey::from_slice(&key.0)?, Default::default());
        let psbt = BASE64_STANDARD.encode(child.serialize());
        // The coin is free again at the next block, for a higher bid.
        rpc.call("reserveinputs", json!({ "psbt": psbt, "reserve": 1 })).await?;
        let signed = rpc.call("signpsbt", json!({ "psbt": psbt })).await?;
        let signed =
            BASE64_STANDARD.decode(signed["signed_psbt"].as_str().context("the wallet has not signed")?)?;
        let signed = self.ask_stock(hsm::request::sign_anchor(close.peer, close.dbid, &signed)).await?;
        let child = finished(Psbt::deserialize(signed.get(2 + 4..).unwrap_or_default())?)
            .context("it lacks a signature")?;
        let sent = rpc
            .call("sendrawtransaction", json!({ "tx": serialize_hex(&child), "allowhighfees": true }))
            .await?;
        ensure!(sent["success"] == true, "{}", sent["errmsg"]);
        Ok(())
    }

    async fn ask_stock(&self, request: Vec<u8>) -> Result<Vec<u8>> {
        self.stock.lock().await.ask(request).await.context("the stock signer has gone")
    }
}

fn coin(listed: &Value) -> Option<(OutPoint, TxOut)> {
    let script_pubkey = ScriptBuf::from_hex(listed["scriptpubkey"].as_str()?).ok()?;
    let is_plain = (script_pubkey.is_p2wpkh() || script_pubkey.is_p2tr()) && listed["status"] == "confirmed";
    let place = OutPoint::new(listed["txid"].as_str()?.parse().ok()?, listed["output"].as_u64()? as u32);
    let value = Amount::from_sat(listed["amount_msat"].as_u64()? / 1000);
    (is_plain && listed["reserved"] == false).then_some((place, TxOut { value, script_pubkey }))
}

fn anchor_script(funding: Point) -> ScriptBuf {
    let signed = Builder::new().push_slice(funding.0).push_opcode(OP_CHECKSIG).push_opcode(OP_IFDUP);
    signed.push_opcode(OP_NOTIF).push_int(16).push_opcode(OP_CSV).push_opcode(OP_ENDIF).into_script()
}

fn unsigned(spent: [(OutPoint, TxOut); 2], change: TxOut) -> Result<Psbt> {
    let sequence = Sequence::ENABLE_RBF_NO_LOCKTIME;
    let input = spent
        .iter()
        .map(|&(previous_output, _)| TxIn { previous_output, sequence, ..TxIn::default() })
        .collect();
    let tx = Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output: vec![change] };
    let mut psbt = Psbt::from_unsigned_tx(tx)?;
    psbt.inputs.iter_mut().zip(spent).for_each(|(input, (_, output))| input.witness_utxo = Some(output));
    Ok(psbt)
}

fn finished(psbt: Psbt) -> Option<Transaction> {
    let mut tx = psbt.unsigned_tx;
    for (input, signed) in tx.input.iter_mut().zip(psbt.inputs) {
        input.witness = match (signed.tap_key_sig, signed.partial_sigs.first_key_value()) {
            (Some(signature), _) => Witness::p2tr_key_spend(&signature),
            (None, signature) => {
                let (key, signature) = signature?;
                let last = signed.witness_script.map_or(key.to_bytes(), ScriptBuf::into_bytes);
                Witness::from_slice(&[signature.to_vec(), last])
            }
        };
    }
    Some(tx)
}
