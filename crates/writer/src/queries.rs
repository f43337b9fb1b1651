//! Majority calls that need no epoch and no order: facts, reads, lists, and asking whether this is still the writer.

use std::{
    collections::{HashSet, hash_map::Entry},
    mem,
    time::Duration,
};

use channel::{ChannelName, Invalid, Revocation, Step};
use quorum::{Answer, Epoch, FactSet, MAX_FACTS, Proof, Refusal, ReplicaSet, Request, Time, Vector};
use rustc_hash::FxHashMap;

use super::{
    Error, Reply, Saved, Ticket,
    admission::stale_offers,
    call::{Call, Ending},
    findings,
    link::Link,
    listing, proofs,
    quota::Quota,
    reads::Reads,
    tracker::Owner,
    views::{self, Horizon},
    vouching::{self, Sets, Vouching},
};

pub(super) const MAX_PENDING: usize = 32_768;
/// Replicas that only have to catch up, or to rejoin for one channel, have done so by then.
const SPLIT_FACTS_AFTER: Duration = Duration::from_secs(1);

struct Query {
    ticket: Ticket,
    channel: ChannelName,
    call: Call,
    /// For a read.
    horizon: Horizon,
    /// For a set of facts: they have gone out one by one too, so some may be kept whatever the answers say.
    is_split: bool,
    /// For the look that follows a recall whose offers may be stale: the step, and the answer that waits.
    recalled: Option<Box<(Step, Saved)>>,
}

impl Query {
    fn new(ticket: Ticket, channel: ChannelName, call: Call) -> Self {
        Self { ticket, channel, call, horizon: Horizon::None, is_split: false, recalled: None }
    }

    fn conclude(self, link: &Link, result: Result<Reply, Error>) -> Result<Reply, Error> {
        let Some((step, saved)) = self.recalled.map(|recalled| *recalled) else { return result };
        let Ok(Reply::Channel(view)) = result else { return Err(Error::Unknown) };
        let ours = view.frozen().and_then(|(state, _)| state.holder.as_ref());
        let are_answered = ours.is_some_and(|ours| {
            channel::added(&ours.commitment.htlcs, &stale_offers(link, &step)).is_empty()
        });
        if are_answered { Ok(Reply::Saved(saved)) } else { Err(Error::Unknown) }
    }
}

#[derive(Default)]
pub(super) struct Queries {
    queries: FxHashMap<u64, Box<Query>>,
    vouching: Vouching,
    quota: Quota<MAX_PENDING>,
    reads: Reads,
    /// When a read last had its majority.
    last_read: Time,
}

impl Queries {
    /// `since` is when the caller asked.
    pub fn read(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        channel: ChannelName,
        horizon: Horizon,
        since: Time,
    ) {
        let call = Call::new(link, views::look(channel)).since(since);
        match self.admit(link, channel, &call.request) {
            Ok(()) => self.start(link, Query { horizon, ..Query::new(ticket, channel, call) }),
            Err(error) => link.finish(ticket, Err(error)),
        }
    }

    pub fn list(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        from: ChannelName,
        limit: u32,
    ) -> Result<(), Error> {
        self.submit(link, ticket, ChannelName::of_first_node(ticket), Request::List { from, limit })
    }

    pub fn on_chain(&mut self, link: &mut Link, ticket: Ticket, channel: ChannelName) -> Result<(), Error> {
        self.submit(link, ticket, channel, Request::OnChain(channel))
    }

    /// One replica could answer, but only a majority knows whether this is still the writer.
    pub fn recall(&mut self, link: &mut Link, ticket: Ticket, channel: ChannelName, step: Step, since: Time) {
        let call = Call::new(link, Request::Recall { channel, step: step.into() }).since(since);
        match self.admit(link, channel, &call.request) {
            Ok(()) => self.start(link, Query::new(ticket, channel, call)),
            Err(_) => link.finish(ticket, Err(Error::Unknown)),
        }
    }

