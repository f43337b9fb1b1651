//! The mark that a replica keeps outside the five machines, by which a store shows after a reboot that it is no image.
//!
//! A replica that may vote swaps a new token into its slot's object once a period. After a reboot a store *passes* if
//! the object holds one of its two tokens, and is vouched for once it has swapped in another. No answer waits for any of it.

mod io;
mod lease;
mod object;

use std::time::Duration;

use quorum::{Change, LastVote, MarkStatus, Meta, Tenancy, Time, Token, Tokens, Vouching};

pub use self::io::{MarkCall, MarkReply, MarkRequest, ObjectVersion};
pub(crate) use self::lease::keep_time;
use self::{lease::Lease, object::Mark};
use crate::{
    Action, Replica,
    core::Core,
    trust::{
        rejoin_quorum::Lack,
        trusted::{Evidence, Trusted},
    },
};

/// The longest pause after a failure while a last mark is owed, whatever the period.
const RETRY_LAST_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct Marks {
    /// `None` without a bucket.
    pub period: Option<Duration>,
    lease: Lease,
    /// As last read or written. `None` while a put leaves that open, and before the first read.
    object: Option<Object>,
    /// The newest that any read has shown. It outlasts a bucket that is emptied or put back.
    last_vote: LastVote,
    /// The object held one of the store's tokens at the last read, if there was one.
    passed: Option<bool>,
    /// What the store held when it was attested, until a mark has been found to check the operator's word by.
    attested: Option<LastVote>,
    /// That read told of a later vote. The store then stays out, since its peers may have copied its past.
    pub is_refuted: bool,
    awaited: Option<(u64, Option<Mark>)>,
    read_at: Time,
    /// When this run drew its newest token, and the newest that the bucket has confirmed.
    drawn_at: Option<Time>,
    confirmed: Option<Time>,
    last: LastMark,
    /// No message comes in or goes out any more.
    is_stopping: bool,
    started_at: Time,
    has_had_a_reply: bool,
    /// Each lasts until a call of its kind succeeds.
    read_failure: Option<String>,
    put_failure: Option<String>,
    /// One failure may only be the last run's put, which landed after this run's read.
    has_failed_again: bool,
    surprises: u64,
}

/// The mark of a store that will vote no more. It is tried until it lands.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LastMark {
    Unwanted,
    Wanted,
    Drawn,
    Landed,
}

struct Object {
    /// `None` if it is another's, or damaged.
    token: Option<Token>,
    version: Option<ObjectVersion>,
}

impl Marks {
    pub fn new(tokens: &Tokens, now: Time) -> Self {
        Self {
            period: None,
            lease: Lease::new(tokens, now),
            object: None,
            last_vote: LastVote::default(),
            passed: None,
            attested: None,
            is_refuted: false,
            awaited: None,
            read_at: now,
            drawn_at: None,
            confirmed: None,
            last: LastMark::Unwanted,
            is_stopping: false,
            started_at: now,
            has_had_a_reply: false,
            read_failure: None,
            put_failure: None,
            has_failed_again: false,
            surprises: 0,
        }
    }

    /// Whether the bucket has had its chance to expose the store.
    fn has_looked(&self) -> bool {
        self.period.is_none() || self.has_had_a_reply
    }

    fn failure(&self) -> Option<&String> {
        self.read_failure.as_ref().or(self.put_failure.as_ref())
    }

    fn owes_last(&self) -> bool {
        matches!(self.last, LastMark::Wanted | LastMark::Drawn)
    }

    /// The newest vote of which the slot's mark has told.
    pub fn last_vote(&self) -> LastVote {
        self.last_vote
    }
}

pub(crate) fn vouching(core: &Core) -> Vouching {
    match core.trusted.doubt().map(|doubt| doubt.evidence) {
        None => Vouching::Memory,
        Some(_) if is_wholly_lost(core) || !core.marks.has_looked() => Vouching::Nothing,
        Some(Evidence::Vouched(vouching)) => vouching,
        Some(_) if core.marks.passed == Some(true) && core.image.tokens.is_proven => Vouching::Passes,
        Some(_) => Vouching::Nothing,
    }
}

