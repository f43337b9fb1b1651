//! Work that needs curve arithmetic or the disk, and so runs off the replica's thread.
//!
//! A job holds a snapshot of what it needs. Only history is read live, and pruning deletes it, so an answer
//! that needed history goes back through the replica before it is sent.

use std::sync::Arc;

use channel::{
    Announcement, Basepoints, ChannelName, ChannelState, Closing, Commitment, Digest, Invalid, NodeId,
    Secret, Step, Update,
};
use quorum::{
    Address, Answer, Birth, Body, Channel, ChannelBrief, CloseStatus, ConfirmedClose, Epoch, Gap,
    GivenShares, HEAVY_SIGNATURES, Head, History, Message, Place, Position, RecordCopy, Refusal, Rows,
    Shipment, Stamp, Vector,
};
use signer::{Attempt, Signer};

use crate::{
    RowCount,
    serve::offered::{HTLCS_SEARCHED_PER_SIGNATURE, Offered},
};

/// Keeps an answer to a fetch near a megabyte, so that it does not block its stream for long.
const HTLCS_PER_ANSWER: usize = 16_384;
/// A record counts by its bytes, whatever they hold.
const BYTES_PER_HTLC: usize = 64;
/// Likewise near a megabyte.
pub(crate) const SHIPMENT_BYTES: usize = 1 << 20;

/// Where an answer goes, and the vector that the replica held when it took the request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplyTo {
    pub to: Address,
    /// Also for a successor, which has a client's address.
    pub is_for_peer: bool,
    pub id: u64,
    pub birth: Option<Birth>,
    /// The asker's own node, or the one that a peer has named. For an operator it is the first.
    pub node: NodeId,
    pub writer: Epoch,
    pub vector: Vector,
}

impl ReplyTo {
    pub fn is_awaited(&self) -> bool {
        self.is_for_peer || self.id != quorum::UNANSWERED
    }

    pub fn with(self, answer: Answer) -> (Address, Message) {
        let head = Head {
            birth: self.birth,
            node: Some(self.node),
            writer: Some(self.writer),
            vector: self.vector,
            queue_us: 0,
        };
        (self.to, Message { id: self.id, head, body: Body::Answer(answer) })
    }
}

pub struct Job {
    pub(crate) reply: ReplyTo,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    /// Checks `state` against the state before it and its update, unless it is known valid.
    Check {
        attempt: Attempt,
        state: Arc<ChannelState>,
        unchecked: Option<Unchecked>,
    },
    Sign(Arc<ChannelState>),
    CheckFacts(Vec<Offered>),
    Vouch(Vec<Secret>),
    /// Checks a record's tail, and answers nobody.
    Judge(Arc<Channel>),
    Tip(Arc<Channel>),
    Record {
        export: Export,
        accepts: Option<Stamp>,
    },
    /// Reads no history.
    RecordAlone {
        record: Arc<Channel>,
        history_from: Option<Place>,
    },
    Rows {
        wanted: Gap,
        lacks_from: Place,
    },
    CountRows(Box<RowCount>),
    Values(crate::serve::values::Reading),
    Ship(Gap),
    /// Stores shipments, and answers nobody.
    Adopt(Arc<[Shipment]>),
    /// Does nothing but come back, which gives the replica another turn after those who wait for it.
    NextTurn,
    /// Tells the store, and answers nobody.
    Mended {
        era: u64,
        gap: Gap,
    },
    /// A tail whose receipt was lost in a crash may be all that there is of a saved channel.
    List(Vec<(Arc<Channel>, CloseStatus<ConfirmedClose>)>),
    Copies {
        exports: Vec<(u32, Export)>,
        asked: u32,
    },
    Keys {
        channel: ChannelName,
        /// Those that it was opened with, which may have its own payment key.
        named: Option<channel::Point>,
        first: u64,
        count: u32,
    },
    SignAnnouncement {
        channel: ChannelName,
        announcement: Box<Announcement>,
    },
    /// The record must be frozen.
    Recall {
        record: Arc<Channel>,
        step: Box<Step>,
    },
    /// So must this one.
    SignClosing {
        record: Arc<Channel>,
        closing: Arc<Closing>,
    },
}

