//! What the cluster tells nodes and operators.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{ChannelId, ChannelName, Funding, NodeId, PaymentHash, Preimage};
use serde::{Deserialize, Serialize};

use crate::{Birth, Channel, CloseStatus, ConfirmedClose, Label, Origin, Story};

/// Something that a node should know. It may be told more than once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Event<C = ChannelName> {
    /// The channel is frozen for good, at this commitment of ours.
    Frozen {
        channel: C,
        holder_number: Option<u64>,
    },
    /// A spend of the funding output has confirmed. The txid is in wire order.
    FundingSpent {
        channel: C,
        txid: [u8; 32],
        by: Spender,
    },
    /// An HTLC that we offered on a closing channel is paid: the chain has shown its preimage, or the node has saved it.
    Preimage {
        channel: C,
        preimage: Preimage,
    },
    /// Everything of ours is claimed and buried.
    Resolved {
        channel: C,
    },
    Alarm {
        channel: Option<C>,
        text: String,
    },
    /// The node may now fail the HTLC upstream.
    HtlcFailed {
        channel: C,
        htlc: FailedHtlc,
    },
    /// The node may fail the HTLC upstream at the risk of that amount, to keep the incoming channel open.
    HtlcUnclaimed {
        channel: C,
        htlc: UnclaimedHtlc,
    },
}

impl Event {
    /// Whose it is. An alarm about the whole cluster is the first node's, whose events operators read too.
    pub fn node(&self) -> NodeId {
        match self {
            Self::Alarm { channel: None, .. } => NodeId::FIRST,
            Self::Alarm { channel: Some(channel), .. }
            | Self::Frozen { channel, .. }
            | Self::FundingSpent { channel, .. }
            | Self::Preimage { channel, .. }
            | Self::Resolved { channel }
            | Self::HtlcFailed { channel, .. }
            | Self::HtlcUnclaimed { channel, .. } => channel.node,
        }
    }

    /// As that node names its channels. `None` if it is another's.
    pub fn seen_by(self, node: NodeId) -> Option<Event<ChannelId>> {
        let own = |channel: ChannelName| channel.id_at(node);
        Some(match self {
            Self::Frozen { channel, holder_number } => {
                Event::Frozen { channel: own(channel)?, holder_number }
            }
            Self::FundingSpent { channel, txid, by } => {
                Event::FundingSpent { channel: own(channel)?, txid, by }
            }
            Self::Preimage { channel, preimage } => Event::Preimage { channel: own(channel)?, preimage },
            Self::Resolved { channel } => Event::Resolved { channel: own(channel)? },
            Self::Alarm { channel: None, text } => Event::Alarm { channel: None, text },
            Self::Alarm { channel: Some(channel), text } => {
                Event::Alarm { channel: Some(own(channel)?), text }
            }
            Self::HtlcFailed { channel, htlc } => Event::HtlcFailed { channel: own(channel)?, htlc },
            Self::HtlcUnclaimed { channel, htlc } => Event::HtlcUnclaimed { channel: own(channel)?, htlc },
        })
    }
}

/// Every HTLC with this hash and expiry that we offered on a channel, once the counterparty can no longer claim
/// any of them. What settles that is six blocks deep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct FailedHtlc {
    pub payment_hash: PaymentHash,
    pub cltv_expiry: u32,
    /// The close had no output for it. Otherwise we have taken that output back, by timeout or by penalty.
    pub is_absent: bool,
}

/// Every HTLC with this hash and expiry that we offered on a channel, if some output of theirs is still unspent when
/// their failure is due. Most often it is not worth its fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct UnclaimedHtlc {
    pub payment_hash: PaymentHash,
    pub cltv_expiry: u32,
    /// The most that the counterparty can still claim.
    pub claimable_sat: u64,
}

/// What has become of the HTLCs that we offered on a channel whose close is final. Each is sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unpaid {
    pub failed: Vec<FailedHtlc>,
    pub unclaimed: Vec<UnclaimedHtlc>,
    /// The hashes of the pending ones that the close lacks. Any preimage of the node's pays those.
    pub absent: Vec<PaymentHash>,
}

