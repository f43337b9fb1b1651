//! The funding key's signatures on the announcements of public channels.
//!
//! LDK cannot defer that call, and makes it for channel after channel with the manager locked. But it asks again at
//! the next block or reconnect if it gets none. So they are fetched in the background, ahead of need if possible.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use channel::{Announcement, ChannelId, ChannelParams, Signature};
use lightning::{
    ln::{
        channelmanager::AChannelManager,
        msgs::{ChannelMessageHandler, UnsignedChannelAnnouncement},
    },
    routing::gossip::NodeId,
    util::ser::Writeable,
};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::desk::Desk;

/// LDK announces a channel at this depth.
const CONFIRMATIONS: u32 = 6;
/// Few enough that the channels' steps do not queue behind them.
const FETCHES_AT_ONCE: usize = 16;
/// When several blocks come at once, a new channel's signature is wanted before it can be fetched. LDK then waits
/// rather than lose a block, but for no longer than the first of these in each of the second.
const PATIENCE: Duration = Duration::from_millis(500);
const PATIENCE_RENEWS: Duration = Duration::from_secs(10);

type Fetch = watch::Receiver<Option<Signature>>;

pub(crate) struct Announcing {
    fetches: Mutex<HashMap<ChannelId, (Announcement, Fetch)>>,
    turns: Semaphore,
    allowance: Mutex<Allowance>,
    /// The height at which the manager's channels were last looked through.
    looked_at: Mutex<Option<u32>>,
}

impl Default for Announcing {
    fn default() -> Self {
        let (fetches, allowance, looked_at) = Default::default();
        Self { fetches, turns: Semaphore::new(FETCHES_AT_ONCE), allowance, looked_at }
    }
}

impl Announcing {
    pub fn is_fetching(&self) -> bool {
        self.fetches.lock().values().any(|(_, fetch)| fetch.borrow().is_none())
    }

    pub fn forget(&self, id: ChannelId) {
        self.fetches.lock().remove(&id);
    }
}

/// Only the time that LDK has spent waiting counts against it.
#[derive(Default)]
struct Allowance {
    since: Option<Instant>,
    spent: Duration,
}

impl Allowance {
    fn left(&mut self, now: Instant) -> Duration {
        if self.since.is_none_or(|since| now > since + PATIENCE_RENEWS) {
            *self = Self { since: Some(now), spent: Duration::ZERO };
        }
        PATIENCE.saturating_sub(self.spent)
    }
}

pub(crate) fn encode(announcement: &UnsignedChannelAnnouncement) -> Option<Announcement> {
    announcement.encode().try_into().ok().map(Announcement)
}

impl Desk {
    /// Never waits for a channel from before the start.
    pub fn announcement_signature(
        self: &Arc<Self>,
        id: ChannelId,
        announcement: Announcement,
        is_new_channel: bool,
    ) -> Option<Signature> {
        let mut fetch = self.fetch_announcement(id, announcement);
        let ready = *fetch.borrow();
        if ready.is_some() || !is_new_channel {
            return ready;
        }
        let began = Instant::now();
        let patience = Some(self.announcing.allowance.lock().left(began)).filter(|left| !left.is_zero())?;
        let outcome = fetch.clone();
        let fetched = async move { fetch.wait_for(Option::is_some).await.map(drop).or(Ok(())) };
        drop(self.cluster.block_on_within(patience, fetched));
        self.announcing.allowance.lock().spent += began.elapsed();
        *outcome.borrow()
    }

    fn fetch_announcement(self: &Arc<Self>, id: ChannelId, announcement: Announcement) -> Fetch {
        let mut fetches = self.announcing.fetches.lock();
        if let Some((_, fetch)) = fetches.get(&id).filter(|(asked, _)| *asked == announcement) {
            return fetch.clone();
        }
        let ((answer, fetch), desk) = (watch::channel(None), self.clone());
        fetches.insert(id, (announcement, fetch.clone()));
        self.cluster.runtime.spawn(async move {
            let _turn = desk.announcing.turns.acquire().await;
            match desk.cluster.insist(|writer| writer.sign_announcement(id, announcement)).await {
                Ok(signature) => drop(answer.send_replace(Some(signature))),
                Err(_) => desk.announcing.forget(id),
            }
        });
        fetch
    }

    /// Once for each block, fetches the signatures of the public channels that are nearing their announcement.
    pub fn prepare_announcements(self: &Arc<Self>, manager: &impl AChannelManager) {
        let manager = manager.get_cm();
        let height = Some(manager.current_best_block().height);
        if std::mem::replace(&mut *self.announcing.looked_at.lock(), height) == height {
            return;
        }
        let Some(&chain_hash) = manager.get_chain_hashes().unwrap_or_default().first() else { return };
        for ldk in manager.list_channels() {
            if ldk.is_announced
                && ldk.confirmations <= Some(CONFIRMATIONS)
                && let Some(short_channel_id) = ldk.short_channel_id
                && let Some(channel) = ldk.funding_redeem_script.and_then(|it| self.funded_by(&it.to_p2wsh()))
                && let Some(params) = channel.ledger.lock().params.clone()
            {
                let nodes = [manager.get_our_node_id(), ldk.counterparty.node_id].map(NodeId::from);
                let announcement = ends(nodes, &params).and_then(|[first, second]| {
                    encode(&UnsignedChannelAnnouncement {
                        features: manager.channel_features(),
                        chain_hash,
                        short_channel_id,
                        node_id_1: first.0,
                        node_id_2: second.0,
                        bitcoin_key_1: first.1,
                        bitcoin_key_2: second.1,
                        excess_data: Vec::new(),
                    })
                });
                announcement.into_iter().for_each(|it| drop(self.fetch_announcement(channel.id, it)));
            }
        }
    }
}

/// Each end's node and funding key, in the order of BOLT 7.
fn ends([us, peer]: [NodeId; 2], params: &ChannelParams) -> Option<[(NodeId, NodeId); 2]> {
    let [ours, theirs] =
        [params.holder, params.counterparty].map(|end| NodeId::from_slice(&end.keys.funding.0));
    let mut ends = [(us, ours.ok()?), (peer, theirs.ok()?)];
    ends.sort();
    Some(ends)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_wait_leaves_the_next_channel_the_rest_of_the_allowance() {
        let (mut allowance, start) = (Allowance::default(), Instant::now());
        assert_eq!(allowance.left(start), PATIENCE);
        allowance.spent += PATIENCE / 5;
        assert_eq!(allowance.left(start + PATIENCE_RENEWS / 2), PATIENCE * 4 / 5);
        assert_eq!(allowance.left(start + PATIENCE_RENEWS * 2), PATIENCE);
    }
}
