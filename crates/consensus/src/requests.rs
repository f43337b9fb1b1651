//! Hands each request to the role that answers it.

use quorum::{Address, Answer, Head, Loss, MAX_RECEIPTS, Refusal, Request, Setback};

use crate::{
    Action, Notice, Replica,
    close::{
        books::{self, Question},
        orders::Order,
        voter,
    },
    core::Core,
    health::hung,
    job::ReplyTo,
    membership::{exclusion, kinship},
    repair::{mender, source},
    serve::{acceptor, advice, facts, values},
    trust::suspicions,
};

impl Replica {
    /// `asker` names a node and an epoch only if a node asks.
    pub(super) fn serve(&mut self, reply: ReplyTo, asker: &Head, request: Request) {
        let core = &mut self.core;
        // Whoever fetches may be after what an earlier store listed in this incarnation.
        let as_this_store = |core: &Core| ReplyTo { vector: core.vector_with_own_life(), ..reply };
        match request {
            Request::Echo => core.answer_now(reply, Answer::Echo),
            _ if let Some(refusal) = core.refusal_if_removed(asker.node) => {
                core.answer_now(reply, Answer::Refused(refusal))
            }
            Request::Prove(proofs) if !core.disk.is_hung => {
                suspicions::prove(core, reply, &proofs);
                suspicions::start_looks(core, &mut self.rounds);
            }
            // A fact is true whoever brings it.
            _ if core.is_fenced(reply.node, asker.writer) && !matches!(request, Request::Facts(_)) => {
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
            Request::Ping => {
                if let Some((node, _)) = asker.node.zip(asker.writer) {
                    self.contacts.hear_writer(node, core.now);
                }
                self.pong(reply)
            }
            Request::Nudge => core.rest.wake(core.now),
            Request::Stance => self.moves.tell_stance(core, reply),
            Request::Decide(decision) => self.decide(reply, decision),
            Request::Prove(_) => core.answer_now(reply, Answer::Behind),
            Request::Rejoined(theirs, cold_start, resumptions) => {
                if let Address::Replica(_) = reply.to {
                    crate::trust::rejoin::hear_of_cold_start(core, cold_start);
                    self.hear_of_resumptions(&resumptions);
                    self.merge_rejoined(&theirs);
                }
            }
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
            Request::Report(trouble) => {
                let now = core.now;
                self.hear_of_trouble(now, reply.node, trouble);
            }
            Request::Events { after } => {
                let events = self.events_after(reply.node, after);
                self.core.answer(reply, events)
            }
            Request::Close { channel, .. } if core.record(channel).is_left_to_peer() => {
                core.answer_now(reply, Answer::Refused(Refusal::ClusterBehind))
            }
            Request::Close { channel, .. } if voter::stands_aside(core, channel, reply.to) => {
                core.answer_now(reply, Answer::Refused(Refusal::Overloaded))
            }
            Request::Close { channel, within_blocks, kind } => {
                let operator = self.contacts.operators.get(&reply.to).copied();
                let order = Order::new(reply, *asker, within_blocks, kind, operator);
                self.freezer.order(core, &mut self.rounds, channel, order);
            }
            Request::SignAnnouncement { channel, announcement } => {
                core.work_now(reply, crate::job::Work::SignAnnouncement { channel, announcement });
            }
            Request::Keys { channel, first, count } => source::keys(core, reply, channel, first, count),
            Request::Look { have, trusted_only } => source::look(core, reply, have, trusted_only),
            Request::List { from, limit } => {
                source::list(core, &self.findings, &self.chain, reply, from, limit)
            }
            Request::Claims(from) => books::ask_watcher(core, reply, Question::Claims(from)),
            Request::Stories(query) => books::stories(core, reply, query),
            Request::OnChain(channel) => {
                core.answer_now(reply, Answer::OnChain(self.findings.of(core, &self.chain, channel)))
            }
            Request::Recall { channel, step } => acceptor::recall(core, reply, channel, step),
            Request::Changes(cursor) => source::changes(core, reply, cursor),
            Request::Fetch(haves) => source::copies(core, as_this_store(core), haves),
            Request::Rows { wanted, least_saved, receipt } => {
                mender::serve(core, reply, wanted, least_saved, receipt)
            }
            Request::Ship { channel, from } => crate::repair::shipping::serve(core, reply, channel, from),
            Request::Page { scope, rejoined, readmit } => {
                let Address::Replica(peer) = reply.to else { return };
                if readmit {
                    exclusion::readmit(core, peer);
                }
                self.merge_rejoined(&rejoined);
                self.pages.begin(&mut self.core, reply, scope);
            }
            Request::Lineage => self.tell_lineage(reply),
            Request::Found(founders) => self.found(reply, *founders),
            Request::Promise(epoch) => acceptor::promise(core, reply, epoch, false),
            Request::Announce(epoch) => acceptor::promise(core, reply, epoch, true),
            Request::Read { channel, epoch } => acceptor::read(core, reply, channel, epoch),
            Request::Veto { channel, epoch, tip } => {
                acceptor::veto(core, reply, channel, epoch, tip.as_deref())
            }
            Request::Update(proposal, duties) => {
                self.facts.updates.beat(core.now);
                self.demand.note(&proposal.update);
                acceptor::accept(core, reply, proposal, duties);
            }
            Request::Settle(saved) => {
                saved.iter().take(MAX_RECEIPTS).for_each(|(id, receipt)| acceptor::settle(core, *id, receipt))
            }
            Request::Unsettled => source::unsettled(core, reply),
            Request::Withdraw(channel) => acceptor::withdraw(core, reply, channel),
            Request::PutValues { epoch, values } => values::put(core, reply, epoch, values),
            Request::ListValues { epoch, from } => values::list(core, reply, epoch, from),
            Request::FetchValues(ids) => values::copies(core, as_this_store(core), ids, false),
            Request::InspectValues(ids) => values::copies(core, as_this_store(core), ids, true),
            Request::Facts(set) => self.facts.take(core, reply, set),
            Request::Inquire(inquiry) => advice::answer(core, reply, inquiry),
            Request::Vouch(secrets) => facts::vouch(core, reply, secrets),
            Request::Seal { have, ballot, intent } => voter::seal(core, reply, have, ballot, intent),
            Request::Choose { channel, state, is_saved, ballot, intent } => {
                voter::choose(core, reply, channel, state, is_saved, ballot, intent)
            }
            Request::ChooseHeld { channel, state, ballot, intent } => {
                voter::choose_held(core, reply, channel, state, ballot, intent)
            }
            Request::Certify { channel, certificate } => voter::certify(core, channel, certificate),
            Request::Gossip(bytes) => {
                if let Address::Replica(from) = reply.to {
                    core.effects.now.push(Action::Notify(Notice::Gossip { from, bytes }));
                }
            }
        }
    }

    /// For news that should not wait for their next pings.
    pub(super) fn pong_to_peers(&mut self) {
        quorum::replicas().for_each(|peer| self.pong(self.core.reply_to(Address::Replica(peer), 0)));
    }

    fn pong(&mut self, reply: ReplyTo) {
        self.moves.tell_news(&mut self.core, reply);
        let holds_back = !self.core.trusted.every_channel()
            && self.rejoin.as_ref().is_some_and(|rejoin| rejoin.has_head_start(self.core.now));
        let serving = self.core.trusted.anything() && !holds_back && !self.core.disk.is_hung;
        let (has_room, height) = (!self.core.disk.is_full, self.core.height.own);
        let advice = matches!(reply.to, Address::Client(_))
            .then(|| values::grant_quota(&mut self.core, reply.node))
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
                last_height: self.core.height.last_own(self.core.now),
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
                last_vote: matches!(reply.to, Address::Replica(_))
                    .then(|| self.core.last_vote_at_start.into()),
                proof_wait_ms: self.proof_wait.left().map_or(0, |left| left.as_millis() as u32),
            },
        );
    }
}
