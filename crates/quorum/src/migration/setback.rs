//! Disk formats 3 and 4 kept a *setback*: a proven loss, which the operator could accept.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelName;

use crate::{Change, Channel, Image, Lives, MAJORITY, Meta, Proven, ReplicaSet};

/// What is left of a store's last setback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Setback {
    /// There was none, or the newer stores returned.
    #[default]
    None,
    /// Such a store is refused.
    Open,
    /// The loss was accepted, and the channels of that time have yet to be marked.
    Accepted,
    /// They are marked, so a peer's late proof stops only its own.
    Marked,
}

const ANY_PROOF: Proven = Proven { saved_count: u64::MAX, revoked_count: u64::MAX };

impl Channel {
    pub fn is_from_before_an_accepted_loss(&self) -> bool {
        self.displaced == ANY_PROOF
    }
}

impl Setback {
    /// Whether the accepted loss may have taken the whole channel, which then has no record to mark.
    pub fn may_have_lost(self, view: &Channel) -> bool {
        self == Self::Marked && view.states().next().is_none()
    }
}

pub(super) fn read(version: u8, reader: &mut impl io::Read) -> io::Result<Setback> {
    type Stored = (u32, ChannelName, Proven, ReplicaSet, ReplicaSet, Option<Lives>);
    let Some((.., recovered, accepted_under)) = Option::<Stored>::deserialize_reader(reader)? else {
        return Ok(Setback::None);
    };
    if version >= 4 {
        let _forerunners = <[u32; 8]>::deserialize_reader(reader)?;
    }
    Ok(match accepted_under {
        Some(_) => Setback::Accepted,
        None if recovered.len() < MAJORITY => Setback::Open,
        None => Setback::None,
    })
}

/// Any channel that was open at the upgrade may have accepted any number of updates before the loss.
pub fn marks_for_setback(image: &Image) -> Vec<Change> {
    if image.meta.setback != Setback::Accepted {
        return Vec::new();
    }
    let mark = |record: &Arc<Channel>| Change::Merge {
        record: Channel { displaced: ANY_PROOF, ..Channel::empty(record.id) }.into(),
        history: Vec::new(),
    };
    let done = Change::Meta(Meta { setback: Setback::Marked, ..image.meta });
    image.channels.values().filter(|record| !record.pruned).map(mark).chain([done]).collect()
}
