//! How an empty store comes to belong to a cluster, and how a replica treats those that are not of its birth.

use super::{Replica, core::Core, trusted::Trusted};
use crate::{
    Address, Answer, Birth, Body, Change, FOUNDER, Head, Incarnation, Lineage, MAJORITY, Message, Meta,
    REPLICAS, Request, Trust, Vector, job::ReplyTo,
};

/// A replica whose store has no birth. It gives no vote, copies nothing and uses no channel's keys.
pub(super) struct Unborn {
    peers: [Option<Lineage>; REPLICAS],
}

impl Unborn {
    /// Gives the store a name, by which a founding tells it from any other that is empty.
    pub fn begin(core: &mut Core) -> Self {
        core.trusted = Trusted::default();
        let mut meta = core.image.meta;
        if meta.rejoined == Vector::default() {
            // Every life of the replica ranks above it.
            meta.rejoined.0[usize::from(core.index)] = Incarnation { counter: 0, random: core.random() | 1 };
            core.commit(Change::Meta(Meta { trusted: false, blank: true, ..meta }));
        }
        Self { peers: Default::default() }
    }

    pub fn report(&self, core: &Core) -> Trust {
        let heard =
            |peer: u8| self.peers[usize::from(peer)].filter(|_| core.liveness.is_live(peer, core.now));
        let mut awaiting: Vec<_> = core.peers().filter(|peer| heard(*peer).is_none()).collect();
        awaiting.sort_unstable();
        let stores = || core.peers().filter_map(heard);
        let lost = 1 + stores().filter(|store| store.blank).count();
        let too_many_lost = lost >= MAJORITY && stores().any(|store| store.birth.is_some());
        Trust::Doubted { blank: true, awaiting, channels_trusted: 0, too_many_lost }
    }
}

impl Replica {
    pub fn lineage(&self) -> Lineage {
        let Meta { birth, rejoined, blank, .. } = self.core.image.meta;
        Lineage { birth, rejoined, blank, holds_channels: self.core.census.channels() > 0 }
    }

    /// A client that has yet to learn the cluster's birth may ask, and sees it in the answer.
    pub(super) fn shares_birth(&self, from: Address, theirs: Option<Birth>) -> bool {
        let mine = self.core.image.meta.birth;
        mine.is_some() && (theirs == mine || (theirs.is_none() && matches!(from, Address::Client(_))))
    }

    /// Takes a message between different births, or to or from an empty store. It changes no store that has a birth.
    pub(super) fn receive_from_stranger(&mut self, from: Address, message: Message) {
        let Message { id, head: Head { birth, vector, .. }, body } = message;
        let (reply, is_unborn) = (self.core.reply_to(from, id), self.unborn.is_some());
        match (body, from) {
            (
                Body::Request(
                    request @ (Request::Ping
                    | Request::Echo
                    | Request::Status
                    | Request::Lineage
                    | Request::Found(_)),
                ),
                _,
            ) => {
                self.serve(reply, None, request);
            }
            // Holding nothing is the oldest of old data, which such a look allows. So two replicas and an empty
            // one can punish a cheat.
            (Body::Request(Request::Look { trusted_only: false, .. }), _) if is_unborn => {
                self.core
                    .answer_now(ReplyTo { vector, ..reply }, Answer::Record { copy: None, accepts: None });
            }
            (Body::Request(_), _) => self.core.answer_now(reply, Answer::Doubted),
            (Body::Answer(Answer::Lineage(lineage)), Address::Replica(peer)) => {
                self.hear_lineage(peer, *lineage)
            }
            (Body::Answer(answer), Address::Replica(peer))
                if birth.is_none() || (is_unborn && matches!(answer, Answer::Pong { .. })) =>
            {
                self.hear(peer, id, &vector, answer);
            }
            (Body::Answer(_), _) => {}
        }
    }

    /// Draws a birth, if this is the very store that `bootstrap` found empty.
    pub(super) fn found(&mut self, reply: ReplyTo, founders: Vector) {
        let are_names = founders.0.iter().all(|name| name.counter == 0);
        if self.core.index == FOUNDER && are_names && self.is_named_in(&founders) {
            let drawn = u128::from(self.core.random()) << 64 | u128::from(self.core.random());
            self.join(Birth(drawn.max(1).to_be_bytes()), Some(founders));
        }
        self.tell_lineage(reply);
    }

    pub(super) fn tell_lineage(&mut self, reply: ReplyTo) {
        self.core.answer(reply, Answer::Lineage(Box::new(self.lineage())));
    }

    fn hear_lineage(&mut self, peer: u8, lineage: Lineage) {
        let Some(unborn) = &mut self.unborn else { return };
        unborn.peers[usize::from(peer)] = Some(lineage);
        // Following fewer could tie the store to a birth that was a mistake.
        let of_majority = Birth::of_majority(&unborn.peers.map(|peer| peer?.birth));
        match (lineage.birth, of_majority) {
            (Some(birth), _) if self.is_named_in(&lineage.rejoined) => {
                self.join(birth, Some(lineage.rejoined))
            }
            (_, Some(birth)) => self.join(birth, None),
            _ => {}
        }
    }

    fn is_named_in(&self, founders: &Vector) -> bool {
        let me = self.core.index;
        self.unborn.is_some() && founders.of(me) == self.core.image.meta.rejoined.of(me)
    }

    /// A founding store has lost nothing. Any other takes the place of one that may have voted.
    fn join(&mut self, birth: Birth, founders: Option<Vector>) {
        let (blank, rejoined) = (founders.is_none(), founders.unwrap_or_default());
        self.core.commit(Change::Meta(Meta { birth: Some(birth), blank, rejoined, ..self.core.image.meta }));
        self.unborn = None;
        bind_keys(&self.core, birth);
        self.doubt(blank);
    }
}

/// Each birth has its own keys for a channel, so it can neither revoke nor sign another birth's commitment.
pub(super) fn bind_keys(core: &Core, birth: Birth) {
    if birth != Birth::FIRST_RELEASE {
        core.signer.bind_to_birth(birth.0);
    }
}
