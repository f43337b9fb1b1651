//! The node's answers, cut down to the fields in use, in the node's own JSON layout.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::amount::serde::as_btc;
use bitcoin::{
    Amount, BlockHash, FeeRate, Network, OutPoint, ScriptBuf, Transaction, TxOut, Txid, Weight, Wtxid,
};
use serde::{Deserialize, Serialize};

use crate::Rejection;

/// The newest block of the best chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub height: u32,
    pub hash: BlockHash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainInfo {
    #[serde(rename = "chain", with = "bitcoin::network::as_core_arg")]
    pub network: Network,
    #[serde(rename = "blocks")]
    pub height: u32,
    #[serde(rename = "bestblockhash")]
    pub hash: BlockHash,
    /// The node is still catching up, so its tip says little about the present.
    #[serde(rename = "initialblockdownload")]
    pub syncing: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub hash: BlockHash,
    pub height: u32,
    /// -1 for a block that is not on the best chain.
    pub confirmations: i64,
    #[serde(rename = "previousblockhash", default, skip_serializing_if = "Option::is_none")]
    pub previous: Option<BlockHash>,
}

impl Header {
    pub fn is_on_best_chain(&self) -> bool {
        self.confirmations > 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MempoolInfo {
    #[serde(rename = "size")]
    pub transactions: u64,
    /// The lowest rate that a transaction or package must pay to get in.
    #[serde(rename = "mempoolminfee", with = "btc_per_kvb")]
    pub floor: FeeRate,
    /// What a replacement must pay on its own size, on top of the fees it replaces.
    #[serde(rename = "incrementalrelayfee", with = "btc_per_kvb")]
    pub replacement_increment: FeeRate,
}

/// The ancestor and descendant figures include the transaction itself. Sizes are in virtual bytes. A node need
/// not give the fields with a default, which no claim depends on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MempoolEntry {
    pub weight: u64,
    /// Over a quarter of the weight if it has many signature checks.
    #[serde(default)]
    pub vsize: u64,
    pub fees: EntryFees,
    #[serde(rename = "ancestorsize", default)]
    pub ancestor_vsize: u64,
    #[serde(rename = "descendantsize", default)]
    pub descendant_vsize: u64,
    #[serde(rename = "depends", default)]
    pub parents: Vec<Txid>,
}

impl MempoolEntry {
    /// Its own, as miners see it.
    pub fn rate(&self) -> FeeRate {
        let counted = self.vsize.saturating_mul(4).saturating_sub(3);
        self.fees.base / Weight::from_wu(self.weight.max(counted).max(1))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryFees {
    #[serde(with = "as_btc")]
    pub base: Amount,
    #[serde(with = "as_btc", default)]
    pub ancestor: Amount,
    #[serde(with = "as_btc")]
    pub descendant: Amount,
}

/// The confirmed, unspent outputs that pay some scripts, as of one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// False if the scan was aborted, which the client turns into an error.
    pub success: bool,
    pub height: u32,
    #[serde(rename = "bestblock")]
    pub hash: BlockHash,
    #[serde(rename = "unspents")]
    pub coins: Vec<Coin>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coin {
    pub txid: Txid,
    pub vout: u32,
    #[serde(rename = "scriptPubKey")]
    pub script: ScriptBuf,
    #[serde(rename = "amount", with = "as_btc")]
    pub value: Amount,
    pub height: u32,
    /// A miner's reward, which cannot be spent for 100 blocks.
    pub coinbase: bool,
}

impl Coin {
    pub fn is_spendable_at(&self, tip: u32) -> bool {
        !self.coinbase || tip.saturating_sub(self.height) >= bitcoin::constants::COINBASE_MATURITY
    }

    pub fn outpoint(&self) -> OutPoint {
        OutPoint::new(self.txid, self.vout)
    }
}

/// A fee rate written as BTC for 1,000 virtual bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate(#[serde(with = "btc_per_kvb")] pub FeeRate);

/// What a block's transactions paid, each at its own rate and not at its package's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRates {
    /// At each of [`Self::PERCENTILES`] of the weight, in sat/vB rounded down.
    #[serde(rename = "feerate_percentiles")]
    pub sat_vb: [u32; 5],
    #[serde(rename = "total_weight")]
    pub weight: u64,
}

impl BlockRates {
    pub const PERCENTILES: [u64; 5] = [10, 25, 50, 75, 90];
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimate {
    /// Absent while the node has seen too few blocks.
    pub feerate: Option<Rate>,
    /// May be absent along with the rate.
    #[serde(default)]
    pub blocks: u16,
}

/// What is read of `getblock` at verbosity 3.
#[derive(Deserialize)]
pub(crate) struct BlockInputs {
    tx: Vec<Inputs>,
}

#[derive(Deserialize)]
struct Inputs {
    vin: Vec<Input>,
}

#[derive(Deserialize)]
struct Input {
    /// A coinbase has none.
    prevout: Option<Prevout>,
}

#[derive(Deserialize)]
struct Prevout {
    #[serde(rename = "scriptPubKey")]
    script: PrevoutScript,
    #[serde(with = "as_btc")]
    value: Amount,
}

#[derive(Deserialize)]
struct PrevoutScript {
    hex: ScriptBuf,
}

impl BlockInputs {
    pub fn into_outputs(self) -> Vec<Vec<TxOut>> {
        let output = |Prevout { script, value }| TxOut { value, script_pubkey: script.hex };
        let outputs =
            |Inputs { vin }| vin.into_iter().filter_map(|input| input.prevout.map(output)).collect();
        self.tx.into_iter().map(outputs).collect()
    }
}

#[derive(Deserialize)]
pub(crate) struct MinedTransaction {
    #[serde(with = "as_btc::opt", default)]
    pub fee: Option<Amount>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spending {
    pub txid: Txid,
    pub vout: u32,
    #[serde(rename = "spendingtxid", default, skip_serializing_if = "Option::is_none")]
    pub spender: Option<Txid>,
    #[serde(rename = "spendingtx", default, skip_serializing_if = "Option::is_none")]
    pub hex: Option<String>,
    #[serde(rename = "blockhash", default, skip_serializing_if = "Option::is_none")]
    pub block: Option<BlockHash>,
}

/// The transaction that spends an output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spender {
    pub transaction: Arc<Transaction>,
    /// `None` in the mempool.
    pub block: Option<BlockHash>,
}

/// The answer to `submitpackage`. Some of a failed package's transactions may have got in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackageResult {
    #[serde(rename = "package_msg")]
    pub message: String,
    #[serde(rename = "tx-results")]
    pub members: BTreeMap<Wtxid, MemberResult>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberResult {
    pub txid: Txid,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

impl PackageResult {
    pub const SUCCESS: &str = "success";
    /// The cause is in the members' results.
    pub const MEMBER_FAILED: &str = "transaction failed";

    /// Reduces the answer to its cause, given the package's txids in order (at least one).
    pub fn verdict(&self, txids: &[Txid]) -> Result<(), Rejection> {
        if self.message == Self::SUCCESS {
            return Ok(());
        }
        let whole = Rejection::new(txids[txids.len() - 1], &self.message);
        if self.message != Self::MEMBER_FAILED {
            return Err(whole);
        }
        let rejection_of = |txid: &Txid| {
            let member = self.members.values().find(|member| member.txid == *txid)?;
            Some(Rejection::new(*txid, member.error.as_ref()?))
        };
        // A parent that pays too little alone is expected, and hides nothing wrong with its child.
        let rejections: Vec<_> = txids.iter().filter_map(rejection_of).collect();
        let cause = rejections.iter().find(|rejection| !rejection.is_about_fees()).or(rejections.last());
        Err(cause.cloned().unwrap_or(whole))
    }
}

mod btc_per_kvb {
    use bitcoin::amount::serde::as_btc;
    use bitcoin::{Amount, FeeRate};
    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer>(rate: &FeeRate, serializer: S) -> Result<S::Ok, S::Error> {
        as_btc::serialize(&Amount::from_sat(rate.to_sat_per_kwu().saturating_mul(4)), serializer)
    }

    /// Rounds up, so that paying the result always meets the node's rate.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<FeeRate, D::Error> {
        let per_kvb: Amount = as_btc::deserialize(deserializer)?;
        Ok(FeeRate::from_sat_per_kwu(per_kvb.to_sat().div_ceil(4)))
    }
}
