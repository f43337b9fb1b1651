//! The chain's record, decoded: every transaction submitted, and every chain of blocks that stood.

use std::collections::BTreeMap;
use std::path::Path;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::opcodes::all::{OP_CHECKSIGVERIFY, OP_CSV, OP_PUSHNUM_1};
use bitcoin::{OutPoint, Transaction, TxIn, TxOut, Txid};
use rustc_hash::FxHashMap;

use crate::lines::for_each;
use crate::record::{self, ChainLine, ChannelLine, CoinLine};
use crate::{Error, REPLICAS};

pub const CHANNEL_SAT: u64 = 100_000_000;
pub const ANCHOR_SAT: u64 = 330;
/// No HTLC in a trace is larger, and no balance is this small.
pub const MAX_HTLC_SAT: u64 = 40_000;
pub const BLOCK_WEIGHT: u64 = 4_000_000;

pub struct Tx {
    pub id: Txid,
    /// When it was first submitted.
    pub seen: f64,
    /// Whether a replica submitted it first. One may relay the counterparty's.
    pub is_ours: bool,
    pub inputs: Vec<Input>,
    pub outputs: Vec<TxOut>,
    pub weight: u64,
    /// The channel whose funding output it spends.
    pub closes: Option<u32>,
    /// Its commitment number, if it is a commitment.
    pub number: Option<u64>,
}

pub struct Input {
    pub spends: OutPoint,
    pub shows_preimage: bool,
    pub is_to_remote: bool,
}

impl Input {
    fn new(input: &TxIn) -> Self {
        let to_remote = [OP_CHECKSIGVERIFY, OP_PUSHNUM_1, OP_CSV].map(|opcode| opcode.to_u8());
        Self {
            spends: input.previous_output,
            shows_preimage: input.witness.iter().any(|item| item.len() == 32),
            is_to_remote: input.witness.last().is_some_and(|script| script.ends_with(&to_remote)),
        }
    }
}

impl Tx {
    pub fn outpoints(&self) -> impl Iterator<Item = (OutPoint, u64)> {
        (0..).zip(&self.outputs).map(|(vout, output)| (OutPoint::new(self.id, vout), output.value.to_sat()))
    }

    pub fn paid_sat(&self) -> u64 {
        self.outpoints().fold(0, |sum, (_, sat)| sum.saturating_add(sat))
    }

    pub fn is_our_commitment(&self) -> bool {
        self.is_ours && self.number.is_some()
    }
}

/// A transaction that a replica sent, accepted or not.
pub struct Broadcast {
    pub t: f64,
    pub replica: u8,
    pub process: Option<u32>,
    pub txid: Txid,
}

pub struct Block {
    pub t: f64,
    pub height: u32,
    /// One of the empty blocks that a reorg put in place.
    pub is_filler: bool,
    txids: Vec<Txid>,
}

#[derive(Default)]
pub struct Ledger {
    pub channels: BTreeMap<u32, ChannelLine>,
    pub txs: FxHashMap<Txid, Tx>,
    pub broadcasts: Vec<Broadcast>,
    /// For each channel, the submitted transactions that spend its funding output, oldest first.
    pub closings: BTreeMap<u32, Vec<Txid>>,
    /// Every block connected, in order of time.
    pub blocks: Vec<Block>,
    /// The chain just before each reorg, and then the last, as indices into `blocks`.
    chains: Vec<Vec<usize>>,
    funded: FxHashMap<OutPoint, u32>,
    wallet: FxHashMap<OutPoint, u64>,
}

impl Ledger {
    pub fn read(dir: &Path, wallet: &[CoinLine]) -> Result<Self, Error> {
        let wallet = wallet.iter().map(|coin| (coin.outpoint, coin.sat)).collect();
        let mut ledger = Self { wallet, ..Self::default() };
        for_each(&dir.join(record::CHANNELS), |channel: ChannelLine| {
            let ch = channel.ch;
            let repeated = ledger.funded.insert(channel.funding, ch).is_some();
            match ledger.channels.insert(ch, channel).is_some() || repeated {
                true => Err(format!("channel {ch}, or its funding output, is listed twice")),
                false => Ok(()),
            }
        })?;

        let mut chain = Vec::new();
        let mut fillers_due = 0;
        for_each(&dir.join(record::CHAIN), |line| {
            match line {
                ChainLine::Submit { t, from, hex, process, .. } => {
                    return ledger.submit(t, &from, process, &hex);
                }
                ChainLine::Block { t, height, txids } => {
                    let is_filler = fillers_due > 0 && txids.is_empty();
                    fillers_due = if is_filler { fillers_due - 1 } else { 0 };
                    chain.push(ledger.blocks.len());
                    ledger.blocks.push(Block { t, height, is_filler, txids });
                }
                ChainLine::Disconnect { .. } => {
                    if fillers_due == 0 {
                        ledger.chains.push(chain.clone());
                        fillers_due = 1;
                    }
                    fillers_due += 1;
                    chain.pop();
                }
            }
            Ok(())
        })?;
        ledger.chains.push(chain);
        Ok(ledger)
    }