/// What the chain has shown of a channel.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OnChain {
    /// The output that it names as its funding is not its own.
    pub is_misfunded: bool,
    /// A spend of the funding output is six blocks deep, so an HTLC too small for an output is over.
    pub is_close_final: bool,
    /// Those of the HTLCs that we offered and that are paid: the close has shown the preimage, or lacks the HTLC.
    pub preimages: Vec<Preimage>,
    /// Sorted.
    pub failed_htlcs: Vec<FailedHtlc>,
    pub unclaimed_htlcs: Vec<UnclaimedHtlc>,
    /// No replica that answered has read the channel from today's chain. What is set above is true, but more may be.
    pub is_unknown: bool,
    /// It is unknown, but a replica is at work on it.
    pub is_being_read: bool,
    pub close: CloseStatus<Arc<Story>>,
    pub origin: Origin,
}

/// It is stored, so the order of the variants is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Spender {
    Holder,
    Counterparty,
    Revoked,
    Cooperative,
    Unknown,
}

impl Spender {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Holder => "our commitment",
            Self::Counterparty => "the peer's commitment",
            Self::Revoked => "a cheat: the peer's revoked commitment",
            Self::Cooperative => "a cooperative close",
            Self::Unknown => "an unknown transaction",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub enum Trust {
    Trusted,
    Doubted {
        /// The store is lost: empty, damaged, old or unwitnessed.
        blank: bool,
        /// The replicas whose answers the rejoin still lacks.
        awaiting: Vec<u8>,
        /// The channels that are trusted again so far.
        channels_trusted: u64,
        /// Three stores are empty, damaged or known to be old, so no rejoin is safe.
        too_many_lost: bool,
    },
}

/// One replica's account of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub replica: u8,
    /// The release that it runs. `None` from one that does not say.
    #[serde(default)]
    pub version: Option<String>,
    /// `None` while its store is empty and has joined no cluster.
    pub birth: Option<Birth>,
    pub trust: Trust,
    pub incarnation: u32,
    pub epoch: u32,
    /// Channels that take updates.
    pub open: u64,
    /// Channels with a seal and no certificate yet.
    pub sealed: u64,
    pub frozen: u64,
    pub pruned: u64,
    /// The saved updates of all unpruned channels, added up.
    pub updates_saved: u64,
    /// The node's values that are not empty.
    #[serde(default)]
    pub values: u64,
    #[serde(default)]
    pub value_bytes: u64,
    /// The added nodes that have any. Only an operator is told.
    #[serde(default)]
    pub nodes_with_values: Option<Vec<String>>,
    /// How much of its quota the node that is nearest to it has used.
    #[serde(default)]
    pub value_quota_percent: u64,
    /// The replica holds everything that was saved until this long ago. `None` until it first knows.
    pub lag_ms: Option<u64>,
    /// The other replicas that have answered it lately.
    pub live_peers: Vec<u8>,
    /// The replicas that it excludes. A reboot can do without one that two trusted peers exclude.
    #[serde(default)]
    pub excluded: Vec<u8>,
    pub chain: ChainStatus,
    pub disk: DiskStatus,
    pub settings: SettingsReport,
    #[serde(default)]
    pub vitals: Vitals,
    #[serde(default)]
    pub recovery: RecoveryStatus,
    #[serde(default)]
    pub history: HistoryReport,
}

impl Status {
    /// Whether the cluster has lost data, and so saves no update and signs no commitment.
    pub fn only_salvages(&self) -> bool {
        self.recovery.behind.is_some() || matches!(self.trust, Trust::Doubted { too_many_lost: true, .. })
    }
}

/// How near the open channels are to their limit of past HTLCs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct HistoryReport {
    /// The limit in force on this replica.
    pub max_past_htlcs: u64,
    pub channels_near_limit: u64,
    /// The name of the one among them that has had the most, and its count.
    pub fullest: Option<(String, u64)>,
}

impl HistoryReport {
    /// At half of the limit, an operator has as long to act as the channel has been open.
    pub fn is_near(past_htlcs: u64, max_past_htlcs: u64) -> bool {
        past_htlcs >= max_past_htlcs.div_ceil(2)
    }
}