    pub fn check_secret(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        channel: ChannelName,
        revocation: Revocation,
    ) -> Result<(), Error> {
        self.submit(link, ticket, channel, Request::Prove(vec![Proof::Secret { channel, revocation }]))
    }

    /// Asking for the epoch held changes nothing, and any majority has one that knows of a later writer.
    pub fn confirm(&mut self, link: &mut Link, ticket: Ticket, epoch: Epoch) -> Result<(), Error> {
        self.submit(link, ticket, ChannelName::of_first_node(ticket), Request::Promise(epoch))
    }

    /// A quiet node's revocation takes no round trip for a voucher: the replicas have time to spare.
    pub fn save_facts(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        mut set: FactSet,
        hold: Option<Duration>,
    ) -> Result<(), Error> {
        // Each copy of a revocation would cost every replica a curve multiplication.
        if (2..=MAX_FACTS).contains(&set.facts.len()) {
            let mut seen = HashSet::new();
            set.facts.retain(|fact| seen.insert(*fact));
        }
        if let Some(hold) = hold
            && link.has_majority()
            && vouching::lone_secret(&set).is_some()
        {
            self.quota.take(set.channel)?;
            self.vouching.push(link, ticket, set, hold);
            return Ok(());
        }
        let (channel, is_lone) = (set.channel, vouching::lone_secret(&set).is_some());
        let mut call = Call::new(link, Request::Facts(set));
        self.admit(link, channel, &call.request)?;
        if is_lone {
            call.ask_few(link, ReplicaSet::default());
        }
        self.start(link, Query::new(ticket, channel, call));
        Ok(())
    }

    pub fn hear_vouchers(&mut self, link: &mut Link, id: u64, from: u8, answer: Answer) {
        let sets = self.vouching.hear(link, id, from, answer);
        self.begin_facts(link, sets);
    }

    pub fn drive_vouching(&mut self, link: &mut Link, id: u64) {
        let sets = self.vouching.drive(link, id);
        self.begin_facts(link, sets);
    }

    /// For a packet that is about to leave.
    pub fn ask_for_vouchers_now(&mut self, link: &mut Link) {
        self.vouching.stop_gathering(link.now).into_iter().for_each(|id| self.drive_vouching(link, id));
    }

    fn begin_facts(&mut self, link: &mut Link, sets: Sets) {
        sets.into_iter().for_each(|(ticket, set)| self.begin(link, ticket, set.channel, Request::Facts(set)));
    }

    pub fn fence(&mut self, link: &mut Link, error: &Error) {
        self.vouching
            .end_all(link)
            .into_iter()
            .for_each(|(ticket, _)| link.finish(ticket, Err(error.clone())));
        for (id, query) in mem::take(self).queries {
            link.tracker.end(id);
            link.finish(query.ticket, Err(error.clone()));
        }
    }

    pub fn hear(&mut self, link: &mut Link, id: u64, from: u8, vector: &Vector, answer: Answer) {
        let Some(Query { call, .. }) = self.queries.get_mut(&id).map(Box::as_mut) else { return };
        let answer = match answer {
            Answer::OnChain(found) if findings::is_worth_awaiting(&found, call, link) => Answer::Behind,
            answer => answer,
        };
        if let Answer::Record { copy: Some(copy), .. } = &answer {
            self.reads.hear(borsh::object_length(copy).unwrap_or_default());
        }
        let goes_well = call.hear(link, from, vector, answer) && *vector == link.vector;
        if !goes_well || call.poll.has_majority() {
            self.drive(link, id);
        }
    }

    pub fn ask_again(&mut self, replica: u8) {
        self.queries.values_mut().for_each(|query| query.call.ask_again(replica));
    }

    /// Moves this query on, and then the reads that it has made room for.
    pub fn drive(&mut self, link: &mut Link, id: u64) {
        self.advance(link, id);
        while let Some(id) = self.reads.admit_next() {
            let call = &mut self.queries.get_mut(&id).expect("a read that ends leaves the line").call;
            call.ask(link, id);
            link.tracker.wake_at(id, Owner::Query, call.next_due(link).min(call.give_up_at()));
        }
    }

