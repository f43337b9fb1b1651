//! Reading every value, a page at a time: stamps from a majority, and each value's bytes from one replica.
//!
//! Whatever goes wrong with a page, it is listed again. The bytes that have come are kept.
//! A *check* is a read that passes over each value which a majority lists as the writer knows it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use quorum::{
    Answer, Epoch, MAJORITY, REPLICAS, Refusal, Registers, ReplicaSet, Request, Time, VALUE_BYTES_PER_ANSWER,
    Value, ValueName, ValueSummary, Vector, doubled, replicas,
};

use crate::{
    Error, GIVE_UP, Reply, Values,
    call::{Call, Ending},
    link::Link,
};

/// If the first three differ, the others get this long to show that nothing needs writing back.
const WAIT_FOR_ALL: Duration = Duration::from_millis(20);
/// A page is listed again when no bytes have come for this long.
const FIRST_TIMEOUT: Duration = Duration::from_millis(250);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(4);
/// What a value's id, stamp and length take in a message.
const OVERHEAD_BYTES: usize = 28;

pub(super) struct Read {
    /// Where the page begins. Every value before it is in `held`, and on a majority.
    from: ValueName,
    held: Registers,
    stage: Stage,
    /// All fetches share it, so that a late answer still counts.
    fetch_id: u64,
    progress_at: Time,
    /// How often this page has been listed again.
    tries: u8,
    /// Those that have left a fetch unanswered, as one with damaged values does. Others are asked first.
    silent: ReplicaSet,
    /// For a check.
    pub known: Option<Known>,
    passed: BTreeSet<ValueName>,
}

/// The newest put to each id that the writer has read last, or had confirmed.
pub(super) type Known = Registers<ValueSummary>;

enum Stage {
    Idle,
    Listing { id: u64, call: Box<Call>, agreed_at: Option<Time> },
    Fetching { page: Page, since: Time },
    WritingBack { calls: BTreeMap<u64, Call>, end: Option<ValueName> },
}

struct Page {
    /// The highest stamp for each id, and who listed it.
    newest: BTreeMap<ValueName, (ValueSummary, ReplicaSet)>,
    end: Option<ValueName>,
}

impl Read {
    pub fn new(link: &mut Link, known: Option<Known>) -> Self {
        let (from, held, silent) = Default::default();
        Self {
            from,
            held,
            stage: Stage::Idle,
            fetch_id: link.next_id(),
            progress_at: link.now,
            tries: 0,
            silent,
            known,
            passed: BTreeSet::new(),
        }
    }

    pub fn awaits(&self, request: u64) -> bool {
        match &self.stage {
            Stage::Listing { id, .. } => request == *id || request == self.fetch_id,
            Stage::WritingBack { calls, .. } => calls.contains_key(&request),
            Stage::Idle | Stage::Fetching { .. } => request == self.fetch_id,
        }
    }

    pub fn hear(&mut self, link: &Link, from: u8, request: u64, vector: &Vector, answer: Answer) {
        match (&mut self.stage, answer) {
            (_, Answer::Copies { values, .. }) => {
                // An earlier page is final: a later value there would be on no majority.
                for value in values.into_iter().filter(|value| value.id >= self.from) {
                    if self.held.lacks(&value.summary()) {
                        self.held.merge(value);
                        self.progress_at = link.now;
                    }
                }
            }
            (Stage::Listing { id, call, .. }, answer) if request == *id => {
                call.hear(link, from, vector, answer);
            }
            (Stage::WritingBack { calls, .. }, answer) => {
                calls.get_mut(&request).map(|call| call.hear(link, from, vector, answer));
            }
            _ => {}
        }
    }

    pub fn ask_again(&mut self, replica: u8) {
        match &mut self.stage {
            Stage::Listing { call, .. } => call.ask_again(replica),
            Stage::WritingBack { calls, .. } => calls.values_mut().for_each(|call| call.ask_again(replica)),
            Stage::Idle | Stage::Fetching { .. } => {}
        }
    }

