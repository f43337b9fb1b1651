//! Majority calls that need no epoch and no order: facts, reads, and asking whether this is still the writer.
//!
//! A revocation follows every update, so facts would be half of all messages. Under load they go in batches
//! instead, together with the next update, and share its packet and its flush.

use std::{collections::BTreeMap, mem, time::Duration};

use channel::{ChannelId, Invalid};

use super::{
    Error, Reply, Ticket,
    call::{Call, Ending},
    link::{Link, admit},
};
use crate::{
    Answer, Channel, Epoch, FactSet, Have, MAJORITY, MAX_FACTS, Refusal, ReplicaSet, Request, Summary, Time,
    Vector, poll::Poll, replicas,
};

const MAX_PENDING: usize = 16_384;
/// Checking this many takes one worker about half a millisecond.
const SETS_PER_BATCH: usize = 32;
/// A batch that met an objection is broken up after this long, so that one channel cannot hold up the rest.
const SPLIT_AFTER: Duration = Duration::from_millis(20);
/// The same while the others may still save it whole. In a backlog they take longer than 20 ms, and a replica
/// that is rejoining objects to every batch.
const SPLIT_ANYWAY_AFTER: Duration = Duration::from_millis(500);

struct Query {
    /// One for a read, and one for each set of facts.
    tickets: Vec<Ticket>,
    call: Call,
    objectors: ReplicaSet,
    first_objection: Option<Time>,
}

impl Query {
    fn is_held_up(&self, link: &Link) -> bool {
        self.first_objection.is_some_and(|at| {
            let may_agree =
                |replica: &u8| !self.objectors.contains(*replica) && !link.liveness.has_stopped(*replica);
            let may_pass = replicas().filter(may_agree).count() >= MAJORITY;
            link.now >= at + if may_pass { SPLIT_ANYWAY_AFTER } else { SPLIT_AFTER }
        })
    }
}

#[derive(Default)]
pub(super) struct Queries {
    queries: BTreeMap<u64, Query>,
    unsent: (Vec<Ticket>, Vec<FactSet>),
    pending: usize,
}

impl Queries {
    pub fn read(&mut self, link: &mut Link, ticket: Ticket, channel: ChannelId) -> Result<(), Error> {
        self.admit(link.has_majority())?;
        let have = Have { summary: Summary::reaching(channel, 0), history_from: None };
        self.begin(link, vec![ticket], Request::Look { have, trusted_only: true });
        Ok(())
    }

    /// Asking for the epoch held changes nothing, and any majority has one that knows of a later writer.
    pub fn confirm(&mut self, link: &mut Link, ticket: Ticket, epoch: Epoch) -> Result<(), Error> {
        self.admit(link.has_majority())?;
        self.begin(link, vec![ticket], Request::Promise(epoch));
        Ok(())
    }

    pub fn fence(&mut self, link: &mut Link) {
        let Self { queries, unsent, .. } = mem::take(self);
        let tickets = queries.into_values().flat_map(|query| query.tickets).chain(unsent.0);
        tickets.for_each(|ticket| link.finish(ticket, Err(Error::Fenced)));
    }

    /// The facts wait for [`Queries::send_facts`].
    pub fn save_facts(&mut self, link: &mut Link, ticket: Ticket, set: FactSet) -> Result<(), Error> {
        self.admit(link.has_majority_for_facts())?;
        if set.facts.len() > MAX_FACTS / SETS_PER_BATCH {
            self.begin(link, vec![ticket], Request::Facts(vec![set]));
            return Ok(());
        }
        self.unsent.0.push(ticket);
        self.unsent.1.push(set);
        if self.unsent.0.len() == SETS_PER_BATCH {
            self.send_facts(link);
        }
        Ok(())
    }

    pub fn send_facts(&mut self, link: &mut Link) {
        let (tickets, sets) = mem::take(&mut self.unsent);
        if !tickets.is_empty() {
            self.begin(link, tickets, Request::Facts(sets));
        }
    }

    pub fn none_in_flight(&self) -> bool {
        self.queries.is_empty()
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.queries.contains_key(&id)
    }

    pub fn hear(&mut self, link: &mut Link, from: u8, id: u64, vector: &Vector, answer: Answer) {
        let Some(query) = self.queries.get_mut(&id) else { return };
        let objects = matches!(answer, Answer::Doubted | Answer::Refused(Refusal::Invalid(_)));
        if objects && query.tickets.len() > 1 {
            query.objectors.insert(from);
            query.first_objection.get_or_insert(link.now);
        }
        query.call.hear(link, from, vector, answer);
        self.drive(link, id);
    }

