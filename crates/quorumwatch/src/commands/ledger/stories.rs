//! Every node's stories, by transaction.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use anyhow::{Context, ensure};
use bitcoin::{Block, OutPoint, Transaction, Txid, hashes::Hash};
use client::{ChannelBrief, ChannelId, OnChain, Operator};
use futures_util::{StreamExt, stream};
use quorum::{CloseStatus, Confirmed, MAJORITY, Story};

use super::{PATIENCE, entries::Accounts};
use crate::{
    operator::{outpoint, pick_channels},
    words::{Order, node_names},
};

const READS_AT_ONCE: usize = 128;

pub struct Closed {
    pub node: String,
    pub id: ChannelId,
    pub order: Order,
    pub story: Arc<Story>,
}

/// A transaction's part in one story. Both ends of a channel may be ours, and then share its close.
pub struct Part {
    pub channel: Arc<Closed>,
    /// `None` for a close that is not ours.
    pub ours: Option<Confirmed>,
}

#[derive(Default)]
pub struct Stories {
    parts: HashMap<Txid, Vec<Part>>,
    by_height: HashMap<u32, Vec<Txid>>,
    /// The funding outputs of the unpruned channels with no story.
    unspent: HashSet<OutPoint>,
    /// The transactions of stories that may still grow.
    unburied: HashSet<Txid>,
    /// No story knows of a later block.
    read_up_to: u32,
    /// Tombstones with no story.
    pub untold: u64,
}

impl Stories {
    /// Those that begin no later than the block `last`.
    pub async fn read(operator: &Operator, last: u32) -> anyhow::Result<Self> {
        let (names, answered) = node_names(operator).await;
        ensure!(answered >= MAJORITY, "cannot list the nodes (`quorumwatch status` may say why)");
        let mut all = Self { read_up_to: last, ..Self::default() };
        for (node, name) in names {
            let operator = &operator.of_node(node);
            let pick = |brief: ChannelBrief| {
                let may_have_story =
                    brief.close.confirmed().map_or(brief.sealed, |close| close.height <= last);
                Some((
                    brief.id,
                    may_have_story,
                    brief.funding,
                    brief.pruned && brief.close.confirmed().is_none(),
                ))
            };
            let channels = pick_channels(operator, pick).await?;
            let read = |(id, may_have_story, funding, is_untold)| async move {
                let found =
                    if may_have_story { on_chain(operator, id).await } else { Ok(OnChain::default()) };
                (id, funding, is_untold, found)
            };
            let mut reads = stream::iter(channels).map(read).buffered(READS_AT_ONCE);
            while let Some((id, funding, is_untold, found)) = reads.next().await {
                let found = found.with_context(|| format!("cannot read channel {id} of node {name}"))?;
                all.untold += u64::from(is_untold);
                if let Some(story) = found.close.confirmed().cloned() {
                    all.add(
                        Closed { node: name.clone(), id, order: found.origin.into(), story },
                        &found.close,
                    );
                } else if !found.is_misfunded {
                    all.unspent.extend(funding.as_ref().map(outpoint));
                }
            }
        }
        // A shared fee goes on the first row, which is the funder's.
        all.parts
            .values_mut()
            .for_each(|parts| parts.sort_by_key(|part| !part.channel.story.holder_is_funder));
        Ok(all)
    }

    fn add(&mut self, channel: Closed, status: &CloseStatus<Arc<Story>>) {
        let channel = Arc::new(channel);
        let Story { close, transactions, .. } = &*channel.story;
        let theirs =
            transactions.iter().all(|one| one.txid != close.txid).then_some((close.txid, close.height, None));
        for (txid, height, ours) in
            transactions.iter().map(|one| (one.txid, one.height, Some(*one))).chain(theirs)
        {
            let txid = Txid::from_byte_array(txid);
            self.parts.entry(txid).or_default().push(Part { channel: channel.clone(), ours });
            self.by_height.entry(height).or_default().push(txid);
            if let CloseStatus::Confirmed { as_of, .. } = *status {
                self.read_up_to = self.read_up_to.min(as_of);
                self.unburied.insert(txid);
            }
        }
    }

    pub fn parts(&self, txid: &Txid) -> &[Part] {
        self.parts.get(txid).map_or(&[], Vec::as_slice)
    }

    /// Any sign that the stories were not read from this block.
    pub fn doubt(&self, height: u32, block: &Block, txids: &[Txid], accounts: &Accounts) -> Option<Doubt> {
        let mined = HashSet::<_>::from_iter(txids);
        if let Some(missing) =
            self.by_height.get(&height).into_iter().flatten().find(|txid| !mined.contains(txid))
        {
            return Some(Doubt::OtherChain(*missing));
        }
        let belongs_in_a_story = |transaction: &Transaction| {
            transaction.input.iter().any(|input| {
                let may_claim = self.unburied.contains(&input.previous_output.txid)
                    && !accounts.seems_to_spend_coin(input);
                self.unspent.contains(&input.previous_output)
                    || may_claim && accounts.may_concern(transaction) && self.is_claimable(input)
            })
        };
        let mut untold = block.txdata.iter().zip(txids).filter(|(_, txid)| self.parts(txid).is_empty());
        (height > self.read_up_to || untold.any(|(one, _)| belongs_in_a_story(one))).then_some(Doubt::Unread)
    }

    /// What has been paid out is the operator's to move.
    fn is_claimable(&self, input: &bitcoin::TxIn) -> bool {
        self.parts(&input.previous_output.txid)
            .iter()
            .all(|part| part.ours.is_none_or(|one| one.swept_sat == 0))
    }
}

async fn on_chain(operator: &Operator, id: ChannelId) -> anyhow::Result<OnChain> {
    Ok(tokio::time::timeout(PATIENCE, client::insist(|| operator.on_chain(id))).await??)
}

pub enum Doubt {
    /// A story has this transaction in the block.
    OtherChain(Txid),
    Unread,
}