/// Whether a replica's work is getting through. A release that does not say shows nothing wrong.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default)]
pub struct Vitals {
    /// Since the chain watcher last sent its heartbeat. Its part of the status is as old as this.
    pub watcher_silent_ms: u64,
    /// For how long channels have waited to be frozen while none was.
    pub freezer_stalled_ms: u64,
    /// The asker's own node, or for an operator any.
    pub node: NodeContact,
    /// The asker's node has a running writer, which is more than a client that waits to become it.
    pub hears_writer: bool,
    /// It is trusted far enough to take part in a takeover.
    pub gives_promises: bool,
    /// Its machine's clock, in Unix seconds.
    pub clock: Option<u64>,
    /// Why its bundle, as it is now, would stop its next start.
    pub start_obstacle: Option<String>,
    pub mark_left_behind: Option<crate::LeftMark>,
    /// As `marks` would spell it. A node checks its backup's keys against that.
    pub marks_at: Option<String>,
}

/// Whether the node's writer reaches a replica.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub enum NodeContact {
    /// It has only just come or gone.
    #[default]
    Unsettled,
    Steady,
    Absent,
}

/// What a replica knows of lost and doubled stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default)]
pub struct RecoveryStatus {
    /// Tells this run of the process from every other. `None` from a release that takes no decisions.
    pub run: Option<u64>,
    /// Its store is lost, and counts only once the operator has given `replace`.
    pub awaits_replace: bool,
    /// It gives way to a successor, once the other four are ready.
    pub is_draining: bool,
    /// The operator has, and the rejoin has not ended yet.
    pub is_replaced: bool,
    /// Its store is lost only for want of a durable witness, which the operator can make up for with `attest`.
    pub is_unwitnessed: bool,
    /// Too few stores are vouched for, and `attest` would vouch for this one.
    pub awaits_attest: bool,
    pub marks: crate::MarkStatus,
    /// While the highest of three trusted replicas' is the same, no images can have taken the stores' place.
    pub cold_start: (u32, u64),
    /// The replicas in which a disk has turned up that is newer than the one on which the cluster resumed.
    pub contested: Vec<u8>,
    /// The replicas of which two processes run.
    pub twins: Vec<u8>,
    /// The peers whose stores are of another cluster that the first release formed.
    pub strangers: Vec<u8>,
    /// The channel whose proof has shown this store to be behind, and so lost.
    pub behind: Option<String>,
    /// Channels whose commitment is proven to be revoked, and is never published.
    pub outdated_channels: u64,
    /// Those among them that have two histories.
    pub forked_channels: u64,
    /// The lowest names of those.
    pub first_forked: Vec<String>,
    /// How much longer closes that nobody ordered wait for a proof, after a blackout.
    pub proof_wait_ms: Option<u64>,
}

impl RecoveryStatus {
    pub fn alarms(&self) -> impl Iterator<Item = String> + use<> {
        self.loss_alarm().into_iter().chain(self.contest_alarm()).chain(self.fork_alarm())
    }

    fn contest_alarm(&self) -> Option<String> {
        self.contested.first().map(|replica| {
            format!(
                "The cluster resumed on an old image of replica {replica}, whose newer disk or mark has turned up. No update is \
                 saved, none of our commitments is published, and no store is overwritten. Follow the runbook for a \
                 lost cluster. If at most two machines were restored or lost, run `quorumwatch attest {replica} \
                 --not-rolled-back`."
            )
        })
    }

    fn fork_alarm(&self) -> Option<String> {
        let named = &self.first_forked;
        let rest = if self.forked_channels > named.len() as u64 { " and more" } else { "" };
        (self.forked_channels > 0).then(|| {
            format!(
                "Channels that have forked, since restored stores changed them before the loss was proven: {}. \
                 They are {}{rest}. Only their peers can close them.",
                self.forked_channels,
                named.join(", ")
            )
        })
    }

    fn loss_alarm(&self) -> Option<String> {
        match (&self.behind, self.outdated_channels) {
            (Some(channel), _) => Some(format!(
                "The cluster is behind: channel {channel} is proven to have had a later state than the stores hold. \
                 No update is saved and none of our commitments is published, on any channel."
            )),
            (None, 0) => None,
            (None, channels) => Some(format!(
                "Channels that have lost updates: {channels}. Our commitments there are revoked, so ask their \
                 peers to force-close."
            )),
        }
    }
}

