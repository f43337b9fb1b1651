//! What an answer says of its replica, and which part of the writer it is for.

use quorum::{Answer, Body, Epoch, Head, Message, ReplicaSet, Time, Trust, Vector};

use super::{Writer, tracker::Owner};

impl Writer {
    pub fn receive(&mut self, now: Time, from: u8, message: Message) {
        self.receive_all(now, from, [message]);
    }

    /// For answers that have arrived together. Most say no more of their replica than the one before them did.
    pub fn receive_all(&mut self, now: Time, from: u8, messages: impl IntoIterator<Item = Message>) {
        let mut known = None;
        for Message { id, head, body } in messages {
            let Body::Answer(answer) = body else { continue };
            let is_plain = matches!(
                answer,
                Answer::Accepted(_) | Answer::Checked(_) | Answer::Signed(_) | Answer::FactsSaved(_)
            );
            let said = Some((head.birth, head.writer, head.vector));
            if is_plain && known == said {
                self.route(id, from, &head.vector, answer);
            } else {
                self.hear(now, from, id, head, answer);
                let counts = head.birth.is_some() && head.birth == self.link.birth && !self.is_fenced();
                known = said.filter(|_| is_plain && counts);
            }
        }
        self.follow_errands();
    }

    fn hear(
        &mut self,
        now: Time,
        from: u8,
        id: u64,
        Head { birth, writer, vector, .. }: Head,
        answer: Answer,
    ) {
        self.set_time(now);
        self.activity.heard.insert(from);
        self.link.peers.hear(from, &answer, now);
        // A shell that turns a request away does not know the birth.
        if !matches!(answer, Answer::Refused(_)) && self.link.hear_birth(from, birth) {
            ReplicaSet::ALL.iter().for_each(|replica| self.ask_again(replica));
        }
        let link = &mut self.link;
        let is_stranger = birth.is_none() || link.birth.is_some_and(|known| Some(known) != birth);
        let answer = match answer {
            // It takes nothing from this node, whatever it is to its own.
            Answer::Status(mut status)
                if is_stranger && self.role.is_node() && status.trust == Trust::Trusted =>
            {
                status.trust = Trust::Doubted {
                    blank: false,
                    awaiting: Vec::new(),
                    channels_trusted: 0,
                    too_many_lost: false,
                };
                Answer::Status(status)
            }
            Answer::Status(_) | Answer::Lineage(_) | Answer::Refused(_) => answer,
            Answer::Pong { .. } if is_stranger => {
                link.peers.set_serving(from, false);
                return self.notice_changes();
            }
            _ if is_stranger => Answer::Doubted,
            answer => answer,
        };
        let counts = !is_stranger && link.birth.is_some();
        let (vector_before, is_pong) = (link.vector, matches!(answer, Answer::Pong { .. }));
        if counts && !is_pong && !matches!(answer, Answer::Doubted) {
            self.vectors.hear(link, from, vector);
        }
        if let Answer::Superseded { promised, announced } = answer {
            self.takeover.superseded(link, promised, announced);
        }
        // A removed node gets only refusals, and so may never learn the birth.
        if let Some(announced) = writer.filter(|writer| counts || (*writer == Epoch::LAST && !is_stranger)) {
            self.takeover.hear_of_writer(link, announced);
        }
        match answer {
            _ if self.takeover.is_fenced() => {}
            Answer::Pong {
                endorsement,
                serving,
                has_room,
                events,
                advice,
                height,
                load,
                promised,
                tombstones,
                loss,
                ..
            } => {
                link.peers.of(from).load = load;
                link.peers.of(from).is_full = !has_room;
                link.peers.of(from).is_behind = loss.is_some();
                advice
                    .into_iter()
                    .for_each(|advice| self.lanes.admission.hear(now, from, events.run, height, *advice));
                link.peers.set_serving(from, serving);
                link.peers.hear_pong(from, id, now);
                if let Some(trouble) = link.peers.take_trouble(from, now).filter(|_| self.role.is_node()) {
                    link.send(
                        [from].into_iter().collect(),
                        0,
                        quorum::Request::Node(quorum::NodeRequest::Report(trouble)),
                    );
                }
                if counts {
                    self.vectors.hear_pong(link, from, vector, endorsement);
                    self.takeover.hear_promise(link, promised);
                    self.lanes.receipts.show_if_due(link, from, vector.of(from), events.run);
                }
                if serving {
                    self.greeted.insert(from);
                }
                self.subscription.ends_at(link, from, events, tombstones);
            }
            Answer::Events { events, next } => self.subscription.collect(link, from, id, events, next),
            Answer::Unsettled(channels) => channels.into_iter().for_each(|id| self.lanes.settle(link, id)),
            answer if link.birth.is_none() => self.errands.hear(link, id, from, answer),
            answer => self.route(id, from, &vector, answer),
        }
        if self.link.vector != vector_before {
            // Every answer so far is void.
            self.link.tracker.wake_all();
            return self.tick(now);
        }
        if is_pong {
            self.notice_changes();
        }
        self.follow_takeover();
    }

    fn route(&mut self, id: u64, from: u8, vector: &Vector, answer: Answer) {
        let link = &mut self.link;
        match link.tracker.owner(id) {
            Some(Owner::Lane(channel)) => self.lanes.hear(link, channel, from, vector, answer),
            Some(Owner::Query) => self.queries.hear(link, id, from, vector, answer),
            Some(Owner::Vouching) => self.queries.hear_vouchers(link, id, from, answer),
            Some(Owner::Errand) => self.errands.hear(link, id, from, answer),
            None if self.lanes.admission.forwards.outlooks.awaits(from, id) => {
                self.lanes.admission.forwards.outlooks.hear(link, from, answer);
            }
            None if self.takeover.awaits(id) => self.takeover.hear(link, from, vector, answer),
            None if self.values.awaits(id) => self.values.hear(link, from, id, vector, answer),
            None => {}
        }
    }
}
