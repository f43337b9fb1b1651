//! A successor before its acceptance, which copies while the replica that it will replace still votes.
//!
//! It only reads. Its peers take in nothing that it says, and its store stays a lost one, so the rejoin that follows
//! its acceptance has the same quorum as an empty store's, and little left to copy.

use std::time::Duration;

use quorum::{Address, Body, Head, Incarnation, MAJORITY, Message, Request, Tenancy, Time};

use crate::{Replica, job::ReplyTo, repair::catch_up::CatchUp};

/// A copy that is this recent counts as complete.
const CURRENT_WITHIN: Duration = Duration::from_secs(2);
/// Counted from its start, or from the last progress of its copy.
const SEEKS_VOTES_FOR: Duration = Duration::from_secs(15);
/// By then its last claim and the votes for that have lapsed, so it is not accepted after it has gone.
const REFUSED_AFTER: Duration = Duration::from_secs(19);

pub(crate) struct Progress {
    pub copied: u64,
    at: Time,
    /// From then on it only keeps up, which is no progress.
    has_ended: bool,
}

impl Progress {
    pub fn new(now: Time) -> Self {
        Self { copied: 0, at: now, has_ended: false }
    }
}

impl Replica {
    /// Whether it waits for its slot with a store that has never voted. Any other waits for the operator.
    pub fn is_new_successor(&self) -> bool {
        let meta = &self.core.image.meta;
        self.moves.tenancy == Tenancy::Waiting
            && (self.unborn.is_some() || (meta.blank && meta.admitted == Incarnation::default()))
    }

    /// Whether it has sought votes in vain.
    pub fn is_refused(&self, now: Time) -> bool {
        self.is_new_successor() && now >= self.progress.at + REFUSED_AFTER
    }

    /// Takes a message from a successor for `slot`, to which the shell has given the address of a client.
    pub fn lend(&mut self, now: Time, slot: u8, from: Address, Message { id, head, body }: Message) {
        self.core.now = now;
        let Body::Request(request) = body else { return };
        // It only needs to know who answers, and a pong would tell it of more than a copy.
        let request = if matches!(request, Request::Ping) { Request::Echo } else { request };
        let only_reads = match request {
            Request::Echo | Request::Lineage => true,
            Request::Changes(_)
            | Request::Fetch(_)
            | Request::FetchValues(_)
            | Request::InspectValues(_)
            | Request::Ship { .. } => head.birth == self.core.image.meta.birth,
            _ => false,
        };
        if only_reads && self.moves.lends_to(&self.core, slot) {
            let reply = ReplyTo { is_for_peer: true, ..self.core.reply_to(from, id) };
            self.serve(reply, &Head::default(), request);
        }
    }

    pub(crate) fn seeks_votes(&self, now: Time) -> bool {
        self.is_new_successor() && !self.core.disk.is_full && now < self.progress.at + SEEKS_VOTES_FOR
    }

    /// A value that no peer could give may be readable only on the incumbent, from which the peers mend it.
    pub(crate) fn has_copied(&self, now: Time) -> bool {
        self.catch_up.current_as_of().is_some_and(|current| now < current + CURRENT_WITHIN)
            && self.core.value_mender.lacks_nothing()
    }

    pub(crate) fn note_progress(&mut self, now: Time) {
        let copied = self.core.changes.end() + self.core.shipping.releases;
        self.core.awaits_slot = self.is_new_successor();
        let is_copying = self.core.awaits_slot && !self.progress.has_ended;
        // With fewer it could follow the updates for ever, and get no votes.
        if is_copying && copied > self.progress.copied && self.live_peers(now).len() >= MAJORITY {
            (self.progress.copied, self.progress.at) = (copied, now);
        }
        self.progress.has_ended |= self.has_copied(now);
    }

    /// For a process that does not hold its slot.
    pub(crate) fn receive_copy(&mut self, from: Address, message: Message) {
        let (Address::Replica(peer), Body::Answer(_), true) = (from, &message.body, self.is_new_successor())
        else {
            return;
        };
        if !self.shares_birth(from, &message.head) {
            self.receive_from_stranger(from, message);
        } else if let Body::Answer(answer) = message.body
            && !answer.copies().iter().any(|copy| copy.record.has_stray_tail())
        {
            self.merge_vector(&message.head.vector);
            self.hear(peer, message.id, &message.head, answer);
        }
        self.follow_up();
    }

    /// It goes on as if it had been started on that store, so its tails are doubted and it is current as of no time.
    pub(crate) fn end_copying(&mut self) {
        if self.unborn.is_none() {
            self.catch_up = CatchUp::default();
            self.doubt(true);
        }
    }
}