pub(crate) struct Unchecked {
    pub previous: Option<Arc<ChannelState>>,
    pub update: Arc<Update>,
}

pub(crate) struct Export {
    pub record: Arc<Channel>,
    pub history_from: Option<(u64, u64)>,
    pub is_doubted: bool,
}

/// What a job has to tell the replica.
pub struct Outcome(pub(crate) Finding);

pub(crate) enum Finding {
    Verdicts(Vec<Verdict>),
    /// An answer with history in it, which the replica must approve.
    Copied(ReplyTo, Box<Answer>, Vec<Verdict>),
    Facts(Vec<Offered>),
    Rows(ReplyTo, ChannelName, Rows),
    Counted(Box<RowCount>),
    Packed(ReplyTo, Option<Shipment>),
    Adopted {
        id: u64,
        is_stored: bool,
    },
    NextTurn,
}

pub(crate) struct Verdict {
    pub channel: ChannelName,
    pub tail: Digest,
    pub valid: bool,
}

impl Job {
    /// The node that asked for it, if one did, and otherwise any.
    pub fn node(&self) -> NodeId {
        self.reply.node
    }

    /// Heavy jobs belong in a lane of their own.
    pub fn is_heavy(&self) -> bool {
        match &self.work {
            Work::Check { unchecked, .. } => unchecked.as_ref().is_some_and(|u| is_long_to_check(&u.update)),
            Work::Sign(state) => state.counterparty.last().is_some_and(|newest| is_large(&newest.commitment)),
            Work::Judge(record)
            | Work::Tip(record)
            | Work::RecordAlone { record, .. }
            | Work::Record { export: Export { record, .. }, .. } => has_large_tail(record),
            Work::List(page) => {
                page.iter().filter(|(record, _)| record.unchecked_tail().is_some()).count() > HEAVY_SIGNATURES
                    || page.iter().any(|(record, _)| has_large_tail(record))
            }
            Work::Recall { step, .. } => {
                step.counterparty.as_ref().is_some_and(|theirs| is_large(&theirs.commitment))
            }
            Work::Keys { count, .. } => *count as usize > HEAVY_SIGNATURES,
            // A short fetch is one that an update is waiting for.
            Work::Copies { exports, .. } => {
                exports.len() > HEAVY_SIGNATURES
                    || exports.iter().any(|(_, export)| has_large_tail(&export.record))
            }
            Work::Rows { .. } | Work::CountRows(_) | Work::Values(_) | Work::Ship(_) | Work::Adopt(_) => true,
            Work::CheckFacts(_)
            | Work::Vouch(_)
            | Work::SignClosing { .. }
            | Work::SignAnnouncement { .. }
            | Work::NextTurn
            | Work::Mended { .. } => false,
        }
    }

    /// Whether this is an update's work, which an overloaded replica may drop in favour of closes.
    pub fn is_for_update(&self) -> bool {
        matches!(
            self.work,
            Work::Check { .. } | Work::Sign(_) | Work::CheckFacts(_) | Work::Vouch(_) | Work::Keys { .. }
        )
    }

    /// Whether it copies values, history or records, with no large tail to check.
    pub fn is_plain_copying(&self) -> bool {
        match &self.work {
            Work::Copies { exports, .. } => !exports.iter().any(|(_, export)| has_large_tail(&export.record)),
            work => matches!(work, Work::Values(_) | Work::Ship(_) | Work::Adopt(_)),
        }
    }

    /// Whether it writes shipments to the disk, which can take a second.
    pub fn is_adoption(&self) -> bool {
        matches!(self.work, Work::Adopt(_))
    }

    /// Whether it only lets the replica go on with work that did not fit in its last turn.
    pub fn is_next_turn(&self) -> bool {
        matches!(self.work, Work::NextTurn)
    }

