//! Following the chain: its blocks, and what they mean for each channel.

pub(crate) mod agreement;
mod alarms;
pub(crate) mod blocks;
pub(crate) mod channels;
pub(crate) mod deadlines;
pub(crate) mod follow;
pub(crate) mod identify;
pub(crate) mod index;
pub(crate) mod look_ups;
pub(crate) mod reviews;

use bitcoin::OutPoint;
use channel::ChannelId;
use quorum::Time;

use self::blocks::Follower;
use self::look_ups::LookUps;
use self::reviews::Reviews;
use crate::resolver::market::Market;

#[derive(Default)]
pub(crate) struct Tracker {
    follower: Follower,
    look_ups: LookUps,
    reviews: Reviews,
}

impl Tracker {
    /// Of the last block that has been read.
    pub fn height(&self) -> u32 {
        self.follower.height()
    }

    /// The height that deadlines may be counted from.
    pub fn trusted_height(&self) -> Option<u32> {
        self.follower.tip.map(|tip| tip.height)
    }

    pub fn is_reachable(&self, now: Time) -> bool {
        self.follower.is_reachable(now)
    }

    /// `None` while nothing may be sent.
    pub fn market(&self, now: Time) -> Option<Market> {
        self.follower.market(now)
    }

    /// As [`Tracker::ask`], for an output that a penalty may be waiting for.
    pub fn ask_first(&mut self, outpoint: OutPoint, channel: ChannelId) {
        self.look_ups.urgent.push_front((outpoint, Some(channel)));
    }

    /// Has the node asked what spent an output of a channel, or else of the fee wallet.
    pub fn ask(&mut self, outpoint: OutPoint, channel: Option<ChannelId>) {
        self.look_ups.urgent.push_back((outpoint, channel));
    }
}
