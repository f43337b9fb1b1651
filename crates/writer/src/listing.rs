//! One page of channels from the pages of a majority, which between them hold every saved opening.

use std::collections::BTreeMap;

use quorum::{Answer, ChannelBrief};

use super::call::Call;

pub(super) fn merge(call: &Call, limit: u32) -> Vec<ChannelBrief> {
    let pages = || {
        call.poll.answers().filter_map(|(_, answer)| match answer {
            Answer::List(page) => Some(page),
            _ => None,
        })
    };
    // Past the end of a page, its replica may hold a channel that the others lack. An empty page has no end.
    let covered = pages().filter_map(|page| page.last()).map(|last| last.id).min();
    let mut merged = BTreeMap::new();
    for brief in pages().flatten().filter(|brief| Some(brief.id) <= covered) {
        let known = merged.entry(brief.id).or_insert(brief.clone());
        let sealed = known.sealed || brief.sealed;
        let close = known.close.newer(brief.close);
        let label = known.label.max(brief.label);
        if progress(brief) > progress(known) {
            *known = brief.clone();
        }
        known.close = close;
        known.label = label.filter(|_| !known.pruned);
        known.sealed = sealed && !known.pruned;
    }
    merged.into_values().take(limit as usize).collect()
}

/// A freeze may have passed over a later tail, so the frozen state outranks any number.
fn progress(brief: &ChannelBrief) -> impl Ord {
    (brief.pruned, brief.frozen, brief.seq, !brief.is_undecided, brief.holder_number)
}
