//! Finding what became of outputs that we learn of late.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bitcoin::{BlockHash, OutPoint};
use bitcoind::{Error, Tip, Unspent};

use crate::node::Node;
use crate::resolver::case::Spend;

/// An output's past, as of the engine's tip.
#[derive(Clone, Debug)]
pub(crate) enum Past {
    Unspent(Unspent),
    Spent(Spend),
    /// By a block that the engine has yet to read.
    SpentLater,
    /// It is in no block, or else the index lags and hides its spend.
    Missing,
    /// The index names a spend in a block that a reorg has left behind.
    Stale,
    /// The index knows of no spend, and the node forbids asking whether the output exists.
    Unseen,
}

pub(crate) struct Answers {
    /// `None` where `failure` got in the way.
    pub pasts: Vec<Option<Past>>,
    pub failure: Option<Error>,
}

/// Only the set of unspent outputs can say "unspent". The index may lag or be slow, and gets just the rest.
pub(crate) fn look_up(node: &dyn Node, tip: Tip, outpoints: &[OutPoint]) -> Answers {
    answer(node, tip, outpoints)
        .unwrap_or_else(|error| Answers { pasts: vec![None; outpoints.len()], failure: Some(error) })
}

fn answer(node: &dyn Node, tip: Tip, outpoints: &[OutPoint]) -> Result<Answers, Error> {
    let unspent = match node.unspent_outputs(outpoints) {
        // Such a node is unfit, but all five may have one `rpcwhitelist`, and no claim is made without an answer.
        Err(Error::Forbidden) => return by_index_alone(node, tip, outpoints),
        unspent => unspent?,
    };
    let gone = outpoints.iter().zip(&unspent).filter(|(_, found)| found.is_none());
    let (spends, failure) = match spends(node, tip, &Vec::from_iter(gone.map(|(outpoint, _)| *outpoint))) {
        Ok(spends) => (spends, None),
        Err(error) => (Vec::new(), Some(error)),
    };
    check_chain(node, tip)?;
    let mut spends = spends.into_iter();
    let pasts = unspent.into_iter().map(|found| found.map(Past::Unspent).or_else(|| spends.next()));
    Ok(Answers { pasts: pasts.collect(), failure })
}

fn by_index_alone(node: &dyn Node, tip: Tip, outpoints: &[OutPoint]) -> Result<Answers, Error> {
    let spends = spends(node, tip, outpoints)?;
    check_chain(node, tip)?;
    let pasts =
        spends.into_iter().map(|past| Some(if matches!(past, Past::Missing) { Past::Unseen } else { past }));
    Ok(Answers { pasts: pasts.collect(), failure: None })
}

fn spends(node: &dyn Node, tip: Tip, outpoints: &[OutPoint]) -> Result<Vec<Past>, Error> {
    let mut heights = BTreeMap::new();
    // Hundreds of outputs often share one large spender.
    let mut last: Option<Spend> = None;
    let mut found = Vec::with_capacity(outpoints.len());
    for spender in node.spenders(outpoints)? {
        let Some((transaction, block)) = spender.and_then(|s| Some((s.transaction, s.block?))) else {
            found.push(Past::Missing);
            continue;
        };
        let height = match heights.entry(block) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => *unknown.insert(height_on_best_chain(node, block)?),
        };
        let Some(height) = height else {
            found.push(Past::Stale);
            continue;
        };
        let same = last.take().filter(|last| last.transaction == transaction);
        let spend = same.unwrap_or_else(|| Spend { txid: transaction.compute_txid(), transaction, height });
        last = Some(spend.clone());
        found.push(if height <= tip.height { Past::Spent(spend) } else { Past::SpentLater });
    }
    Ok(found)
}

/// Answers from another chain are void.
fn check_chain(node: &dyn Node, tip: Tip) -> Result<(), Error> {
    height_on_best_chain(node, tip.hash)?.map(drop).ok_or(Error::Changed)
}

fn height_on_best_chain(node: &dyn Node, block: BlockHash) -> Result<Option<u32>, Error> {
    Ok(node.header(block)?.filter(|header| header.is_on_best_chain()).map(|header| header.height))
}

impl Past {
    pub fn into_spend(self) -> Option<Spend> {
        match self {
            Self::Spent(spend) => Some(spend),
            Self::Unspent(_) | Self::SpentLater | Self::Missing | Self::Stale | Self::Unseen => None,
        }
    }
}
