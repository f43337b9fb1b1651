//! Every node's stories of a period, by transaction.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::RangeInclusive,
    sync::Arc,
};

use anyhow::ensure;
use bitcoin::{Txid, hashes::Hash};
use client::{ChannelId, ChannelName, Operator};
use futures_util::{StreamExt, stream::FuturesUnordered};
use quorum::{Confirmed, MAJORITY, Origin, StoriesPage, Story, StoryCursor, StoryQuery};

use crate::{
    operator::with_retries,
    words::{Order, node_names},
};

pub struct Closed {
    pub node: String,
    pub id: ChannelId,
    pub order: Order,
    pub story: Story,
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
    /// Three replicas have read every close up to this block.
    read_to: u32,
}

pub enum Doubt {
    /// A story has this transaction in the block.
    OtherChain(Txid),
    Unread,
}

impl Stories {
    /// From the first three replicas that have read the whole period, or else from the three that have read most.
    pub async fn read(operator: &Operator, heights: &RangeInclusive<u32>) -> anyhow::Result<Self> {
        let gather = async {
            let mut asked =
                FuturesUnordered::from_iter(quorum::replicas().map(|it| told_by(operator, it, heights)));
            let mut told: Vec<StoriesPage> = Vec::new();
            while told.iter().filter(|one| one.read_to >= *heights.end()).count() < MAJORITY
                && let Some(answer) = asked.next().await
            {
                told.extend(answer);
            }
            told
        };
        let (mut told, names) = tokio::join!(gather, node_names(operator));
        ensure!(
            told.len() >= MAJORITY,
            "fewer than three replicas answer (`quorumwatch status` may say why)"
        );
        told.sort_by_key(|one| std::cmp::Reverse(one.read_to));
        told.truncate(MAJORITY);
        let mut all = Self { read_to: told[MAJORITY - 1].read_to, ..Self::default() };
        let mut fullest = BTreeMap::<ChannelName, (Origin, Option<Story>)>::new();
        for (channel, packed) in told.iter().flat_map(|one| &one.stories) {
            let (origin, story) = fullest.entry(*channel).or_default();
            (*origin, *story) = (origin.merged(packed.origin()), story.take().max(packed.unpack()));
        }
        for (ChannelName { node, id }, (origin, story)) in fullest {
            let node = names.get(&node).cloned().unwrap_or_else(|| node.to_string());
            story
                .into_iter()
                .for_each(|story| all.add(Closed { node: node.clone(), id, order: origin.into(), story }));
        }
        // A shared fee goes on the first row, which is the funder's.
        for parts in all.parts.values_mut() {
            parts.sort_by_key(|part| part.channel.story.holder_is_funder != Some(true));
        }
        Ok(all)
    }

    fn add(&mut self, channel: Closed) {
        let channel = Arc::new(channel);
        let Story { close, transactions, .. } = &channel.story;
        let theirs =
            transactions.iter().all(|one| one.txid != close.txid).then_some((close.txid, close.height, None));
        for (txid, height, ours) in
            transactions.iter().map(|one| (one.txid, one.height, Some(*one))).chain(theirs)
        {
            let txid = Txid::from_byte_array(txid);
            self.parts.entry(txid).or_default().push(Part { channel: channel.clone(), ours });
            self.by_height.entry(height).or_default().push(txid);
        }
    }

    pub fn parts(&self, txid: &Txid) -> &[Part] {
        self.parts.get(txid).map_or(&[], Vec::as_slice)
    }

    /// Any sign that the stories were not read from this block.
    pub fn doubt(&self, height: u32, txids: &[Txid]) -> Option<Doubt> {
        let mined = HashSet::<_>::from_iter(txids);
        let missing = self.by_height.get(&height).into_iter().flatten().find(|txid| !mined.contains(txid));
        missing.copied().map(Doubt::OtherChain).or((height > self.read_to).then_some(Doubt::Unread))
    }
}

/// All of one replica's pages.
async fn told_by(operator: &Operator, replica: u8, heights: &RangeInclusive<u32>) -> Option<StoriesPage> {
    let next = Some(StoryCursor::Unburied(ChannelName::MIN));
    let mut all = StoriesPage { stories: Vec::new(), next, read_to: u32::MAX };
    while let Some(from) = all.next {
        let query = StoryQuery { first: *heights.start(), last: *heights.end(), from };
        let StoriesPage { stories, next, read_to } =
            with_retries(|| operator.stories_of(replica, query)).await?;
        all.stories.extend(stories);
        (all.next, all.read_to) = (next, all.read_to.min(read_to));
    }
    Some(all)
}
