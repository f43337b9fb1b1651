//! What the journal and the host's notes hold. The journal must outlive a crash, and cannot live in the cluster,
//! which it may have to prove old.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::{
    Announcement, ChannelId, ChannelParams, HolderCommitment, OwnFees, Point, Revocation, Signature, Step,
};

use crate::protocol::peer::BoltId;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The channels that the node had at its first start with the connector. `None` until then.
    pub unguarded: Option<BTreeSet<BoltId>>,
    /// The `cltv_expiry_delta` that the last run stated.
    pub delta: Option<u16>,
    pub recovery: Recovery,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Recovery {
    #[default]
    Never,
    /// Its entries are being written. A part of them could make the old database pass for level.
    UnderWay,
    Done,
    /// The cluster is behind, and every channel is left to its peer.
    WithoutCluster,
}

/// What the operator has told this host's starts to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    #[default]
    None,
    Recover,
    RecoverWithoutCluster,
}

/// What this host knows, whichever database it starts on.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Notes {
    pub order: Order,
    /// From a recovery on, any unguarded channel may be at a commitment that is revoked.
    pub has_recovered: bool,
    /// The unguarded channels that have revoked a commitment since, so that this host knows their newest again.
    pub agreed: BTreeSet<BoltId>,
    /// Until then it knows of no revocation, and only the cluster can show a database to be old.
    pub has_been_level: bool,
}

impl Notes {
    pub fn doubts(&self, unguarded: BoltId) -> bool {
        self.has_recovered && !self.agreed.contains(&unguarded)
    }
}

/// One guarded channel.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub id: ChannelId,
    /// Its row in the node's database. After a crash or a restore, another channel may get the same.
    pub dbid: Option<u64>,
    pub params: Arc<ChannelParams>,
    pub close_to: Vec<u8>,
    /// Our newest commitment. The node's database gets it next, and the cluster last.
    pub validated: Option<Validated>,
    /// The txid of the one before.
    pub previous: Option<[u8; 32]>,
    /// The last two that the cluster has released, oldest first. A reconnect can ask for either.
    pub secrets: Vec<Revocation>,
    /// The last few cooperative closes that the cluster has signed, by txid.
    pub closes: Vec<([u8; 32], Signature)>,
    pub announcement: Option<(Announcement, Signature)>,
    /// It is never resumed, so it does not matter what the database has of it.
    pub is_abandoned: bool,
    /// Ours, around the newest commitment. Without its point, `onchaind` follows no claim.
    pub points: BTreeMap<u64, Point>,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Validated {
    pub txid: [u8; 32],
    pub holder: Arc<HolderCommitment>,
    pub own_fee_sat: u64,
}

impl Validated {
    pub fn number(&self) -> u64 {
        self.holder.commitment.number
    }

    pub fn step(&self) -> Step {
        let own_fees = OwnFees { holder: Some(self.own_fee_sat), counterparty: None };
        Step { holder: Some(self.holder.clone()), own_fees, ..Step::default() }
    }
}

impl Entry {
    pub fn new(id: ChannelId, dbid: Option<u64>, params: Arc<ChannelParams>, close_to: Vec<u8>) -> Self {
        let (validated, previous, secrets, closes, announcement, points) = Default::default();
        Self {
            id,
            dbid,
            params,
            close_to,
            validated,
            previous,
            secrets,
            closes,
            announcement,
            is_abandoned: false,
            points,
        }
    }

    pub fn bolt_id(&self) -> BoltId {
        BoltId::of(&self.params.funding)
    }

    /// The number of our commitment with this txid, if it is one of the last two.
    pub fn number_of(&self, txid: [u8; 32]) -> Option<u64> {
        let newest = self.validated.as_ref()?;
        let age = [Some(newest.txid), self.previous].iter().position(|known| *known == Some(txid))?;
        newest.number().checked_sub(age as u64)
    }
}