    fn advance(&mut self, link: &mut Link, id: u64) {
        let Entry::Occupied(mut entry) = self.queries.entry(id) else { return };
        let Query { ticket, channel, ref mut call, horizon, ref mut is_split, .. } = **entry.get_mut();
        let ending = call.ending(link).filter(|_| !findings::lacks_a_reader(call, link));
        match (&ending, &call.request) {
            (Some(Ending::Agreed), Request::Look { .. }) => self.last_read = link.now,
            (None, Request::Look { .. }) if !call.has_asked() => call.start_no_sooner_than(self.last_read),
            _ => {}
        }
        let result = match (ending, &call.request) {
            (Some(Ending::Agreed), Request::Look { .. }) => match horizon.view(channel, call) {
                Some(view) if view.exists() => Ok(Reply::Channel(view)),
                // Only a decided view may deny a channel.
                Some(_) if matches!(horizon, Horizon::Behind) => Err(Refusal::ClusterBehind.into()),
                Some(view) if view.is_undecided => Err(Refusal::DisksFull.into()),
                Some(_) => Err(Error::Refused(Invalid::UnknownChannel.into())),
                None if call.is_hopeless(link) => Err(Refusal::NoMajority.into()),
                None => {
                    call.start_over(link);
                    self.reads.leave(id);
                    return link.tracker.wake_at(
                        id,
                        Owner::Query,
                        call.next_due(link).min(call.give_up_at()),
                    );
                }
            },
            (Some(Ending::Agreed), Request::List { limit, .. }) => {
                Ok(Reply::List(listing::merge(call, *limit)))
            }
            (Some(Ending::Agreed), Request::OnChain(_)) => Ok(Reply::OnChain(findings::merge(call))),
            (Some(Ending::Agreed), Request::Recall { step, .. }) => match recalled(call) {
                Some(saved) if !stale_offers(link, step).is_empty() => {
                    let step = Step::clone(step);
                    let call = Call::new(link, views::look(channel)).since(link.now - call.age(link));
                    link.tracker.end(id);
                    let (horizon, recalled) = (Horizon::Frozen, Some((step, saved).into()));
                    let query = Query { call, horizon, recalled, ..*entry.remove() };
                    return self.start(link, query);
                }
                saved => saved.map(Reply::Saved).ok_or(Error::Unknown),
            },
            (Some(Ending::Agreed), Request::Facts(set)) => match least_saved(call) {
                Some(least_saved) if set.least_saved == 0 => {
                    let again = Request::Facts(FactSet { least_saved, ..set.clone() });
                    let call = Call::new(link, again).since(link.now - call.age(link));
                    link.tracker.end(id);
                    let query = Query { call, ..*entry.remove() };
                    return self.start(link, query);
                }
                _ => {
                    vouching::pass_on_voucher(call);
                    call.tell_the_spared(link);
                    Ok(Reply::FactsSaved)
                }
            },
            (Some(Ending::Agreed), Request::Prove(_)) => proofs::conclude(link, call),
            (Some(Ending::Agreed), Request::Promise(epoch)) if *epoch == Epoch::default() => {
                Ok(Reply::LastWriter(super::takeover::last_writer(call)))
            }
            (Some(Ending::Agreed), _) => Ok(Reply::Confirmed),
            (Some(Ending::Refused(refusal)), Request::Facts(set)) => {
                proofs::show_refused(link, set);
                // The fact that stops the others may be a true one, of a state that the stores have lost.
                let is_split = *is_split || (refusal == Refusal::ClusterBehind && send_one_by_one(link, set));
                Err(if is_split { Error::Unknown } else { refusal.into() })
            }
            // The step may be in the frozen state, whatever stops the question.
            (Some(Ending::Refused(_)), Request::Recall { .. }) => Err(Error::Unknown),
            (Some(Ending::Refused(refusal)), _) => Err(refusal.into()),
            (Some(Ending::Sealed), _) => Err(Error::Closing),
            (None, Request::Facts(set)) if call.is_hopeless(link) => {
                send_one_by_one(link, set);
                Err(Error::Unknown)
            }
            (None, Request::Recall { .. }) if call.is_hopeless(link) => Err(Error::Unknown),
            (None, _) if call.is_hopeless(link) => Err(Refusal::NoMajority.into()),
            (None, Request::Look { .. }) => {
                let due = Some(call.next_due(link)).filter(|due| *due > link.now);
                if due.is_none() {
                    self.reads.join_line(id, call.has_asked());
                } else if call.is_stuck(link) {
                    self.reads.leave(id);
                }
                return link.tracker.wake_at(
                    id,
                    Owner::Query,
                    call.give_up_at().min(due.unwrap_or(Time::MAX)),
                );
            }
            (None, request) => {
                if let Request::Facts(set) = request
                    && !*is_split
                    && (!link.has_majority() || call.age(link) >= SPLIT_FACTS_AFTER && call.is_stuck(link))
                {
                    *is_split = send_one_by_one(link, set);
                }
                call.ask(link, id);
                return link.tracker.wake_at(id, Owner::Query, call.next_due(link).min(call.give_up_at()));
            }
        };
        let result = entry.remove().conclude(link, result);
        link.tracker.end(id);
        self.quota.give_back(channel);
        self.reads.leave(id);
        link.finish(ticket, result);
    }

