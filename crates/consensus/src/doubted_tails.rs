//! The tails that a store held when its rejoin began.

use std::{collections::BTreeMap, sync::Arc};

use channel::ChannelName;
use quorum::{Channel, Image, Stamp};

/// Those held when the rejoin began. A later copy may be of an update that is newer than the pages.
#[derive(Default)]
pub(super) struct DoubtedTails(pub BTreeMap<ChannelName, Stamp>);

impl DoubtedTails {
    pub fn all_in(image: &Image) -> Self {
        let stamp = |record: &Arc<Channel>| Some((record.id, record.tail.as_ref()?.stamp));
        Self(image.channels.unordered().filter_map(stamp).collect())
    }
}