    pub fn tick(&mut self, link: &mut Link) {
        for id in self.queries.keys().copied().collect::<Vec<_>>() {
            self.drive(link, id);
        }
        self.send_facts(link);
    }

    pub fn ask_again(&mut self, replica: u8) {
        self.queries.values_mut().for_each(|query| query.call.ask_again(replica));
    }

    fn admit(&mut self, has_majority: bool) -> Result<(), Refusal> {
        admit(has_majority, self.pending, MAX_PENDING)?;
        self.pending += 1;
        Ok(())
    }

    fn begin(&mut self, link: &mut Link, tickets: Vec<Ticket>, request: Request) {
        let (id, mut call) = (link.next_id(), Call::new(link, request));
        call.ask(link, id);
        self.queries
            .insert(id, Query { tickets, call, objectors: ReplicaSet::default(), first_objection: None });
    }

    fn drive(&mut self, link: &mut Link, id: u64) {
        let Some(query) = self.queries.get_mut(&id) else { return };
        let (is_held_up, Query { tickets, call, .. }) = (query.is_held_up(link), query);
        let result = match (call.ending(link), &call.request) {
            (Some(Ending::Agreed), Request::Look { have, .. }) => merge_records(have.summary.id, call),
            (Some(Ending::Agreed), Request::Promise(_)) => Ok(Reply::Confirmed),
            (Some(Ending::Agreed), _) => return self.facts_taken(link, id),
            (Some(_), _) if tickets.len() > 1 => return self.split(link, id),
            (Some(Ending::Refused(refusal)), _) => Err(refusal.into()),
            (Some(Ending::Sealed), _) => Err(Error::Closing),
            (None, Request::Look { .. } | Request::Promise(_)) if call.is_hopeless(link) => {
                Err(Refusal::NoMajority.into())
            }
            (None, _) if call.is_hopeless(link) => Err(Error::Unknown),
            (None, _) if is_held_up => return self.split(link, id),
            (None, _) => return call.ask(link, id),
        };
        self.pending -= tickets.len();
        tickets.iter().for_each(|ticket| link.finish(*ticket, result.clone()));
        self.queries.remove(&id);
    }

    /// Ends each set's call, or sends it again alone, for replicas that have caught up.
    fn facts_taken(&mut self, link: &mut Link, id: u64) {
        let Some(Query { tickets, call: Call { request: Request::Facts(sets), poll, .. }, .. }) =
            self.queries.remove(&id)
        else {
            return;
        };
        let mut places = 0..;
        for (ticket, set) in tickets.into_iter().zip(sets) {
            let place = if set.has_preimage() { places.next() } else { None };
            match place.filter(|_| set.least_saved == 0).and_then(|place| least_saved(&poll, place)) {
                Some(least_saved) => {
                    self.begin(link, vec![ticket], Request::Facts(vec![FactSet { least_saved, ..set }]))
                }
                None => {
                    self.pending -= 1;
                    link.finish(ticket, Ok(Reply::FactsSaved));
                }
            }
        }
    }

    /// Sends each set of a batch alone, so that each gets its own answer.
    fn split(&mut self, link: &mut Link, id: u64) {
        if let Some(Query { tickets, call: Call { request: Request::Facts(sets), .. }, .. }) =
            self.queries.remove(&id)
        {
            for (ticket, set) in tickets.into_iter().zip(sets) {
                self.begin(link, vec![ticket], Request::Facts(vec![set]));
            }
        }
    }
}

/// The saved updates that a replica needs, if one of the majority was so far behind that catching up could drop a
/// preimage of the set at this `place`. Another of them holds the newest saved update, so the newest of all will do.
fn least_saved(answers: &Poll<Answer>, place: usize) -> Option<u64> {
    let standings = || {
        answers.answers().filter_map(|(_, answer)| match answer {
            Answer::FactsSaved(standings) => standings.get(place),
            _ => None,
        })
    };
    let newest = standings().map(|standing| standing.newest).max()?;
    standings().any(|standing| standing.saved_count < newest).then_some(newest)
}

fn merge_records(id: ChannelId, call: &Call) -> Result<Reply, Error> {
    let mut view = Channel::empty(id);
    for (_, answer) in call.poll.answers() {
        if let Answer::Record { copy: Some(copy), .. } = answer {
            view.merge(&copy.record);
        }
    }
    if !view.exists() {
        return Err(Error::Refused(Invalid::UnknownChannel.into()));
    }
    Ok(Reply::Channel(view.into()))
}
