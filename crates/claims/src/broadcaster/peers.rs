//! Which replicas are able to send, and whose turn comes first. This steers work and is never relied on
//! for safety.

use std::time::Duration;

use bitcoin::OutPoint;
use bitcoin::hashes::Hash;
use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelName;
use quorum::{MAJORITY, REPLICAS, Time, replicas, turn};

use crate::plan::market::Quote;
use crate::tracker::agreement::ChainView;

const BEAT_EVERY: Duration = Duration::from_millis(100);
/// Long enough that a busy machine is not taken for dead. Penalties do not wait for it.
const SILENT_AFTER: Duration = Duration::from_millis(750);
/// Long enough for the others' nodes to restart, and little of a block.
const STAYS_UNABLE: Duration = Duration::from_secs(10);

/// What a watcher tells the others about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub(crate) height: u32,
    /// It reaches its Bitcoin node and a majority.
    pub(crate) able: bool,
    pub(crate) has_wallet: bool,
    /// It is working through a queue of broadcasts.
    pub(crate) sending: bool,
    /// Penalties are among them.
    pub(crate) punishing: bool,
    pub(crate) chain: ChainView,
    pub(crate) quote: Quote,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    heard: Option<Time>,
    /// When it last came back from silence.
    heard_since: Time,
    /// When it was last able, and level with us on the chain.
    able: Option<Time>,
    has_wallet: bool,
    sending: Time,
    punishing: Time,
    quote: Quote,
    height: u32,
}

/// The replicas that take turns at something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Rotation([bool; REPLICAS]);

impl Rotation {
    /// In the order in which they take turns at `subject`.
    pub fn in_turn(self, subject: ChannelName) -> impl Iterator<Item = u8> {
        let mut order = [None; REPLICAS];
        for replica in replicas().filter(|replica| self.0[usize::from(*replica)]) {
            order[usize::from(turn(subject, replica))] = Some(replica);
        }
        order.into_iter().flatten()
    }

    /// A coin passes down an order of its own, as a channel does, so no failure strands it.
    pub fn user_of(self, coin: OutPoint) -> Option<u8> {
        self.in_turn(ChannelName::of_first_node(fingerprint(coin))).next()
    }
}

/// 64 bits that tell outpoints apart, nearly always.
pub(crate) fn fingerprint(outpoint: OutPoint) -> u64 {
    let head = outpoint.txid.as_byte_array().first_chunk().expect("a txid has 32 bytes");
    u64::from_le_bytes(*head) ^ u64::from(outpoint.vout)
}

pub(crate) struct Peers {
    pub me: u8,
    /// When this replica read the last block.
    pub block_read: Time,
    peers: [Peer; REPLICAS],
    beat: Option<Time>,
    started: Time,
    /// When any other replica last said that it can send.
    other_able: Time,
}

impl Peers {
    pub fn new(me: u8, now: Time) -> Self {
        Self {
            me,
            block_read: Time::ZERO,
            peers: Default::default(),
            beat: None,
            started: now,
            other_able: now,
        }
    }

    /// Whether to send a heartbeat now. News does not wait. A yes is taken as done.
    pub fn take_beat(&mut self, now: Time, has_news: bool) -> bool {
        if self.beat.is_some_and(|beat| now > beat + SILENT_AFTER) {
            // It was this process that slept, so it knows as little as one that has just started.
            self.started = now;
        }
        let due = has_news || now >= self.next_beat();
        if due {
            self.beat = Some(now);
        }
        due
    }

    pub fn next_beat(&self) -> Time {
        self.beat.map_or(Time::ZERO, |beat| beat + BEAT_EVERY)
    }

    /// When this process started, or last woke from a pause.
    pub fn awake_since(&self) -> Time {
        self.started
    }

    /// Until the others have had time to speak, every claim and coin would seem to be ours.
    pub fn is_settled(&self, now: Time) -> bool {
        now >= self.started + 2 * BEAT_EVERY
    }

    /// Returns whether the peer has come back from silence.
    pub fn hear(&mut self, now: Time, from: u8, beat: Heartbeat, our_height: u32) -> bool {
        let Some(peer) = self.peers.get_mut(usize::from(from)) else { return false };
        let returned = !is_recent(peer.heard.replace(now), now);
        if returned {
            peer.heard_since = now;
        }
        if beat.able {
            self.other_able = now;
        }
        if !beat.able {
            peer.able = None;
        } else if beat.height >= our_height {
            peer.able = Some(now);
        }
        (peer.has_wallet, peer.quote, peer.height) = (beat.has_wallet, beat.quote, beat.height);
        if beat.sending {
            peer.sending = now;
        }
        if beat.punishing {
            peer.punishing = now;
        }
        returned
    }

    /// Those who can send. This replica counts itself: when it cannot, it starts nothing.
    pub fn senders(&self, now: Time) -> Rotation {
        self.rotation(|peer| is_recent(peer.able, now))
    }

    pub fn has_able_peer(&self, now: Time) -> bool {
        self.peers.iter().any(|peer| is_recent(peer.able, now))
    }

    /// Those who can send and have found the fee coins.
    pub fn spenders(&self, now: Time) -> Rotation {
        self.rotation(|peer| is_recent(peer.able, now) && peer.has_wallet)
    }

    /// Whether a majority has been there for a while, in which no other replica could send.
    pub fn is_only_sender(&self, now: Time) -> bool {
        now >= self.other_able + STAYS_UNABLE && self.has_heard_a_majority_for(STAYS_UNABLE, now)
    }

    /// What the others make of the fee market. Those without a majority count too: the first to regain one
    /// would otherwise bid on its own estimate alone.
    /// Each comes with the height that it is for.
    pub fn quotes(&self, now: Time) -> impl Iterator<Item = (Quote, u32)> {
        self.peers.iter().filter(move |peer| is_recent(peer.heard, now)).map(|peer| (peer.quote, peer.height))
    }

    pub fn has_heard_a_majority_for(&self, span: Duration, now: Time) -> bool {
        let is_steady = |peer: &&Peer| is_recent(peer.heard, now) && now >= peer.heard_since + span;
        1 + self.peers.iter().filter(is_steady).count() >= MAJORITY
    }

    pub fn last_sending(&self, replica: u8) -> Time {
        self.peers[usize::from(replica)].sending
    }

    pub fn last_punishing(&self, replica: u8) -> Time {
        self.peers[usize::from(replica)].punishing
    }

    fn rotation(&self, qualifies: impl Fn(&Peer) -> bool) -> Rotation {
        Rotation(std::array::from_fn(|replica| {
            replica == usize::from(self.me) || qualifies(&self.peers[replica])
        }))
    }
}

fn is_recent(then: Option<Time>, now: Time) -> bool {
    then.is_some_and(|then| now < then + SILENT_AFTER)
}
