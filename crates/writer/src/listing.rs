//! One page of channels from the pages of a majority, which between them hold every saved opening.

use std::{collections::BTreeMap, sync::Arc};

use channel::{ChannelName, ChannelParams};
use quorum::{Answer, ChannelBrief};

use super::call::Call;

pub(super) fn merge(call: &Call, limit: u32) -> Vec<ChannelBrief> {
    let pages = || {
        call.answers().filter_map(|(_, answer)| match answer {
            Answer::List(page) => Some(page),
            _ => None,
        })
    };
    // Past the end of a page, its replica may hold a channel that the others lack. An empty page has no end.
    let covered = pages().filter_map(|page| page.last()).map(|last| last.id).min();
    let mut briefs = Vec::from_iter(pages().flatten().filter(|brief| Some(brief.id) <= covered));
    briefs.sort_by_key(|brief| brief.id);
    briefs.chunk_by(|one, other| one.id == other.id).take(limit as usize).map(newest).collect()
}

/// A saved opening never changes, so one replica's word for it is enough.
pub(super) fn openings(call: &Call) -> BTreeMap<ChannelName, Arc<ChannelParams>> {
    let known = call.answers().filter_map(|(_, answer)| match answer {
        Answer::Openings(openings) => Some(openings),
        _ => None,
    });
    known.flatten().cloned().collect()
}

/// What the replicas know of one channel between them.
fn newest(briefs: &[&ChannelBrief]) -> ChannelBrief {
    let mut known = briefs[0].clone();
    for &brief in briefs {
        let sealed = known.sealed || brief.sealed;
        let close = known.close.newer(brief.close);
        if progress(brief) > progress(&known) {
            known = brief.clone();
        }
        known.close = close;
        known.sealed = sealed && !known.pruned;
    }
    known
}

/// A freeze may have passed over a later tail, so the frozen state outranks any number.
fn progress(brief: &ChannelBrief) -> impl Ord {
    (brief.pruned, brief.frozen, brief.seq, !brief.is_undecided, brief.holder_number)
}