fn is_wholly_lost(core: &Core) -> bool {
    core.trusted.has(Evidence::Unwitnessed) || (core.image.meta.blank && core.image.damage.is_none())
}

/// It lifts no loss but the want of a witness.
pub(crate) fn attest(core: &mut Core) {
    if core.trusted.has(Evidence::Unwitnessed) || core.trusted.has(Evidence::Unvouched) {
        let is_whole = core.trusted.has(Evidence::Unwitnessed) || !core.image.meta.blank;
        let is_unchecked =
            is_whole && core.image.damage.is_none() && core.marks.last_vote == LastVote::default();
        core.marks.attested = is_unchecked.then(|| newest_held(core));
        core.trusted.set_evidence(Evidence::Vouched(Vouching::Operator));
    }
}

pub(crate) fn awaits_attest(core: &Core) -> bool {
    let would_help = match core.trusted.lack() {
        Some(Lack::Vouchers) => vouching(core) == Vouching::Nothing,
        Some(Lack::Claims) => {
            !vouching(core).is_vouched() && core.marks.failure().is_some() && core.marks.has_failed_again
        }
        Some(Lack::Stores | Lack::Replacement) => core.trusted.has(Evidence::Unwitnessed),
        Some(Lack::Pages) | None => false,
    };
    would_help && core.marks.has_looked() && (!core.image.meta.blank || core.image.damage.is_some())
}

/// A finished rejoin has copied whatever earlier lives saved, so only a vote in a later one counts against it.
pub(crate) fn newest_held(core: &Core) -> LastVote {
    let Meta { last_vote, rejoined, .. } = core.image.meta;
    last_vote.max(LastVote { life: rejoined.of(core.index), count: 0 })
}

fn lacks_a_vote(core: &Core) -> bool {
    core.marks.is_refuted || (!core.trusted.everything() && core.marks.last_vote > newest_held(core))
}

/// The cluster resumed on this store before its mark was read, and that tells of a vote which it lacked then.
fn was_an_image(core: &Core) -> bool {
    let contests = |vote| core.image.resumptions.is_contested_by(core.index, vote);
    contests(core.marks.last_vote) && !contests(newest_held(core))
}

pub(crate) fn status(core: &Core, now: Time) -> MarkStatus {
    let marks = &core.marks;
    MarkStatus {
        is_kept: marks.period.is_some(),
        vouching: vouching(core),
        is_unproven: !core.image.tokens.is_proven,
        is_exposed: lacks_a_vote(core) && core.image.meta.admitted != Default::default(),
        confirmed_ms_ago: marks.confirmed.map(|drawn_at| now.saturating_sub(drawn_at).as_millis() as u64),
        failure: marks.failure().cloned(),
        surprises: marks.surprises,
    }
}

/// A store that is booted by mistake must leave the real disk its mark, so a claim waits until nothing else is lacking.
fn may_mark(core: &Core) -> bool {
    let is_wanted = core.trusted.lack() == Some(Lack::Claims) || core.trusted.has(Evidence::Exact);
    // Images from before a lapse pass until the object changes.
    let is_worth_it = core.image.tokens.is_proven || core.marks.is_stopping;
    let is_own = core.marks.passed == Some(true) && is_worth_it && !is_wholly_lost(core);
    core.trusted.everything()
        || core.marks.owes_last()
        // The real disk lacks what this store has voted for since.
        || (was_an_image(core) && core.image.meta.last_vote > core.marks.last_vote)
        || (is_own && (may_have_voted(core) || (is_wanted && vouching(core) == Vouching::Passes)))
}

/// A store that is doubted while it runs has votes that no mark tells of yet.
fn may_have_voted(core: &Core) -> bool {
    core.trusted.anything() || (core.marks.is_stopping && vouching(core) == Vouching::Memory)
}