    /// About how many signatures take as long. It is at least one.
    pub fn signatures(&self) -> usize {
        let of_update =
            |update: &Update| update.step.holder.as_ref().map_or(0, |ours| ours.commitment.htlcs.len());
        let of_tail = |record: &Channel| record.unchecked_tail().map_or(0, |tail| of_update(&tail.update));
        1 + match &self.work {
            Work::Check { unchecked, .. } => {
                unchecked.as_ref().map_or(0, |unchecked| of_update(&unchecked.update))
            }
            Work::Sign(state) => state.counterparty.last().map_or(0, |newest| newest.commitment.htlcs.len()),
            Work::Judge(record) | Work::Tip(record) | Work::Record { export: Export { record, .. }, .. } => {
                of_tail(record)
            }
            Work::List(page) => page.len() / 16,
            Work::CheckFacts(offered) => {
                offered.len() / 2
                    + offered.iter().map(Offered::htlcs_to_search).sum::<usize>()
                        / HTLCS_SEARCHED_PER_SIGNATURE
            }
            Work::Vouch(secrets) => secrets.len() / 2,
            // Five basepoints come with the points, and each is half a signature.
            Work::Keys { count, .. } => (5 + *count as usize) / 2,
            _ => 0,
        }
    }

    /// Whether it takes less than waking a worker would.
    pub fn is_brief(&self) -> bool {
        match &self.work {
            Work::CheckFacts(offered) => offered.len() <= 2 && offered.iter().all(Offered::is_one_revocation),
            Work::Vouch(secrets) => secrets.len() <= 2,
            _ => false,
        }
    }

    pub fn asker(&self) -> Address {
        self.reply.to
    }

    /// The request that it answers. An update's check and its signing have the same.
    pub fn request(&self) -> (Address, u64) {
        (self.reply.to, self.reply.id)
    }

    /// Whether its only use is an answer to this asker.
    pub fn only_serves(&self, asker: Address) -> bool {
        self.reply.to == asker
            && matches!(self.work, Work::Check { .. } | Work::Sign(_) | Work::Vouch(_) | Work::Keys { .. })
    }

    /// Drops the job, and gives the answers that send its askers elsewhere at once.
    pub fn shed(self) -> Vec<(Address, Message)> {
        let refuse = |reply: ReplyTo| reply.with(Answer::Refused(Refusal::Overloaded));
        match self.work {
            // The channel is frozen by now, and a refusal would say that nothing changed.
            Work::SignClosing { .. } => vec![self.reply.with(Answer::Behind)],
            Work::CheckFacts(offered) => offered.iter().map(|set| refuse(set.reply)).collect(),
            _ => vec![refuse(self.reply)],
        }
    }

