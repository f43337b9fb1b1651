//! Showing what this replica holds. An unchecked tail goes through a job, which checks it first.

use channel::ChannelId;

use super::{acceptor, core::Core};
use crate::{
    Answer, Cursor, Have, Image, Listing, MAX_POINTS, Meta, Page, RecordCopy, RecordId, RecordSummary,
    Refusal, Scope, Summary,
    job::{Export, ReplyTo, Work},
};

/// A page takes about half a millisecond of the replica's thread.
pub(super) const PAGE_CHANNELS: usize = 1024;
/// Serving replicas list each other's channels whenever one fails or returns, so both ends hold up updates.
const LISTED_CHANNELS: usize = 2 * PAGE_CHANNELS;
/// A rejoin's page takes a few milliseconds. Each one waits for a flush and its turn behind the updates, so
/// with shorter pages a returning replica spends its time in queues.
pub const SCAN_CHANNELS: usize = 8192;
/// A rejoin's page from a replica that has only begun its own, and so has no updates to hold up. After a
/// blackout every page waits for the slowest disk's flush, and this many channels need just one.
const BLACKOUT_CHANNELS: usize = 8 * SCAN_CHANNELS;
/// BOLT 3 numbers commitments with 48 bits.
const COMMITMENT_NUMBERS: u64 = 1 << 48;

pub(super) fn keys(core: &mut Core, reply: ReplyTo, channel: ChannelId, first: u64, count: u32) {
    if count > MAX_POINTS || first.saturating_add(count.into()) > COMMITMENT_NUMBERS {
        let why = format!("at most {MAX_POINTS} points at a time, numbered below 2^48");
        return core.answer_now(reply, Answer::Refused(Refusal::BadRequest(why)));
    }
    core.work_now(reply, Work::Keys { channel, first, count });
}

pub(super) fn look(core: &mut Core, reply: ReplyTo, have: Have, trusted_only: bool) {
    if !trusted_only || core.vouches_for(reply, have.summary.id) {
        record(core, reply, have);
    }
}

pub(super) fn record(core: &mut Core, reply: ReplyTo, have: Have) {
    let accepts = acceptor::accept_tail_again(core, have.summary.id);
    match export(core, &have) {
        Some(export) => core.work(reply, Work::Record { export, accepts }),
        None => core.answer(reply, Answer::Record { copy: None, accepts }),
    }
}

pub(super) fn copies(core: &mut Core, reply: ReplyTo, haves: Vec<(Have, u64)>) {
    let haves = &haves[..haves.len().min(PAGE_CHANNELS)];
    let export = |(place, (have, updates_wanted)): (u32, &(Have, u64))| {
        let mut export = export(core, have)?;
        // A busy channel nearly always has a newer tail, whose check would cost as much as its update.
        if export.record.unchecked_tail().is_some() && export.record.saved_count() >= *updates_wanted {
            export.record = export.record.without_unchecked_tail().into();
        }
        Some((place, export))
    };
    let exports = (0..).zip(haves).filter_map(export).collect();
    core.work(reply, Work::Copies { exports, asked: haves.len() as u32 });
}

/// A channel that was pruned while its copy was being made may have lost rows, so its tombstone goes instead.
pub(super) fn send_copies(core: &mut Core, reply: ReplyTo, mut answer: Answer) {
    let copies = match &mut answer {
        Answer::Record { copy, .. } => copy.as_mut_slice(),
        Answer::Copies { copies, .. } => copies,
        _ => &mut [],
    };
    for copy in copies {
        let record = core.record(copy.record.id);
        if record.pruned {
            *copy = RecordCopy { record, history: Vec::new(), more_from: None };
        }
    }
    core.answer_now(reply, answer);
}

pub(super) fn list(core: &mut Core, reply: ReplyTo, from: ChannelId, limit: u32) {
    if !core.trusted.every_channel() {
        return core.answer_now(reply, Answer::Doubted);
    }
    let records = core.image.channels.starting_at(from);
    let known = records.filter(|record| record.exists());
    let page = known.take(PAGE_CHANNELS.min(limit as usize)).cloned().collect();
    core.work(reply, Work::List(page));
}

pub(super) fn unsettled(core: &mut Core, reply: ReplyTo) {
    let channels = core.unsettled.next_page();
    if !channels.is_empty() {
        core.answer_now(reply, Answer::Unsettled(channels));
    }
}

pub(super) fn changes(core: &mut Core, reply: ReplyTo, cursor: Cursor) {
    let restart = Cursor { run: core.run, index: core.changes.end(), scan_from: Some(RecordId::default()) };
    let cursor = if cursor.run == core.run { cursor } else { restart };
    let listing = match cursor.scan_from {
        Some(from) => {
            let (summaries, scan_from) = scan(core, from, LISTED_CHANNELS);
            Listing { summaries, next: Cursor { scan_from, ..cursor }, complete: false }
        }
        None => match core.changes.since(cursor.index, core.now) {
            Some((summaries, index, complete)) => {
                Listing { summaries, next: Cursor { index, ..cursor }, complete }
            }
            None => Listing { summaries: Vec::new(), next: restart, complete: false },
        },
    };
    core.answer_now(reply, Answer::Changes(listing));
}

pub(super) fn page(core: &mut Core, reply: ReplyTo, scope: Scope) {
    let (summaries, end, trusted) = match scope {
        Scope::From(from) => {
            let most = if core.trusted.has_a_page() { SCAN_CHANNELS } else { BLACKOUT_CHANNELS };
            let (summaries, end) = scan(core, from, most);
            (summaries, end, core.trusted.all_before(end))
        }
        Scope::Only(ids) => {
            let summaries =
                ids.iter().map(|id| RecordSummary::Channel(Summary::of(&core.record(*id)))).collect();
            (summaries, None, ids.iter().all(|id| core.trusted.channel(*id)))
        }
    };
    let Meta { promised, announced, blank, rejoined, excluded, setback, .. } = core.image.meta;
    let page = Page {
        summaries,
        end,
        promised,
        announced,
        doubted: !trusted,
        is_rejoining: !core.trusted.everything(),
        excluded,
        blank,
        rejoined: Box::new(rejoined),
        is_replaced: core.is_replaced,
        setback: setback.map(Box::new),
    };
    core.answer(reply, Answer::Page(page));
}

fn export(core: &Core, have: &Have) -> Option<Export> {
    let record = core.image.channels.get(&have.summary.id)?;
    let adds = Summary::of(record).adds_to(&have.summary);
    adds.then(|| Export { record: record.clone(), history_from: have.history_from })
}

/// One page of summaries, and the first record that did not fit. Channels and values never share a page.
fn scan(core: &Core, from: RecordId, most: usize) -> (Vec<RecordSummary>, Option<RecordId>) {
    let Image { channels, values, .. } = &core.image;
    match from {
        RecordId::Channel(from) => {
            let mut records = channels.starting_at(from);
            let page = records.by_ref().take(most).map(|record| RecordSummary::Channel(Summary::of(record)));
            let (summaries, next) =
                (page.collect(), records.next().map(|record| RecordId::Channel(record.id)));
            (summaries, next.or_else(|| values.iter().next().map(|value| RecordId::Value(value.id))))
        }
        RecordId::Value(from) => {
            let mut records = values.starting_at(from);
            let page = records.by_ref().take(most).map(|value| RecordSummary::Value(value.summary()));
            (page.collect(), records.next().map(|value| RecordId::Value(value.id)))
        }
    }
}