    /// Takes the read as far as it can go now, and gives its result if that is the end.
    pub fn drive(&mut self, link: &mut Link, epoch: Option<Epoch>) -> Option<Result<Reply, Error>> {
        if !link.has_majority() || link.now >= self.progress_at + GIVE_UP {
            return Some(Err(Refusal::NoMajority.into()));
        }
        let epoch = epoch?;
        loop {
            self.stage = match &mut self.stage {
                Stage::Idle => {
                    let call = Call::new(link, Request::ListValues { epoch, from: self.from }).into();
                    Stage::Listing { id: link.next_id(), call, agreed_at: None }
                }
                Stage::Listing { id, call, agreed_at } => {
                    let mut page = listed(link, *id, call, agreed_at)?;
                    if let Some(known) = &self.known {
                        let same = page.newest.extract_if(.., |id, (summary, holders)| {
                            known.get(*id) == Some(summary) && holders.len() >= MAJORITY
                        });
                        self.passed.extend(same.map(|(id, _)| id));
                    }
                    self.fetch(link, &page);
                    Stage::Fetching { page, since: link.now }
                }
                Stage::Fetching { page, .. } if page.missing_from(&self.held).next().is_none() => {
                    Stage::WritingBack {
                        calls: write_backs(link, epoch, self.from, page, &self.held),
                        end: page.end,
                    }
                }
                Stage::Fetching { since, page } => {
                    // On a thin line, asking again would only queue second copies behind the first.
                    // But if few are sending, their own lines may be the thin ones.
                    let timeout = match replicas().filter(|at| link.peers.is_sending(*at, link.now)).count() {
                        0 => doubled(FIRST_TIMEOUT, self.tries, LONGEST_TIMEOUT),
                        1..MAJORITY => LONGEST_TIMEOUT,
                        _ => return None,
                    };
                    if link.now < self.progress_at.max(*since) + timeout {
                        return None;
                    }
                    let missing = page.missing_from(&self.held);
                    let asked =
                        Vec::from_iter(missing.filter_map(|value| source_of(value, self.silent, self.tries)));
                    asked.into_iter().for_each(|replica| self.silent.insert(replica));
                    self.tries = self.tries.saturating_add(1);
                    Stage::Idle
                }
                Stage::WritingBack { calls, end } => {
                    if calls.extract_if(.., |_, call| has_agreed(link, call)).count() > 0 {
                        self.progress_at = link.now;
                    }
                    if !calls.is_empty() {
                        calls.iter_mut().for_each(|(id, call)| call.ask(link, *id));
                        return None;
                    }
                    let Some(end) = *end else { return Some(Ok(self.result(epoch))) };
                    (self.from, self.progress_at, self.tries) = (end, link.now, 0);
                    Stage::Idle
                }
            };
        }
    }

    /// Shares the missing values among those that hold them.
    fn fetch(&self, link: &mut Link, page: &Page) {
        let mut shares: [Vec<&ValueSummary>; REPLICAS] = Default::default();
        for value in page.missing_from(&self.held) {
            if let Some(holder) = source_of(value, self.silent, self.tries) {
                shares[usize::from(holder)].push(&value.0);
            }
        }
        for (holder, share) in replicas().zip(shares) {
            for batch in in_batches(share, |summary| summary.len as usize) {
                let ids = batch.iter().map(|summary| summary.id).collect();
                link.send(ReplicaSet::of(holder), self.fetch_id, Request::FetchValues(ids));
            }
        }
    }

    pub fn summaries(&self) -> impl Iterator<Item = ValueSummary> {
        self.held.iter().map(Value::summary)
    }

    fn result(&self, epoch: Epoch) -> Reply {
        match &self.known {
            Some(known) => Reply::ValuesChecked(self.is_as_known(known, epoch)),
            None => Reply::Values(self.values(epoch)),
        }
    }

    fn is_as_known(&self, known: &Known, epoch: Epoch) -> bool {
        let is_there = |put: &ValueSummary| self.passed.contains(&put.id) || self.held.get(put.id).is_some();
        let is_under_way = |put: &ValueSummary| put.stamp.epoch == epoch && known.lacks(put);
        known.iter().all(|put| put.len == 0 || is_there(put))
            && self.summaries().all(|put| known.get(put.id) == Some(&put) || is_under_way(&put))
    }