    /// The answer is sent at once, and the outcome goes to [`Replica::finished`](crate::Replica::finished).
    pub fn run(
        self,
        signer: &Signer,
        history: &dyn History,
    ) -> (Option<(Address, Message)>, Option<Outcome>) {
        let mut runner = Runner {
            signer,
            history,
            verdicts: Vec::new(),
            htlcs_left: HTLCS_PER_ANSWER,
            read_history: false,
        };
        let answer = match self.work {
            Work::Check { attempt, state, unchecked } => {
                let checked =
                    unchecked.map_or(Ok(()), |u| signer.check(u.previous.as_deref(), &u.update, &state));
                answer_or_refusal(checked.map(|()| Answer::Checked(signer.lock_release(&attempt, &state))))
            }
            Work::Sign(state) => answer_or_refusal(signer.lock_signatures(&state).map(Answer::Signed)),
            Work::CheckFacts(mut offered) => {
                offered.iter_mut().for_each(|set| set.make_voucher(signer));
                offered.iter_mut().for_each(Offered::check);
                return (None, Some(Outcome(Finding::Facts(offered))));
            }
            Work::Vouch(secrets) => {
                Answer::Vouchers(secrets.iter().map(|secret| signer.vouch(secret)).collect())
            }
            Work::Judge(record) => {
                runner.checked(record);
                return (None, runner.outcome());
            }
            Work::Tip(record) => tip(signer, &runner.checked(record)),
            Work::Record { export, accepts } => {
                let gave = GivenShares::for_tail_of(&export.record);
                Answer::Record { copy: Some(runner.copy(export)), accepts, gave }
            }
            Work::RecordAlone { record, history_from } => {
                let record = runner.checked(record);
                let more_from = history_from.filter(|from| from.1 < record.saved_count());
                let copy = RecordCopy { record, history: Vec::new(), more_from, is_doubted: true };
                Answer::Record { copy: Some(copy), accepts: None, gave: None }
            }
            Work::Rows { wanted, lacks_from } => {
                let rows = Rows::read(history, wanted, lacks_from, HTLCS_PER_ANSWER);
                return (None, Some(Outcome(Finding::Rows(self.reply, wanted.first.0, rows))));
            }
            Work::CountRows(mut count) => {
                count.read_page(history, HTLCS_PER_ANSWER);
                return (None, Some(Outcome(Finding::Counted(count))));
            }
            Work::Values(reading) => {
                return (
                    Some(self.reply.with(crate::serve::values::read(history, self.reply, reading))),
                    None,
                );
            }
            Work::Ship(wanted) => {
                return (
                    None,
                    Some(Outcome(Finding::Packed(self.reply, history.pack(wanted, SHIPMENT_BYTES)))),
                );
            }
            Work::Adopt(shipments) => {
                let is_stored = history.adopt(&shipments);
                return (None, Some(Outcome(Finding::Adopted { id: self.reply.id, is_stored })));
            }
            Work::Mended { era, gap } => {
                history.mended(era, gap);
                return (None, None);
            }
            Work::NextTurn => return (None, Some(Outcome(Finding::NextTurn))),
            Work::List(page) => runner.list(page),
            Work::Copies { exports, asked } => runner.copies(exports, asked),
            Work::Keys { channel, named, first, count } => Answer::Keys {
                basepoints: basepoints(signer, channel, named).into(),
                points: (first..).take(count as usize).map(|n| signer.commitment_point(channel, n)).collect(),
            },
            Work::SignAnnouncement { channel, announcement } => {
                Answer::AnnouncementSigned(signer.sign_announcement(channel, &announcement))
            }
            Work::Recall { record, step } => {
                let recalled =
                    record.frozen().and_then(|(state, proof)| signer.recall(state, proof, &step).ok());
                recalled.map_or(Answer::Sealed, |recalled| Answer::Recalled(recalled.into()))
            }
            Work::SignClosing { record, closing } => sign_closing(signer, &record, &closing),
        };
        if runner.read_history {
            return (None, Some(Outcome(Finding::Copied(self.reply, Box::new(answer), runner.verdicts))));
        }
        (Some(self.reply.with(answer)), runner.outcome())
    }
}

/// `payment` is the one that the channel was opened with.
fn basepoints(signer: &Signer, channel: ChannelName, payment: Option<channel::Point>) -> Basepoints {
    let usual = signer.basepoints(channel);
    let original =
        payment.filter(|point| *point != usual.payment).map(|_| signer.original_basepoints(channel));
    original.filter(|keys| Some(keys.payment) == payment).unwrap_or(usual)
}

fn is_large(commitment: &Commitment) -> bool {
    commitment.htlcs.len() > HEAVY_SIGNATURES
}

fn is_long_to_check(update: &Update) -> bool {
    update.step.holder.as_ref().is_some_and(|holder| is_large(&holder.commitment))
}

fn has_large_tail(record: &Channel) -> bool {
    record.unchecked_tail().is_some_and(|tail| is_long_to_check(&tail.update))
}

fn answer_or_refusal(result: Result<Answer, Invalid>) -> Answer {
    result.unwrap_or_else(|invalid| Answer::Refused(invalid.into()))
}

/// The record's tail must be checked.
pub(crate) fn tip(signer: &Signer, record: &Channel) -> Answer {
    let saved = record.saved.as_ref().map(|state| Position {
        seq: state.seq,
        digest: state.digest,
        previous: state.previous,
        receipt: signer.receipt(state),
    });
    let ledger = record.saved.as_ref().map(|state| policy::Ledger::of(state, record.past_htlcs));
    Answer::Tip {
        saved,
        tail: record.tail.as_ref().map(|tail| (tail.stamp, tail.update.clone())),
        ledger: ledger.map(Box::new),
        veto: record.veto,
        earlier_excess_sat: record
            .facts
            .iter()
            .rev()
            .find_map(quorum::Fact::fee)
            .map_or(0, |mark| mark.excess_sat),
        has_lost_tail: record.displaced.saved_count > record.saved_count(),
        ended_offers: record.ended_offers(),
    }
}

