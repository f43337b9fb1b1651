//! What a replica asks of the shell around it.

use std::sync::Arc;

use channel::{ChannelName, Htlc, PastHtlc};
use quorum::{Address, Channel, Message, Write};

use crate::{Job, MarkRequest};

#[derive(Default)]
pub struct Effects {
    /// To be appended to the log, in order.
    pub writes: Vec<Write>,
    /// To be done at once.
    pub now: Vec<Action>,
    /// To be done only when every write so far, those of earlier effects too, is flushed.
    /// Doing one early loses funds.
    pub after_flush: Vec<Action>,
}

pub enum Action {
    /// May be dropped. A message to the replica's own number must be fed back to it like any other.
    Send(Address, Message),
    /// To be run off the replica's thread, in any order. May be dropped.
    Run(Job),
    Notify(Notice),
    /// Must be answered, and must hold nothing up meanwhile.
    Mark(MarkRequest),
}

/// For the chain watcher.
#[derive(Clone, Debug)]
pub enum Notice {
    Asked(crate::Asker, crate::Question),
    /// A look has ended. `view` merges a majority's records, and its tail is checked.
    /// `None` means that no majority answered.
    Looked {
        token: u64,
        id: ChannelName,
        view: Option<Arc<Channel>>,
        /// All that was written before the look began can be read. A hung disk does not wait for that.
        is_flushed: bool,
    },
    /// A trusted majority's view of a channel, which this replica has no room to store.
    Missed(Arc<Channel>),
    /// Part of a channel's history as one peer has it, which this replica has no room to store either.
    MissedHtlcs {
        id: ChannelName,
        htlcs: Vec<PastHtlc>,
    },
    /// All of a channel's received HTLCs that came after their preimage, and that nothing of ours rests on.
    LateHtlcs {
        id: ChannelName,
        htlcs: Vec<Htlc>,
    },
    /// Whether a majority takes updates.
    Saving(bool),
    Gossip {
        from: u8,
        bytes: Vec<u8>,
    },
    /// From now on none of our commitments may be published.
    ClusterBehind,
    /// Until this comes, no close may begin that nobody ordered. It comes at once unless all five had to rejoin.
    ProofWaitOver,
    /// Comes at least once in a run for each.
    AddedNode(channel::NodeId),
}