    fn submit(&mut self, t: f64, from: &str, process: Option<u32>, hex: &str) -> Result<(), String> {
        let replica = (0..REPLICAS as u8).find(|replica| from == format!("replica{replica}"));
        if replica.is_none() && from != "counterparty" {
            return Err(format!("from is {from:?}, not replica0 to replica4 or counterparty"));
        }
        let tx: Transaction = deserialize_hex(hex).map_err(|cause| format!("not a transaction: {cause}"))?;
        let id = tx.compute_txid();
        self.broadcasts.extend(replica.map(|replica| Broadcast { t, replica, process, txid: id }));
        if self.txs.contains_key(&id) {
            return Ok(());
        }
        let closes = tx.input.iter().find_map(|input| self.funded.get(&input.previous_output)).copied();
        if let Some(ch) = closes {
            self.closings.entry(ch).or_default().push(id);
        }
        let decoded = Tx {
            id,
            seen: t,
            is_ours: replica.is_some(),
            inputs: tx.input.iter().map(Input::new).collect(),
            weight: tx.weight().to_wu(),
            closes,
            number: closes.and_then(|ch| commitment_number(&tx, self.channels[&ch].obscure)),
            outputs: tx.output,
        };
        self.txs.insert(id, decoded);
        Ok(())
    }

    pub fn closings_of(&self, ch: u32) -> impl Iterator<Item = &Tx> {
        self.closings.get(&ch).into_iter().flatten().map(|id| &self.txs[id])
    }

    pub fn value_of(&self, outpoint: &OutPoint) -> Option<u64> {
        let created = self.txs.get(&outpoint.txid).and_then(|tx| tx.outputs.get(outpoint.vout as usize));
        created
            .map(|output| output.value.to_sat())
            .or_else(|| self.wallet.get(outpoint).copied())
            .or_else(|| self.funded.contains_key(outpoint).then_some(CHANNEL_SAT))
    }

    /// `None` if it spends a coin that the record does not show.
    pub fn fee_of(&self, tx: &Tx) -> Option<u64> {
        let spent: Option<u64> = tx.inputs.iter().map(|input| self.value_of(&input.spends)).sum();
        spent?.checked_sub(tx.paid_sat())
    }

    /// The height of the tip at `t`.
    pub fn height_at(&self, t: f64) -> Option<u32> {
        self.blocks[..self.blocks.partition_point(|block| block.t <= t)].last().map(|block| block.height)
    }

    /// Every chain that stood until a reorg replaced it.
    pub fn abandoned_chains(&self) -> impl Iterator<Item = Chain<'_>> {
        self.chains[..self.chains.len() - 1].iter().map(|blocks| Chain::new(self, blocks))
    }

    pub fn last_chain(&self) -> Chain<'_> {
        Chain::new(self, &self.chains[self.chains.len() - 1])
    }
}

/// BOLT 3 hides the number in the low 24 bits of the sequence and of the lock time.
fn commitment_number(tx: &Transaction, obscure: u64) -> Option<u64> {
    let [input] = tx.input.as_slice() else { return None };
    let (high, low) = (u64::from(input.sequence.0), u64::from(tx.lock_time.to_consensus_u32()));
    (high >> 24 == 0x80 && low >> 24 == 0x20)
        .then_some(((high & 0xff_ffff) << 24 | low & 0xff_ffff) ^ obscure)
}

/// One chain of blocks, and what it confirms.
pub struct Chain<'a> {
    pub blocks: Vec<&'a Block>,
    /// Each transaction with the index of its block.
    pub confirmed: Vec<(usize, &'a Tx)>,
    spends: FxHashMap<OutPoint, Spend<'a>>,
}

#[derive(Clone, Copy)]
pub struct Spend<'a> {
    pub tx: &'a Tx,
    pub input: usize,
    /// An index into the chain's blocks.
    pub block: usize,
}

impl<'a> Chain<'a> {
    fn new(ledger: &'a Ledger, blocks: &[usize]) -> Self {
        let blocks: Vec<&Block> = blocks.iter().map(|index| &ledger.blocks[*index]).collect();
        let mut chain = Self { blocks, confirmed: Vec::new(), spends: FxHashMap::default() };
        for (block, contents) in chain.blocks.iter().enumerate() {
            for tx in contents.txids.iter().filter_map(|id| ledger.txs.get(id)) {
                chain.confirmed.push((block, tx));
                let spends = tx.inputs.iter().enumerate();
                chain.spends.extend(spends.map(|(input, spent)| (spent.spends, Spend { tx, input, block })));
            }
        }
        chain
    }

    pub fn spend_of(&self, outpoint: &OutPoint) -> Option<Spend<'a>> {
        self.spends.get(outpoint).copied()
    }

    /// The confirmed spends of funding outputs: the channel, the block's index and the transaction.
    pub fn closings(&self) -> impl Iterator<Item = (u32, usize, &'a Tx)> {
        self.confirmed.iter().filter_map(|(block, tx)| Some((tx.closes?, *block, *tx)))
    }

    /// The index of the first block mined after `t`.
    pub fn first_after(&self, t: f64) -> usize {
        self.blocks.partition_point(|block| block.t <= t)
    }
}