fn sign_closing(signer: &Signer, record: &Channel, closing: &Closing) -> Answer {
    let Some((state, certificate)) = record.frozen().filter(|_| !record.is_left_to_peer()) else {
        return Answer::Sealed;
    };
    match signer.sign_closing(state, certificate, closing) {
        Ok(signature) => Answer::Frozen { holder_number: state.holder_number(), signature: Some(signature) },
        // An update slipped in before the seal. The channel is frozen all the same, so this is no refusal.
        Err(_) => Answer::Sealed,
    }
}

struct Runner<'a> {
    signer: &'a Signer,
    history: &'a dyn History,
    verdicts: Vec<Verdict>,
    htlcs_left: usize,
    read_history: bool,
}

impl Runner<'_> {
    fn outcome(self) -> Option<Outcome> {
        (!self.verdicts.is_empty()).then_some(Outcome(Finding::Verdicts(self.verdicts)))
    }

    /// The record with its tail checked, or dropped as invalid.
    fn checked(&mut self, mut record: Arc<Channel>) -> Arc<Channel> {
        if let Some(tail) = record.unchecked_tail() {
            let valid = self.signer.check(record.saved.as_deref(), &tail.update, &tail.state).is_ok();
            self.verdicts.push(Verdict { channel: record.id, tail: tail.state.digest, valid });
            Arc::make_mut(&mut record).judge_tail(valid);
        }
        record
    }

    fn list(&mut self, page: Vec<(Arc<Channel>, CloseStatus<ConfirmedClose>)>) -> Answer {
        let is_end = page.is_empty();
        let known = page
            .into_iter()
            .map(|(record, close)| (self.checked(record), close))
            .filter(|(record, _)| record.exists());
        let briefs: Vec<_> =
            known.map(|(record, close)| ChannelBrief { close, ..ChannelBrief::of(&record) }).collect();
        // A page of invalid openings must not pass for the end. They are gone when the client asks again.
        if briefs.is_empty() && !is_end { Answer::Behind } else { Answer::List(briefs) }
    }

    fn copy(&mut self, export: Export) -> RecordCopy {
        let record = self.checked(export.record);
        let saved_count = record.saved_count();
        let (mut history, gap) = match export.history_from {
            Some(from) if from.1 < saved_count => {
                self.read_history = true;
                self.history.page_from(record.id, from, self.htlcs_left)
            }
            _ => (Vec::new(), None),
        };
        let htlcs: usize = history.iter().map(|row| row.htlcs.len()).sum();
        let cut_short = history.last().filter(|last| htlcs >= self.htlcs_left && last.seq + 1 < saved_count);
        let more_from = cut_short.map(|last| (last.number, last.seq + 1));
        // A copy stops at a gap, or the asker would hold the state with rows missing and not know.
        let gap_at = gap.map(|gap| gap.first.1).filter(|place| *place < record.history_end());
        let more_from = more_from.into_iter().chain(gap_at).min();
        history.retain(|row| row.seq < saved_count && gap_at.is_none_or(|gap| (row.number, row.seq) < gap));
        let bytes = borsh::object_length(&record).expect("a record can be encoded");
        self.htlcs_left = self.htlcs_left.saturating_sub(htlcs + bytes / BYTES_PER_HTLC);
        RecordCopy { record, history, more_from, is_doubted: export.is_doubted }
    }

    fn copies(&mut self, exports: Vec<(u32, Export)>, asked: u32) -> Answer {
        let mut copies = Vec::with_capacity(exports.len());
        for (place, export) in exports {
            if self.htlcs_left == 0 {
                return Answer::Copies { copies, values: Vec::new(), covered: place };
            }
            copies.push(self.copy(export));
        }
        Answer::Copies { copies, values: Vec::new(), covered: asked }
    }
}
