//! Hands each request to the role that answers it.

use quorum::{
    Address, Answer, Head, Loss, NodeRequest, OperatorRequest, PeerRequest, Refusal, Request, Setback,
};

use super::{
    Replica, acceptor, advice, exclusion, facts, hung, kinship, mender, orders::Order, source, suspicions,
    values, voter,
};
use crate::{Action, Asker, Notice, job::ReplyTo};

impl Replica {
    /// `asker` names a node and an epoch only if a node asks.
    pub(super) fn serve(&mut self, reply: ReplyTo, asker: &Head, request: Request) {
        let core = &mut self.core;
        match request {
            Request::Echo => core.answer_now(reply, Answer::Echo),
            _ if let Some(refusal) = core.refusal_if_removed(asker.node) => {
                core.answer_now(reply, Answer::Refused(refusal))
            }
            Request::Node(NodeRequest::Prove(proofs)) if !core.disk.is_hung => {
                suspicions::prove(core, reply, &proofs);
                suspicions::start_looks(core, &mut self.rounds);
            }
            // A fact is true whoever brings it.
            _ if core.is_fenced(reply.node, asker.writer)
                && !matches!(request, Request::Node(NodeRequest::Facts(_))) =>
            {
                core.answer_now(reply, core.superseded(reply.node))
            }
            _ if !acceptor::may_raise_promise(core, reply.node, &request) => {
                core.answer_now(reply, Answer::Refused(Refusal::Overloaded))
            }
            Request::Relay(relayed) => {
                let (vector, endorsement) = *relayed;
                // A doubted replica needs its peers anyway, and would only outbid them through the client.
                let is_wanted = core.trusted.anything() && kinship::is_familiar(core, &vector);
                if is_wanted && core.endorse(&vector) == endorsement {
                    self.merge_vector(&vector);
                }
            }
            _ if core.disk.is_hung && !hung::needs_no_disk(&request) => {
                core.answer_now(reply, Answer::Refused(Refusal::Overloaded))
            }
            Request::Look { have, .. } if core.disk.is_hung => hung::look(core, reply, have),
            Request::Ping => self.pong(reply),
            Request::Status => {
                let status = Box::new(self.status_for(asker.node, self.core.now));
                self.core.answer_now(reply, Answer::Status(status));
            }
            Request::Nodes => {
                let now = core.now;
                let nodes =
                    asker.node.map_or_else(|| self.nodes(now), |own| vec![self.node_report(now, own)]);
                // After the flush, since it confirms a removal.
                self.core.answer(reply, Answer::Nodes(nodes));
            }
            Request::Events { after } => {
                let events = self.events_after(reply.node, after);
                self.core.answer(reply, events)
            }
            Request::Close { channel, .. } if suspicions::is_behind_on(core, channel) => {
                core.answer_now(reply, Answer::Refused(Refusal::ClusterBehind))
            }
            Request::Close { channel, .. } if voter::stands_aside(core, channel, reply.to) => {
                core.answer_now(reply, Answer::Refused(Refusal::Overloaded))
            }
            Request::Close { channel, within_blocks, kind } => {
                self.freezer.order(
                    core,
                    &mut self.rounds,
                    channel,
                    Order::new(reply, *asker, within_blocks, kind, self.contacts.operator(reply.to)),
                );
            }
            Request::Look { have, trusted_only } => source::look(core, reply, have, trusted_only),
            Request::List { from, limit } => {
                source::list(core, &self.findings, &self.chain, reply, from, limit)
            }
            Request::Openings(channels) => source::openings(core, reply, &channels),
            Request::OnChain(channel) => {
                core.answer_now(reply, Answer::OnChain(self.findings.of(core, &self.chain, channel).into()))
            }
            Request::Claims(from) => {
                core.effects.now.push(Action::Notify(Notice::ClaimsAsked(Asker(reply.into()), from)))
            }
            Request::Lineage => self.tell_lineage(reply),
            Request::FetchValues(ids) => values::copies(core, reply, ids),
            Request::Node(request) => self.serve_node(reply, request),
            Request::Peer(request) => self.serve_peer(reply, request),
            Request::Operator(request) => self.serve_operator(reply, request),
        }
    }

    fn serve_node(&mut self, reply: ReplyTo, request: NodeRequest) {
        let core = &mut self.core;
        match request {
            NodeRequest::Prove(_) => core.answer_now(reply, Answer::Behind),
            NodeRequest::SignAnnouncement { channel, announcement } => {
                core.work_now(reply, crate::job::Work::SignAnnouncement { channel, announcement });
            }
            NodeRequest::Keys { channel, first, count } => source::keys(core, reply, channel, first, count),
            NodeRequest::Recall { channel, step } => acceptor::recall(core, reply, channel, step),
            NodeRequest::Promise(epoch) => acceptor::promise(core, reply, epoch, false),
            NodeRequest::Announce(epoch) => {
                // Pings tell the peers of the new writer.
                self.timers.alert(core.now);
                acceptor::promise(core, reply, epoch, true)
            }
            NodeRequest::Read { channel, epoch } => acceptor::read(core, reply, channel, epoch),
            NodeRequest::Veto { channel, epoch, tip } => {
                acceptor::veto(core, reply, channel, epoch, tip.as_deref())
            }
            NodeRequest::Update(proposal, duties) => {
                self.facts.updates.beat(core.now);
                self.demand.note(&proposal.update);
                acceptor::accept(core, reply, proposal, duties);
            }
            NodeRequest::Settle(saved) => {
                saved.iter().for_each(|(id, receipt)| acceptor::settle(core, *id, receipt))
            }
            NodeRequest::Report(trouble) => self.contacts.hear_of(trouble, reply.node, core.now),
            NodeRequest::Unsettled => source::unsettled(core, reply),
            NodeRequest::Withdraw(channel) => acceptor::withdraw(core, reply, channel),
            NodeRequest::PutValues { epoch, values } => values::put(core, reply, epoch, values),
            NodeRequest::ListValues { epoch, from } => values::list(core, reply, epoch, from),
            NodeRequest::Facts(set) => self.facts.take(core, reply, set),
            NodeRequest::Inquire(inquiry) => advice::answer(core, reply, inquiry),
            NodeRequest::Vouch(secrets) => facts::vouch(core, reply, secrets),
        }
    }

