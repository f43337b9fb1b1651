//! How an empty store comes to belong to a cluster, and how a replica treats those that are not of its birth.

use quorum::{
    Address, Answer, Birth, Body, Change, Condition, FOUNDER, Head, Incarnation, Lineage, Lives, MAJORITY,
    Message, Meta, REPLICAS, Request, Tokens, Trust, Vector, Vouching,
};

use crate::{
    Replica,
    core::Core,
    job::ReplyTo,
    membership::kinship,
    trust::trusted::{Evidence, Trusted},
};

/// A replica whose store has no birth. It gives no vote, copies nothing and uses no channel's keys.
pub(crate) struct Unborn {
    /// With the vector that each came under.
    peers: [Option<(Lineage, Vector)>; REPLICAS],
}

impl Unborn {
    /// Gives the store a name, by which a founding tells it from any other that is empty.
    pub fn begin(core: &mut Core, condition: Condition) -> Self {
        core.trusted.enter(Trusted::Unborn);
        let mut meta = if condition == Condition::Blank { core.image.meta.lost() } else { core.image.meta };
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
        let stores = || core.peers().filter_map(heard).map(|(lineage, _)| lineage);
        let lost = 1 + stores().filter(|store| store.blank).count();
        let too_many_lost = lost >= MAJORITY && stores().any(|store| store.birth.is_some());
        Trust::Doubted { blank: true, awaiting, channels_trusted: 0, too_many_lost }
    }

    /// A peer whose cluster three share. Following fewer could tie the store to a birth that was a mistake.
    fn of_majority(&self) -> Option<(Lineage, Vector)> {
        let peers = self.peers.iter().flatten().filter(|(lineage, _)| lineage.birth.is_some());
        let has_majority = |(lineage, vector): &&(Lineage, Vector)| {
            let is_kin = |(other, theirs): &&(Lineage, Vector)| {
                other.birth == lineage.birth
                    && (lineage.birth != Some(Birth::FIRST_RELEASE)
                        || Lives::from(vector).shared_with(theirs.into()) > 0)
            };
            peers.clone().filter(is_kin).count() >= MAJORITY
        };
        peers.clone().filter(has_majority).max_by_key(|(lineage, _)| lineage.origin).copied()
    }
}

impl Replica {
    pub fn lineage(&self) -> Lineage {
        let (Meta { birth, rejoined, origin, .. }, blank) = (self.core.image.meta, self.core.is_lost());
        Lineage { birth, rejoined, blank, holds_channels: self.core.census.all.channels() > 0, origin }
    }

    /// A client that has yet to learn the cluster's birth may ask, and sees it in the answer.
    pub(crate) fn shares_birth(&self, from: Address, head: &Head) -> bool {
        let mine = self.core.image.meta.birth;
        mine.is_some()
            && match from {
                Address::Client(_) => head.birth == mine || head.birth.is_none(),
                Address::Replica(_) => head.birth == mine && kinship::is_familiar(&self.core, &head.vector),
            }
    }

    /// Takes a message between different births, or to or from an empty store. It changes no store that has a birth.
    pub(crate) fn receive_from_stranger(&mut self, from: Address, message: Message) {
        let Message { id, head: head @ Head { birth, vector, .. }, body } = message;
        let asker =
            Head { node: head.node.filter(|_| matches!(from, Address::Client(_))), writer: None, ..head };
        let (reply, is_unborn) =
            (self.core.reply_about(asker.node.unwrap_or_default(), from, id), self.unborn.is_some());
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
                // Its origin may show that it is an old copy of one of this cluster's stores.
                if let (Request::Ping, Address::Replica(peer)) = (&request, from)
                    && birth.is_some()
                    && birth == self.core.image.meta.birth
                {
                    self.core.ask(peer, 0, Request::Lineage);
                }
                self.serve(reply, &asker, request);
            }
            (Body::Request(request @ Request::Decide(_)), _) if is_unborn => {
                self.serve(reply, &asker, request)
            }
            // Holding nothing is the oldest of old data, which such a look allows. So two replicas and an empty
            // one can punish a cheat.
            (Body::Request(Request::Look { trusted_only: false, .. }), _) if is_unborn => {
                self.core.answer_now(
                    ReplyTo { vector, ..reply },
                    Answer::Record { copy: None, accepts: None, gave: None },
                );
            }
            (Body::Request(_), _) => self.core.answer_now(reply, Answer::Doubted),
            (Body::Answer(Answer::Lineage(lineage)), Address::Replica(peer)) => {
                self.hear_lineage(peer, *lineage, vector)
            }
            (Body::Answer(answer), Address::Replica(peer))
                if birth.is_none()
                    || (is_unborn && matches!(answer, Answer::Pong { .. } | Answer::Roster(_))) =>
            {
                self.hear(peer, id, &head, answer);
            }
            (Body::Answer(_), _) => {}
        }
    }

    /// Draws a birth, if this is the very store that `bootstrap` found empty.
    pub(crate) fn found(&mut self, reply: ReplyTo, founders: Vector) {
        let are_names = founders.0.iter().all(|name| name.counter == 0);
        if self.core.index == FOUNDER && are_names && self.is_named_in(&founders) {
            let drawn = u128::from(self.core.random()) << 64 | u128::from(self.core.random());
            self.join_as_founder(Birth(drawn.max(1).to_be_bytes()), founders);
        }
        self.tell_lineage(reply);
    }

    pub(crate) fn tell_lineage(&mut self, reply: ReplyTo) {
        self.core.answer(reply, Answer::Lineage(Box::new(self.lineage())));
    }

    fn hear_lineage(&mut self, peer: u8, lineage: Lineage, vector: Vector) {
        let Some(unborn) = &mut self.unborn else {
            if kinship::is_kin(&self.core, &lineage) {
                self.merge_vector(&vector);
            } else if lineage.birth == self.core.image.meta.birth {
                self.strangers.insert(peer);
            }
            return;
        };
        unborn.peers[usize::from(peer)] = Some((lineage, vector));
        match (lineage.birth, unborn.of_majority()) {
            (Some(birth), _) if self.is_named_in(&lineage.rejoined) => {
                self.join_as_founder(birth, lineage.rejoined)
            }
            // It takes the place of a store that may have voted.
            (_, Some((Lineage { birth, origin, .. }, vector))) => {
                let rejoined = Vector::default();
                self.join(Meta { birth, origin, vector, blank: true, rejoined, ..self.core.image.meta })
            }
            _ => {}
        }
    }

    fn is_named_in(&self, founders: &Vector) -> bool {
        let me = self.core.index;
        self.unborn.is_some() && founders.of(me) == self.core.image.meta.rejoined.of(me)
    }

    /// A founding store has lost nothing.
    fn join_as_founder(&mut self, birth: Birth, founders: Vector) {
        self.core.trusted.set_evidence(Evidence::Vouched(Vouching::Memory));
        self.core.commit(Change::Tokens(Tokens::OF_FOUNDER));
        self.join(Meta { birth: Some(birth), blank: false, rejoined: founders, ..self.core.image.meta });
    }

    fn join(&mut self, meta: Meta) {
        self.core.commit(Change::Meta(meta));
        self.unborn = None;
        take_up_birth(&mut self.core);
        self.doubt(meta.blank);
    }
}

/// Each birth has its own keys for a channel, so it can neither revoke nor sign another birth's commitment.
pub(crate) fn take_up_birth(core: &mut Core) {
    match core.image.meta.birth {
        Some(Birth::FIRST_RELEASE) => kinship::keep_origin(core),
        Some(birth) => core.signer.bind_to_birth(birth.0),
        None => {}
    }
}