/// For a store that will vote no more, so that its mark tells of every vote.
pub(crate) fn want_last(core: &mut Core) {
    if core.marks.last == LastMark::Unwanted && may_have_voted(core) && may_mark(core) {
        (core.marks.last, core.marks.read_at) = (LastMark::Wanted, core.now);
    }
}

/// Sends the next request, if one is due.
fn go_on(core: &mut Core, period: Duration) {
    let (marks, Tokens { old, new, .. }) = (&core.marks, core.image.tokens);
    let is_due = marks.drawn_at.is_none_or(|drawn_at| core.now >= drawn_at + period || marks.owes_last());
    match marks.object.as_ref().filter(|_| may_mark(core)).map(|object| object.token) {
        _ if marks.awaited.is_some() => {}
        None if core.now >= marks.read_at => ask(core, None, MarkCall::Get),
        None => {}
        // Its put may yet land, and would disown a store that had drawn another since.
        Some(token) if token == Some(old) && old != new => put(core, new),
        Some(token) if is_due => {
            let new = Token([core.random(), core.random()]);
            core.marks.drawn_at = Some(core.now);
            if core.marks.owes_last() {
                core.marks.last = LastMark::Drawn;
            }
            lease::store(core, Tokens { old: token.unwrap_or(new), new, ..core.image.tokens });
            put(core, new);
        }
        Some(_) => {}
    }
}

fn put(core: &mut Core, token: Token) {
    let mark = Mark { token, last_vote: core.image.meta.last_vote.max(core.marks.last_vote) };
    let replaces = core.marks.object.take().and_then(|object| object.version);
    ask(core, Some(mark), MarkCall::Put { bytes: mark.encode(core), replaces });
}

fn ask(core: &mut Core, mark: Option<Mark>, call: MarkCall) {
    let id = core.next_id();
    core.marks.awaited = Some((id, mark));
    let request = Action::Mark(MarkRequest { id, name: object::name(core), call });
    // A put tells of a token and of votes that no power cut may take back.
    if mark.is_some() { &mut core.effects.after_flush } else { &mut core.effects.now }.push(request);
}

/// The object is now known to hold `mark`.
fn learn(core: &mut Core, period: Duration, mark: Option<Mark>, version: Option<ObjectVersion>) {
    let (marks, tokens) = (&mut core.marks, core.image.tokens);
    let token = mark.map(|mark| mark.token);
    let passed = token.is_some_and(|token| [tokens.old, tokens.new].contains(&token));
    let is_surprise = core.trusted.everything() && marks.passed.unwrap_or(tokens.is_proven) && !passed;
    (marks.object, marks.passed) = (Some(Object { token, version }), Some(passed));
    marks.last_vote = marks.last_vote.max(mark.unwrap_or_default().last_vote);
    // An absent or damaged object checks nothing, and this run's own mark tells of votes since the operator's word.
    let is_this_runs = token == Some(tokens.new) && marks.drawn_at.is_some();
    let attested = marks.attested.take_if(|_| token.is_some_and(|token| token != Token::default()));
    marks.is_refuted |= attested.is_some_and(|held| !is_this_runs && marks.last_vote > held);
    marks.surprises += u64::from(is_surprise && !marks.is_refuted);
    marks.read_at = core.now + period;
    if is_this_runs && marks.last == LastMark::Drawn {
        (marks.last, marks.put_failure) = (LastMark::Landed, None);
    }
    if is_this_runs && marks.drawn_at > marks.confirmed {
        confirm(core, period);
    }
}

/// A token that this run drew has landed, so no image from before the draw passes any more.
fn confirm(core: &mut Core, period: Duration) {
    keep_time(core);
    let (marks, tokens) = (&mut core.marks, core.image.tokens);
    (marks.confirmed, marks.put_failure) = (marks.drawn_at, None);
    marks.lease.used = marks.lease.used.min(core.now.saturating_sub(marks.drawn_at.unwrap_or_default()));
    if core.trusted.everything() && !tokens.is_proven && marks.lease.holds(period) {
        lease::store(core, Tokens { is_proven: true, ..tokens });
    } else if core.trusted.has(Evidence::Unvouched) && tokens.is_proven {
        core.trusted.set_evidence(Evidence::Vouched(Vouching::Mark));
    }
}