    fn serve_peer(&mut self, reply: ReplyTo, request: PeerRequest) {
        let core = &mut self.core;
        match request {
            PeerRequest::Nudge => {
                if let Address::Replica(peer) = reply.to {
                    core.ask(peer, core.run, Request::Ping);
                    self.catch_up.list_soon(peer);
                }
            }
            PeerRequest::Stance => self.moves.tell_stance(core, reply),
            PeerRequest::Rejoined(theirs) => {
                if let Address::Replica(peer) = reply.to {
                    self.merge_rejoined(peer, &theirs);
                }
            }
            PeerRequest::Changes(cursor) => source::changes(core, reply, cursor),
            // The asker may be after what an earlier store listed in this incarnation.
            PeerRequest::Fetch(haves) => {
                source::copies(core, ReplyTo { vector: core.vector_with_own_life(), ..reply }, haves)
            }
            PeerRequest::Rows { wanted, least_saved, receipt } => {
                mender::serve(core, reply, wanted, least_saved, receipt)
            }
            PeerRequest::Ship { channel, from } => super::shipping::serve(core, reply, channel, from),
            PeerRequest::Page { scope, rejoined, readmit } => {
                let Address::Replica(peer) = reply.to else { return };
                if readmit {
                    exclusion::readmit(core, peer);
                }
                self.merge_rejoined(peer, &rejoined);
                self.pages.begin(&mut self.core, reply, scope);
            }
            PeerRequest::Seal { have, ballot, intent } => voter::seal(core, reply, have, ballot, intent),
            PeerRequest::Choose { channel, state, is_saved, ballot, intent } => {
                voter::choose(core, reply, channel, state, is_saved, ballot, intent)
            }
            PeerRequest::ChooseHeld { channel, state, ballot, intent } => {
                voter::choose_held(core, reply, channel, state, ballot, intent)
            }
            PeerRequest::Certify { channel, certificate } => voter::certify(core, channel, certificate),
            PeerRequest::Gossip(bytes) => {
                if let Address::Replica(from) = reply.to {
                    core.effects.now.push(Action::Notify(Notice::Gossip { from, bytes }));
                }
            }
        }
    }

    fn serve_operator(&mut self, reply: ReplyTo, request: OperatorRequest) {
        match request {
            OperatorRequest::Decide(decision) => self.decide(reply, decision),
            OperatorRequest::Found(founders) => self.found(reply, *founders),
        }
    }

    /// For news that should not wait for their next pings.
    pub(super) fn pong_to_peers(&mut self) {
        quorum::replicas().for_each(|peer| self.pong(self.core.reply_to(Address::Replica(peer), 0)));
    }

    fn pong(&mut self, reply: ReplyTo) {
        self.demand.tick(self.core.now);
        self.moves.tell_news(&mut self.core, reply);
        let holds_back = !self.core.trusted.every_channel()
            && self.rejoin.as_ref().is_some_and(|rejoin| rejoin.has_head_start(self.core.now));
        let serving = self.core.trusted.anything() && !holds_back && !self.core.disk.is_hung;
        let (has_room, height) = (!self.core.disk.is_full, self.core.height.own);
        let advice = matches!(reply.to, Address::Client(_))
            .then(|| values::use_and_quota(&self.core, reply.node))
            .map(|values| self.core.adviser.next_advice(reply.node, &self.core.census, values).into());
        let (events, promised) = (self.events.end(reply.node), self.core.promises(reply.node).promised);
        // A client needs only to know that there is one, and the channel may be another node's.
        let shown = |loss| match reply.to {
            Address::Replica(_) => loss,
            Address::Client(_) => Loss { channel: Default::default(), proven: Default::default(), ..loss },
        };
        let unheard = self.exclusion.unheard(&self.core);
        let endorsement = self.core.endorse(&reply.vector);
        self.core.answer_now(
            reply,
            Answer::Pong {
                serving,
                has_room,
                height,
                events,
                promised,
                endorsement,
                unheard,
                advice,
                load: self.demand.load,
                tombstones: self.events.tombstones(reply.node, &self.core.census),
                doubts_channels: !self.core.trusted.every_channel(),
                loss: self.core.image.meta.tripwire.tripped().map(|loss| Box::new(shown(loss))),
                has_accepted_a_loss: self.core.image.meta.setback == Setback::Marked,
                proof_wait_ms: self.proof_wait.left().map_or(0, |left| left.as_millis() as u32),
            },
        );
    }
}