    fn submit(
        &mut self,
        link: &mut Link,
        ticket: Ticket,
        channel: ChannelName,
        request: Request,
    ) -> Result<(), Error> {
        self.admit(link, channel, &request)?;
        self.begin(link, ticket, channel, request);
        Ok(())
    }

    fn admit(&mut self, link: &Link, channel: ChannelName, request: &Request) -> Result<(), Error> {
        if !link.has_majority_for(request) {
            return Err(Refusal::NoMajority.into());
        }
        Ok(self.quota.take(channel)?)
    }

    fn begin(&mut self, link: &mut Link, ticket: Ticket, channel: ChannelName, request: Request) {
        let call = Call::new(link, request);
        self.start(link, Query::new(ticket, channel, call));
    }

    fn start(&mut self, link: &mut Link, query: Query) {
        let id = link.next_id();
        self.queries.insert(id, Box::new(query));
        self.drive(link, id);
    }
}

/// One bad fact makes a replica drop its whole set, and without three trusted replicas nobody can tell the caller
/// which it is. Returns whether there was more than one.
fn send_one_by_one(link: &mut Link, set: &FactSet) -> bool {
    let is_needed = (2..=MAX_FACTS).contains(&set.facts.len());
    for fact in set.facts.iter().filter(|_| is_needed) {
        let FactSet { channel, receipt, .. } = *set;
        let alone = FactSet { channel, receipt, facts: vec![*fact], least_saved: 0, voucher: None };
        link.tell_the_live(Request::Facts(alone));
    }
    is_needed
}

/// The saved updates that a replica needs, if one of the majority was so far behind that catching up could drop
/// a preimage. Another of them holds the newest saved update, so the newest of all will do.
fn least_saved(call: &Call) -> Option<u64> {
    let standings = || {
        call.poll.answers().filter_map(|(_, answer)| match answer {
            Answer::FactsSaved(standing, _) => *standing,
            _ => None,
        })
    };
    let newest = standings().map(|standing| standing.newest).max()?;
    standings().any(|standing| standing.saved_count < newest).then_some(newest)
}

/// The secret's point is taken from another replica than the secret.
fn recalled(call: &Call) -> Option<Saved> {
    let mut answers = call.poll.answers().filter_map(|(_, answer)| match answer {
        Answer::Recalled(recalled) => Some(recalled),
        _ => None,
    });
    let (first, second) = (answers.next()?, answers.next()?);
    Some(Saved {
        seq: first.seq,
        secret: first.revoked.map(|(number, secret, _)| (number, secret)),
        secret_point: second.revoked.map(|(.., point)| point),
        signatures: first.signatures.clone(),
        next_point: first.next_point,
    })
}