/// What a replica makes of the settings that it and its peers name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct SettingsReport {
    /// The one that three replicas name, if it knows of any.
    pub sweep_address: Option<String>,
    /// The ids of the nodes that three replicas list.
    pub close_script_nodes: Vec<String>,
    /// For each setting that differs, a sentence that names the replicas. They are among the alarms too.
    pub differences: Vec<String>,
    /// Each replica's, as this one's file had them at its start.
    pub zones: Vec<String>,
}

impl Status {
    /// The one that three of these replicas name. One that is cut off from its peers may name an older one.
    pub fn agreed_sweep_address(statuses: &[Option<Self>]) -> Option<&str> {
        let named =
            || statuses.iter().flatten().filter_map(|status| status.settings.sweep_address.as_deref());
        named().find(|one| named().filter(|other| other == one).count() >= crate::MAJORITY)
    }

    /// Whether three of these replicas would sign a close of that node's to a channel's own close script.
    pub fn allow_close_scripts(statuses: &[Option<Self>], node: NodeId) -> bool {
        let allows = |status: &&Self| status.settings.close_script_nodes.contains(&node.to_string());
        statuses.iter().flatten().filter(allows).count() >= crate::MAJORITY
    }
}

/// The store's part of [`Status`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct DiskStatus {
    /// The log is not being flushed, so the replica gives no vote.
    pub is_hung: bool,
    /// What a flush has taken over the last few seconds.
    pub flush_ms: u32,
    /// What room is left is kept for freezes and facts.
    pub is_full: bool,
    /// The log has no spare segment, so it goes on in the reserve unless room is made.
    #[serde(default)]
    pub is_near_reserve: bool,
    /// Checkpoints have fallen behind the log, so values and copies from peers are tried again later.
    #[serde(default)]
    pub is_behind: bool,
    /// They have fallen further, so updates are too. Facts and freezes never are.
    #[serde(default)]
    pub is_far_behind: bool,
    /// The parts of the store with damage that is not mended yet.
    pub damaged: Vec<String>,
    /// How often damage has been found since the process started.
    pub damage_found: u64,
    /// How often every file has been verified since then.
    pub scrubs: u64,
    /// The witness is gone and cannot be written again, so a restart would take a rejoin.
    pub lacks_witness: bool,
    /// The witness is lacking for want of room.
    #[serde(default)]
    pub witness_folder_is_full: bool,
    /// Why the durable witness cannot be written. The disk then counts as hung.
    pub durable_witness_failure: Option<String>,
    /// Why the durable witness may lie on the store's own disk.
    #[serde(default)]
    pub witness_doubt: Option<String>,
    /// The store was found on a file system that takes no writes. The disk then counts as hung.
    #[serde(default)]
    pub is_read_only: bool,
    pub available_bytes: u64,
    /// The size of the file system. Zero until it is known.
    pub total_bytes: u64,
    /// What the channels' past HTLCs take.
    #[serde(default)]
    pub history_bytes: u64,
}

impl DiskStatus {
    /// The room that history has, used or free, once that is known. Other files do not count, since no limit stops those.
    pub fn room_for_history(&self) -> Option<u64> {
        (self.total_bytes > 0).then(|| self.history_bytes.saturating_add(self.available_bytes))
    }

    /// How many HTLCs that fail it can take from all peers together. `None` until history has half of its room.
    ///
    /// The last quarter is for payments that succeed. The rest lasts four weeks at the rate of the moment, and so for ever.
    pub fn unpaid_htlcs_an_hour(&self) -> Option<u64> {
        let room = self.room_for_history().filter(|_| self.history_bytes > self.available_bytes)?;
        // A forward is stored on two channels.
        let htlcs = self.available_bytes.saturating_sub(room / 4) / (2 * policy::BYTES_PER_PAST_HTLC);
        Some(htlcs / (28 * 24))
    }

    pub fn takes_updates(&self) -> bool {
        !self.is_hung && !self.is_full
    }
}

/// Whether a chain watcher may have anything left to claim.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub enum Prospect {
    /// Its release does not say, or it has yet to report.
    #[default]
    Untold,
    /// A scan is wanted, or a funding has yet to be looked up.
    Reading,
    /// An unspent output is ours, or could still become so.
    Unfinished,
    Finished,
}