    fn values(&self, epoch: Epoch) -> Values {
        let in_use = self.held.iter().filter(|value| !value.bytes.is_empty());
        Values {
            epoch: u64::from(epoch.counter) << 32 | epoch.random >> 32,
            values: in_use.map(|value| (value.id.id, value.bytes.clone())).collect(),
        }
    }
}

impl Page {
    fn of(call: &Call) -> Self {
        let answers = || {
            call.poll.answers().filter_map(|(replica, answer)| match answer {
                Answer::ValuePage { summaries, end } => Some((replica, summaries, *end)),
                _ => None,
            })
        };
        let end = answers().filter_map(|(.., end)| end).min();
        let mut newest = BTreeMap::new();
        for (replica, summaries, _) in answers() {
            for summary in summaries.iter().filter(|summary| end.is_none_or(|end| summary.id < end)) {
                let (highest, holders) =
                    newest.entry(summary.id).or_insert((*summary, ReplicaSet::default()));
                if summary.stamp > highest.stamp {
                    (*highest, *holders) = (*summary, ReplicaSet::default());
                }
                if summary.stamp == highest.stamp {
                    holders.insert(replica);
                }
            }
        }
        Self { newest, end }
    }

    fn missing_from(&self, held: &Registers) -> impl Iterator<Item = &(ValueSummary, ReplicaSet)> {
        self.newest.values().filter(|(summary, _)| held.lacks(summary))
    }

    fn shows_on_majority(&self, value: &Value) -> bool {
        let listed = self.newest.get(&value.id);
        listed.is_some_and(|(summary, holders)| summary.stamp == value.stamp && holders.len() >= MAJORITY)
    }
}

fn source_of((summary, holders): &(ValueSummary, ReplicaSet), silent: ReplicaSet, tries: u8) -> Option<u8> {
    let has_others = holders.iter().any(|holder| !silent.contains(holder));
    let sources = || holders.iter().filter(|holder| !has_others || !silent.contains(*holder));
    sources().nth((summary.id.id.0 as usize + usize::from(tries)) % sources().count())
}

fn has_agreed(link: &Link, call: &mut Call) -> bool {
    matches!(call.ending(link), Some(Ending::Agreed))
}

/// The page, once enough replicas have answered. Until then it asks them.
fn listed(link: &mut Link, id: u64, call: &mut Call, agreed_at: &mut Option<Time>) -> Option<Page> {
    if !has_agreed(link, call) {
        call.ask(link, id);
        return None;
    }
    let page = Page::of(call);
    let serving = replicas().filter(|replica| link.peers.is_serving(*replica, link.now)).count();
    let has_heard_enough = page.newest.values().all(|(_, holders)| holders.len() >= MAJORITY)
        || call.poll.answers().count() >= serving
        || link.now >= *agreed_at.get_or_insert(link.now) + WAIT_FOR_ALL;
    has_heard_enough.then_some(page)
}

/// A value keeps its stamp, so that it cannot replace one that this writer puts meanwhile.
fn write_backs(
    link: &mut Link,
    epoch: Epoch,
    from: ValueName,
    page: &Page,
    held: &Registers,
) -> BTreeMap<u64, Call> {
    let on_page = held.starting_at(from).take_while(|value| page.end.is_none_or(|end| value.id < end));
    let on_too_few = on_page.filter(|value| !page.shows_on_majority(value)).cloned();
    let batches = in_batches(on_too_few, |value| value.bytes.len()).into_iter();
    batches.map(|values| (link.next_id(), Call::new(link, Request::PutValues { epoch, values }))).collect()
}

/// Each batch fits one answer, and one request.
fn in_batches<T>(items: impl IntoIterator<Item = T>, len: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut batches, mut batch, mut bytes) = (Vec::new(), Vec::new(), 0);
    for item in items {
        bytes += len(&item) + OVERHEAD_BYTES;
        batch.push(item);
        if bytes >= VALUE_BYTES_PER_ANSWER {
            batches.push(mem::take(&mut batch));
            bytes = 0;
        }
    }
    batches.extend((!batch.is_empty()).then_some(batch));
    batches
}
