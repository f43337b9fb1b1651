//! Making the pages of a peer's rejoin or sweep, a slice in each turn.
//!
//! All that a page says of this replica is taken when the request comes, and only the summaries are read later. A record
//! gives up nothing that was saved, so each lists at least what it would have listed then. The asker's copies are later
//! still, so it cannot tell such a page from one that was made at once and was slow to arrive.

use std::collections::VecDeque;

use quorum::{Address, Answer, Meta, Page, RecordId, RecordSummary, Scope};

use crate::{core::Core, job::ReplyTo, repair::source, trust::marks};

/// A rejoin's page. Each one waits for a flush and its turn behind the updates, so with shorter pages a returning
/// replica spends its time in queues.
pub const SCAN_CHANNELS: usize = 8192;
/// A rejoin's page from a replica that has only begun its own. After a blackout every page waits for the slowest
/// disk's flush, and this many channels need just one.
const BLACKOUT_CHANNELS: usize = 8 * SCAN_CHANNELS;
/// Listed in one step.
const SLICE: usize = 256;
/// Each peer awaits at most three. A request beyond that is dropped, and its sender asks again.
const MAX_DRAFTS: usize = 16;

#[derive(Default)]
pub(crate) struct Pages {
    drafts: VecDeque<Draft>,
}

struct Draft {
    reply: ReplyTo,
    /// Its `end` is where the next slice begins.
    page: Page,
    most: usize,
    /// How far this replica was trusted when it was asked. `None` is past the last record.
    trusted_before: Option<RecordId>,
}

impl Pages {
    pub fn begin(&mut self, core: &mut Core, reply: ReplyTo, scope: Scope) {
        let mut page = heading(core, reply.to);
        match if core.trusted.has_life() { scope } else { Scope::Heading } {
            Scope::Heading => core.answer(reply, Answer::Page(Page { is_heading: true, ..page })),
            Scope::Only(ids) => {
                core.turn.charge(ids.len());
                page.summaries = ids.iter().map(|id| RecordSummary::Channel(core.summary(*id))).collect();
                page.doubted = !ids.iter().all(|id| core.trusted.channel(*id));
                core.answer(reply, Answer::Page(page));
            }
            Scope::From(from) => {
                let is_repeat = |draft: &Draft| {
                    (draft.reply.to, draft.reply.id, draft.reply.vector) == (reply.to, reply.id, reply.vector)
                };
                if self.drafts.len() < MAX_DRAFTS && !self.drafts.iter().any(is_repeat) {
                    let most = if core.trusted.has_a_page() { SCAN_CHANNELS } else { BLACKOUT_CHANNELS };
                    let trusted_before = (!core.trusted.everything()).then(|| core.trusted.frontier());
                    page.summaries.reserve(most.min(core.image.channels.len()));
                    page.end = Some(from);
                    self.drafts.push_back(Draft { reply, page, most, trusted_before });
                }
                self.go_on(core);
            }
        }
    }

    pub fn go_on(&mut self, core: &mut Core) {
        while let Some(draft) = self.drafts.front_mut()
            && core.turn.spend(SLICE)
        {
            draft.list_slice(core);
            if let Some(draft) = self.drafts.pop_front_if(|draft| draft.is_finished()) {
                draft.send(core);
            }
        }
    }
}

impl Draft {
    fn list_slice(&mut self, core: &Core) {
        let Page { summaries, end, .. } = &mut self.page;
        let room = self.most - summaries.len();
        *end = end.and_then(|from| source::scan(core, from, room.min(SLICE), summaries));
    }

    /// Channels and values never share a page.
    fn is_finished(&self) -> bool {
        let Page { summaries, end, .. } = &self.page;
        let lists_values = summaries.first().map(|first| first.id().is_value());
        summaries.len() == self.most || end.is_none_or(|end| lists_values != Some(end.is_value()))
    }

    fn send(mut self, core: &mut Core) {
        let end = self.page.end;
        self.page.doubted = self.trusted_before.is_some_and(|frontier| end.is_none_or(|end| end > frontier));
        core.answer(self.reply, Answer::Page(self.page));
    }
}

fn heading(core: &Core, asker: Address) -> Page {
    let trusted_under = core.trusted.doubt().map_or(core.vector(), |doubt| doubt.trusted_under);
    let Meta { rejoined, excluded, .. } = core.image.meta;
    Page {
        summaries: Vec::new(),
        end: None,
        promises: core.image.nodes().collect(),
        doubted: true,
        is_heading: false,
        is_rejoining: !core.trusted.everything(),
        excluded,
        blank: core.is_lost(),
        damage: core.image.damage.clone(),
        rejoined: Box::new(rejoined),
        is_replaced: core.trusted.is_replaced(),
        vouching: marks::vouching(core),
        cold_start: core.image.meta.cold_start,
        last_vote: core.image.meta.last_vote,
        held: marks::newest_held(core),
        resumptions: Box::new(core.image.resumptions.clone()),
        askers_life: if let Address::Replica(peer) = asker {
            trusted_under.of(peer)
        } else {
            Default::default()
        },
    }
}
