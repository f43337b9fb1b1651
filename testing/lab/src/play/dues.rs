//! The outputs that the cluster must spend within a few blocks, by what the player itself did.
//!
//! A replica that has yet to notice a cheat cannot report its claim as pending, so its word is not enough.

use std::collections::HashMap;

use anyhow::Result;
use bitcoin::{OutPoint, Transaction, Txid};
use channel::ANCHOR_SAT;
use simchain::Control;

/// A transaction of the counterparty's, whose outputs are due once it has confirmed.
struct Source {
    txid: Txid,
    spends: OutPoint,
    outputs: Vec<OutPoint>,
}

impl Source {
    fn of(tx: &Transaction) -> Self {
        let txid = tx.compute_txid();
        let claimable = (0..).zip(&tx.output).filter(|(_, output)| output.value.to_sat() != ANCHOR_SAT);
        let outputs = claimable.map(|(vout, _)| OutPoint { txid, vout }).collect();
        Self { txid, spends: tx.input[0].previous_output, outputs }
    }
}

#[derive(Default)]
pub struct Dues {
    /// Each commitment with its second stages, until it is revoked.
    published: HashMap<Txid, Vec<Source>>,
    unconfirmed: Vec<Source>,
    unspent: Vec<OutPoint>,
}

impl Dues {
    pub fn published(&mut self, commitment: &Transaction, second_stages: &[Transaction]) {
        let sources = [commitment].into_iter().chain(second_stages).map(Source::of);
        self.published.insert(commitment.compute_txid(), sources.collect());
    }

    pub fn revoked(&mut self, commitment: Txid) {
        self.unconfirmed.extend(self.published.remove(&commitment).unwrap_or_default());
    }

    pub fn ordered_closed(&mut self, funding: OutPoint) {
        self.unspent.push(funding);
    }

    /// Those that are due at the tip. Forgets what is spent, so it is only for after the last reorg.
    pub fn at_tip(&mut self, chain: &Control) -> Result<Vec<OutPoint>> {
        let spent = Vec::from_iter(self.unconfirmed.iter().map(|source| source.spends));
        for (source, spender) in
            std::mem::take(&mut self.unconfirmed).into_iter().zip(chain.spenders(&spent)?)
        {
            match spender {
                None => self.unconfirmed.push(source),
                Some(txid) if txid == source.txid => self.unspent.extend(source.outputs),
                Some(_) => {}
            }
        }
        let mut spenders = chain.spenders(&self.unspent)?.into_iter();
        self.unspent.retain(|_| spenders.next() == Some(None));
        Ok(self.unspent.clone())
    }
}