/// The chain watcher's part of [`Status`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct ChainStatus {
    /// The last block processed. `None` until the chain first answers.
    pub height: Option<u32>,
    /// No deadline may be counted from that height.
    pub is_height_doubted: bool,
    /// The Bitcoin node answers, and is fit.
    pub reachable: bool,
    pub feerate_sat_vb: u64,
    /// It has not yet found and checked the fee wallet's coins, so it pays no fee and admits no forward.
    #[serde(default)]
    pub awaits_wallet: bool,
    pub fee_coins: u64,
    pub fee_reserve_sat: u64,
    /// The number and the sum of the fee coins in each power of two.
    pub fee_coin_sizes: Vec<(u64, u64)>,
    /// What the pending claims, and closing every channel that has HTLCs and claiming those, cost at today's rate.
    pub fee_reserve_needed_sat: u64,
    /// Those that are not resolved, on open channels and closed ones.
    pub pending_htlcs: u64,
    /// What the fee wallet should hold for them, and the size of their closes and claims.
    pub htlc_cover_sat: u64,
    pub htlc_cover_vb: u64,
    pub mass_close: policy::MassClose,
    /// The unpruned channels whose close has confirmed, or has no funding to spend.
    pub confirmed_closes: u64,
    /// Those of them that the peer closed with a revoked commitment.
    pub cheats: u64,
    /// Those of them that are buried, and wait only for fees low enough to claim something small.
    pub dormant_channels: u64,
    /// The output script of the fee wallet's address.
    pub fee_script: Vec<u8>,
    /// Transactions yet to confirm, and closed channels with an output of ours that is still locked.
    pub claims_pending: u64,
    #[serde(default)]
    pub prospect: Prospect,
    /// The earliest height by which one of those transactions should confirm.
    pub nearest_deadline: Option<u32>,
    pub claims_near_deadline: u64,
    pub alarms: Vec<String>,
    /// The same by the node whose channel they name, for the replica to show each node its own.
    #[serde(skip)]
    #[borsh(skip)]
    pub alarms_by_node: std::collections::BTreeMap<Option<NodeId>, Vec<String>>,
}

/// One line of a list of channels.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChannelBrief<C = ChannelName> {
    pub id: C,
    pub holder_number: Option<u64>,
    pub funding: Option<Funding>,
    pub to_holder_sat: u64,
    pub htlcs: u32,
    pub sealed: bool,
    pub frozen: bool,
    pub pruned: bool,
    /// Of the update that the figures are from.
    pub seq: Option<u64>,
    /// That update is not known to be saved.
    pub is_undecided: bool,
    pub close: CloseStatus<ConfirmedClose>,
    pub label: Option<Label>,
}

impl ChannelBrief {
    /// As that node names its channels. `None` if it is another's.
    pub fn seen_by(self, node: NodeId) -> Option<ChannelBrief<ChannelId>> {
        let Self {
            id,
            holder_number,
            funding,
            to_holder_sat,
            htlcs,
            sealed,
            frozen,
            pruned,
            seq,
            is_undecided,
            close,
            label,
        } = self;
        let id = id.id_at(node)?;
        Some(ChannelBrief {
            id,
            holder_number,
            funding,
            to_holder_sat,
            htlcs,
            sealed,
            frozen,
            pruned,
            seq,
            is_undecided,
            close,
            label,
        })
    }

    pub fn of(record: &Channel) -> Self {
        let state = record.current();
        let holder = state.and_then(|state| state.holder.as_ref()).map(|holder| &holder.commitment);
        Self {
            id: record.id,
            holder_number: holder.map(|commitment| commitment.number),
            funding: state.map(|state| state.params.funding),
            to_holder_sat: holder.map_or(0, |commitment| commitment.to_holder_sat),
            htlcs: holder.map_or(0, |commitment| commitment.htlcs.len() as u32),
            sealed: record.seal.is_some(),
            frozen: record.frozen().is_some(),
            pruned: record.pruned,
            seq: state.map(|state| state.seq),
            is_undecided: record.frozen().is_none()
                && state.is_some_and(|state| state.seq >= record.saved_count()),
            close: CloseStatus::Unknown.unless_pruned(record).in_brief(),
            label: record.label(),
        }
    }
}
