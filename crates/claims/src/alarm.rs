//! What an operator has to be told.

use std::collections::BTreeMap;
use std::fmt;
use std::mem::{Discriminant, discriminant};

use bitcoin::{Amount, Txid};
use channel::{ChannelName, NodeId};
use rustc_hash::FxHashMap;

/// Of each kind. It keeps the status small, however many channels are in trouble.
const MAX_LISTED: usize = 20;

/// Each is announced when it begins, and listed while it lasts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Alarm {
    // The tracker's.
    ChainUnreachable { cause: String },
    NodeUnfit { cause: String },
    LookUpsFail { cause: String },
    ScanFails { cause: String },
    CallFails { cause: String },
    Unexplained { channel: ChannelName, txid: Txid },
    Unchecked { channel: ChannelName, txid: Txid },
    OtherAddress { channel: ChannelName, txid: Txid },
    Unfunded { channel: ChannelName, cause: String },
    CannotFreeze { channels: u64, sat: u64, blocks_left: i64 },

    // The resolver's.
    TooFewCoins(Tally),
    PricedOut(Tally),
    ReserveShort { htlcs: u64, missing: Amount },

    // The broadcaster's.
    Late { claims: usize },
    Refused { cause: String },
}

/// Some claims, a sum that concerns them, and the first of their deadlines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tally {
    claims: usize,
    sat: u64,
    deadline: u32,
}

impl Tally {
    pub fn add(tally: &mut Option<Self>, sum: Amount, deadline: u32) {
        let so_far = tally.unwrap_or(Self { claims: 0, sat: 0, deadline });
        *tally = Some(Self {
            claims: so_far.claims + 1,
            sat: so_far.sat + sum.to_sat(),
            deadline: so_far.deadline.min(deadline),
        });
    }
}

/// What stays the same while an alarm's figures change.
pub(crate) type Subject = (Discriminant<Alarm>, Option<ChannelName>);

impl Alarm {
    pub fn channel(&self) -> Option<ChannelName> {
        match self {
            Self::Unexplained { channel, .. }
            | Self::Unchecked { channel, .. }
            | Self::OtherAddress { channel, .. }
            | Self::Unfunded { channel, .. } => Some(*channel),
            _ => None,
        }
    }

    pub fn subject(&self) -> Subject {
        (discriminant(self), self.channel())
    }
}

/// The lines for the status, which counts those that it has no room for.
pub(crate) fn listed(alarms: &[Alarm]) -> Vec<String> {
    let mut counts = FxHashMap::default();
    let fits = |alarm: &&Alarm| {
        *counts.entry(discriminant(*alarm)).and_modify(|count| *count += 1).or_insert(1) <= MAX_LISTED
    };
    let mut lines: Vec<_> = alarms.iter().filter(fits).map(Alarm::to_string).collect();
    let more = alarms.len() - lines.len();
    lines.extend((more > 0).then(|| format!("{more} more alarms about channels, which the log names")));
    lines
}

pub(crate) fn listed_by_node(alarms: &[Alarm]) -> BTreeMap<Option<NodeId>, Vec<String>> {
    let mut by_node = BTreeMap::<_, Vec<_>>::new();
    for alarm in alarms {
        by_node.entry(alarm.channel().map(|channel| channel.node)).or_default().push(alarm.clone());
    }
    by_node.into_iter().map(|(node, alarms)| (node, listed(&alarms))).collect()
}

impl fmt::Display for Alarm {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::ChainUnreachable { cause } => write!(f, "not watching the chain: {cause}"),
            Self::NodeUnfit { cause } => write!(f, "the Bitcoin node is unfit: {cause}"),
            Self::LookUpsFail { cause } => write!(f, "cannot look up spent outputs: {cause}"),
            Self::ScanFails { cause } => write!(f, "cannot scan for the fee wallet's coins: {cause}"),
            Self::CallFails { cause } => write!(f, "doing without {cause}"),
            Self::Unexplained { channel, txid } => {
                write!(f, "channel {channel} was closed by {txid}, which matches no known state in full")
            }
            Self::Unchecked { channel, txid } => write!(
                f,
                "channel {channel} was closed by {txid}, which cannot be explained without three trusted replicas"
            ),
            Self::OtherAddress { channel, txid } => write!(
                f,
                "channel {channel} was closed cooperatively by {txid}, to an address that is not the sweep address \
                 now: check that it is an earlier one"
            ),
            Self::Unfunded { channel, cause } => {
                write!(f, "channel {channel} is not funded: its funding output {cause}")
            }
            Self::CannotFreeze { channels, sat, blocks_left } => write!(
                f,
                "cannot freeze {channels} channels with HTLCs near their deadline: {sat} sat at risk, {} blocks {}",
                blocks_left.unsigned_abs(),
                if *blocks_left < 0 { "overdue" } else { "left" }
            ),

            Self::TooFewCoins(Tally { claims, sat, deadline }) => write!(
                f,
                "{claims} claims are waiting for fee coins: they need {sat} sat, and the first is due at height \
                 {deadline}. Add to the fee wallet"
            ),
            Self::PricedOut(Tally { claims, sat, deadline }) => write!(
                f,
                "{claims} claims are not worth the going fee rate, and wait for it to fall: they are for {sat} \
                 sat, and the first is due at height {deadline}"
            ),
            Self::ReserveShort { htlcs, missing } => write!(
                f,
                "the fee wallet cannot pay for the pending HTLCs: at the going rate, claiming all {htlcs} takes \
                 {} sat more than it holds",
                missing.to_sat()
            ),

            Self::Late { claims } => write!(f, "{claims} claims have missed their deadline"),
            Self::Refused { cause } => write!(f, "a claim cannot be sent: {cause}"),
        }
    }
}
