//! Showing what this replica holds. An unchecked tail goes through a job, which checks it first.

use channel::ChannelName;
use quorum::{
    Answer, ChainStatus, Cursor, GivenShares, Have, Listing, MAX_POINTS, RecordCopy, RecordId, RecordSummary,
    Refusal,
};

use crate::{
    close::on_chain::Findings,
    core::Core,
    job::{Export, ReplyTo, Work},
    repair::change_log::EXAMINED_PER_LISTING,
    serve::acceptor,
};

/// The most channels that one request may name, or one list holds.
pub(crate) const PAGE_CHANNELS: usize = 1024;
/// Listed at a time for a peer that has no place in the changes. Reading them in order takes about 100 µs.
const LISTED_CHANNELS: usize = 2 * PAGE_CHANNELS;
/// BOLT 3 numbers commitments with 48 bits.
const COMMITMENT_NUMBERS: u64 = 1 << 48;

pub(crate) fn keys(core: &mut Core, reply: ReplyTo, channel: ChannelName, first: u64, count: u32) {
    if count > MAX_POINTS || first.saturating_add(count.into()) > COMMITMENT_NUMBERS {
        let why = format!("at most {MAX_POINTS} points at a time, numbered below 2^48");
        return core.answer_now(reply, Answer::Refused(Refusal::BadRequest(why)));
    }
    let named = core.record(channel).payment_basepoint();
    // A channel that an earlier release opened has other keys, and this replica may have missed its opening.
    if named.is_none() && (core.is_lost() || !core.trusted.has_caught_up()) {
        return core.answer_now(reply, Answer::Doubted);
    }
    core.work_now(reply, Work::Keys { channel, named, first, count });
}

pub(crate) fn look(core: &mut Core, reply: ReplyTo, have: Have, trusted_only: bool) {
    if !trusted_only || core.vouches_for(reply, have.summary.id) {
        record(core, reply, have);
    }
}

pub(crate) fn record(core: &mut Core, reply: ReplyTo, have: Have) {
    let accepts = acceptor::accept_tail_again(core, have.summary.id);
    match export(core, &have) {
        Some(export) => core.work(reply, Work::Record { export, accepts }),
        None => {
            let gave = GivenShares::for_tail_of(&core.record(have.summary.id));
            core.answer(reply, Answer::Record { copy: None, accepts, gave })
        }
    }
}

pub(crate) fn copies(core: &mut Core, reply: ReplyTo, haves: Vec<(Have, u64)>) {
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
pub(crate) fn send_copies(core: &mut Core, reply: ReplyTo, mut answer: Answer) {
    for copy in answer.copies_mut() {
        let record = core.record(copy.record.id);
        if record.pruned {
            *copy = RecordCopy { record, history: Vec::new(), more_from: None, ..*copy };
        }
    }
    core.answer_now(reply, answer);
}

pub(crate) fn list(
    core: &mut Core,
    findings: &Findings,
    chain: &ChainStatus,
    reply: ReplyTo,
    from: ChannelName,
    limit: u32,
) {
    if !core.trusted.every_channel() {
        return core.answer_now(reply, Answer::Doubted);
    }
    let limit = PAGE_CHANNELS.min(limit as usize);
    // One read from a socket can hold many such requests. The client asks again in a millisecond.
    if !core.turn.spend(limit) {
        return core.answer_now(reply, Answer::Refused(Refusal::Overloaded));
    }
    let records = core.image.channels.starting_at(from).take_while(|record| record.id.node == from.node);
    let known = records.filter(|record| record.exists());
    let page =
        known.take(limit).map(|record| (record.clone(), findings.close(chain, record).in_brief())).collect();
    core.work(reply, Work::List(page));
}

pub(crate) fn unsettled(core: &mut Core, reply: ReplyTo) {
    let channels = core.unsettled.next_page(reply.node);
    if !channels.is_empty() {
        core.answer_now(reply, Answer::Unsettled(channels));
    }
}

pub(crate) fn changes(core: &mut Core, reply: ReplyTo, cursor: Cursor) {
    let restart = Cursor { run: core.run, index: core.changes.end(), scan_from: Some(RecordId::default()) };
    let cursor = if cursor.run == core.run { cursor } else { restart };
    let last_vote = core.image.meta.last_vote;
    let listing = match cursor.scan_from {
        Some(from) => {
            let mut summaries = Vec::with_capacity(LISTED_CHANNELS);
            let scan_from = scan(core, from, LISTED_CHANNELS, &mut summaries);
            Listing { summaries, next: Cursor { scan_from, ..cursor }, complete: false, last_vote }
        }
        None => match core.changes.since(cursor.index, core.now, |id| core.summary(id)) {
            Some((summaries, index, is_all)) => {
                // A doubted store may lack what was saved, so its word tells no peer that it has caught up.
                let complete = is_all && core.trusted.every_channel();
                Listing { summaries, next: Cursor { index, ..cursor }, complete, last_vote }
            }
            None => Listing { summaries: Vec::new(), next: restart, complete: false, last_vote },
        },
    };
    core.answer(reply, Answer::Changes(listing));
}

/// Whether a listing from `cursor` holds all that its sender has, even if that is too little to be `complete`.
pub(crate) fn is_last(listing: &Listing, cursor: Cursor) -> bool {
    let Cursor { index, .. } = listing.next;
    let is_of_changes = cursor.scan_from.is_none() && listing.next == Cursor { index, ..cursor };
    listing.complete || is_of_changes && index.saturating_sub(cursor.index) < EXAMINED_PER_LISTING as u64
}

fn export(core: &Core, have: &Have) -> Option<Export> {
    let id = have.summary.id;
    let record = core.image.channels.get(&id).filter(|_| core.summary(id).adds_to(&have.summary))?.clone();
    Some(Export { record, history_from: have.history_from, is_doubted: !core.trusted.channel(id) })
}

/// Adds summaries of one kind, channels or values, and returns the first record that did not fit.
pub(crate) fn scan(
    core: &Core,
    from: RecordId,
    most: usize,
    page: &mut Vec<RecordSummary>,
) -> Option<RecordId> {
    let values = &core.image.values;
    match from {
        RecordId::Channel(from) => {
            let mut summaries = core.summaries_from(from);
            page.extend(summaries.by_ref().take(most).cloned().map(RecordSummary::Channel));
            let next = summaries.next().map(|summary| RecordId::Channel(summary.id));
            next.or_else(|| values.iter().next().map(|value| RecordId::Value(value.id)))
        }
        RecordId::Value(from) => {
            let mut records = values.starting_at(from);
            page.extend(records.by_ref().take(most).map(|value| RecordSummary::Value(*value)));
            records.next().map(|value| RecordId::Value(value.id))
        }
    }
}
