//! What waits for the node's attention.

use std::{
    collections::{HashSet, VecDeque},
    fmt, mem,
};

use lightning::{ln::types::ChannelId, types::payment::PaymentPreimage, util::wakers::Notifier};
use parking_lot::Mutex;

use crate::convert::LdkName;

/// More than a mass close makes. Past it the oldest are dropped, and LDK still learns from the chain.
const MAX_NOTICES: usize = 1 << 18;

/// Something that the node should know. It may be told again after a restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The cluster is force-closing the channel, for an operator or a deadline. LDK has been told.
    Frozen { channel: ChannelId },
    /// The cluster refused the channel for good. LDK has been told to close it.
    Refused { channel: ChannelId, cause: String },
    /// The node's state is an old backup. It gets no signature on any channel, and must stop. Start from the
    /// right state, or with [`Guard::open_to_recover`](crate::Guard::open_to_recover). With a channel of zeros, a
    /// plain start tells.
    Behind { channel: ChannelId },
    /// The peer claimed an HTLC on chain. LDK and the cluster use the preimage on every other channel.
    Preimage { channel: ChannelId, preimage: PaymentPreimage },
    /// The cluster needs its operator.
    Alarm { text: String },
    /// Another node has connected with the same bundle. This one gets nothing more, and must stop.
    Fenced,
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Frozen { channel } => write!(f, "the cluster is closing channel {channel}"),
            Self::Refused { channel, cause } => write!(f, "the cluster refused channel {channel}: {cause}"),
            Self::Behind { channel } if channel.is_zero() => {
                f.write_str("the node is ahead of its cluster or its block source, so it must start again")
            }
            Self::Behind { channel } => write!(f, "the node's state of channel {channel} is an old backup"),
            Self::Preimage { channel, .. } => write!(f, "an HTLC of channel {channel} was claimed on chain"),
            Self::Alarm { text } => write!(f, "the cluster raised an alarm: {text}"),
            Self::Fenced => f.write_str("another node has taken over the cluster, so this one must stop"),
        }
    }
}

#[derive(Default)]
pub(crate) struct Unread {
    /// Channels for which LDK should ask its signer again.
    pub answered: HashSet<LdkName>,
    /// Channels that LDK has to close, if it has not yet.
    pub closed: Vec<LdkName>,
    /// Each with the channel that LDK has to close for it.
    pub notices: VecDeque<(Notice, Option<LdkName>)>,
}

pub(crate) struct News {
    unread: Mutex<Unread>,
    pub notifier: Notifier,
}

impl News {
    pub fn new() -> Self {
        Self { unread: Mutex::default(), notifier: Notifier::new() }
    }

    pub fn answered(&self, channel: LdkName) {
        self.unread.lock().answered.insert(channel);
        self.notifier.notify();
    }

    pub fn close_quietly(&self, channel: LdkName) {
        self.unread.lock().closed.push(channel);
    }

    pub fn tell(&self, notice: Notice) {
        self.push((notice, None));
    }

    pub fn tell_ended(&self, name: LdkName, notice: impl FnOnce(ChannelId) -> Notice) {
        self.push((notice(name.0), Some(name)));
    }

    fn push(&self, notice: (Notice, Option<LdkName>)) {
        let mut unread = self.unread.lock();
        if unread.notices.back() == Some(&notice) {
            return;
        }
        if unread.notices.len() == MAX_NOTICES {
            unread.notices.pop_front();
        }
        unread.notices.push_back(notice);
        drop(unread);
        self.notifier.notify();
    }

    pub fn take(&self) -> Unread {
        mem::take(&mut self.unread.lock())
    }
}