impl Replica {
    /// To be called before anything else, if there is a bucket.
    pub fn set_marks(&mut self, period: Duration) {
        self.core.marks.period = Some(period);
        self.core.marks.lease.used += period;
    }

    pub fn marked(&mut self, now: Time, id: u64, reply: MarkReply) {
        let core = &mut self.core;
        core.now = now;
        let awaited = core.marks.awaited.take_if(|(awaited, _)| *awaited == id);
        let Some(((_, sent), period)) = awaited.zip(core.marks.period) else { return };
        let marks = &mut core.marks;
        let had_failed = marks.failure().is_some();
        let failure = if sent.is_some() { &mut marks.put_failure } else { &mut marks.read_failure };
        *failure = None;
        match reply {
            MarkReply::Found(bytes, version) => {
                learn(core, period, Mark::decode(core, &bytes), Some(version))
            }
            MarkReply::Absent => learn(core, period, Some(Mark::default()), None),
            MarkReply::Stored(version) => learn(core, period, sent, Some(version)),
            MarkReply::Failed(cause) => {
                *failure = Some(cause);
                let pause = if marks.owes_last() { RETRY_LAST_AFTER.min(period / 4) } else { period / 4 };
                (marks.object, marks.read_at, marks.has_failed_again) = (None, now + pause, had_failed);
            }
        }
        core.marks.has_had_a_reply = true;
        if core.marks.is_refuted {
            // The real disk lacks what this store has voted for since.
            want_last(core);
        }
        let (slot, vote) = (core.index, core.marks.last_vote);
        self.hear_of_last_vote(slot, vote);
        let core = &self.core;
        if (lacks_a_vote(core) || was_an_image(core)) && core.image.meta != core.image.meta.lost() {
            self.doubt(true);
        }
        self.tend_marks();
        self.follow_up();
    }

    /// For a clean stop, once no more messages come in. It takes the place of the ticks until [`Self::is_marked`].
    pub fn mark_last(&mut self, now: Time) {
        self.core.now = now;
        keep_time(&mut self.core);
        self.core.marks.is_stopping = true;
        want_last(&mut self.core);
        self.tend_marks();
    }

    /// Whether that mark has landed, or none is needed.
    pub fn is_marked(&self) -> bool {
        let (core, marks) = (&self.core, &self.core.marks);
        let may_need_one = marks.passed.is_none() && core.trusted.anything();
        self.mark_period().is_none() || !(marks.owes_last() || may_need_one)
    }

    /// `None` unless the slot's mark is this replica's to keep.
    fn mark_period(&self) -> Option<Duration> {
        self.core.marks.period.filter(|_| self.unborn.is_none() && self.moves.tenancy == Tenancy::Holding)
    }

    pub(crate) fn tend_marks(&mut self) {
        keep_time(&mut self.core);
        if self.core.trusted.has(Evidence::Exact) {
            self.settle_exact_store();
        }
        if let Some(period) = self.mark_period() {
            go_on(&mut self.core, period);
        }
    }

    /// With its claim it is trusted in the life that it had. Without, it rejoins like any other.
    fn settle_exact_store(&mut self) {
        let core = &mut self.core;
        let has_time = core.marks.period.is_some_and(|period| core.now < core.marks.started_at + period);
        if core.marks.confirmed.is_some() {
            (core.trusted, core.doubted_tails) = (Trusted::ALL, Default::default());
            crate::trust::rejoin::note_cold_start(core);
            crate::trust::resumptions::note_exact_store(core);
            core.commit(Change::Meta(Meta { trusted: true, ..core.image.meta }));
            self.follow_up();
        } else if !has_time || (core.marks.has_looked() && vouching(core) != Vouching::Passes) {
            self.doubt(false);
        }
    }
}
