//! Many updates and facts in one call, each answered as soon as it ends. A call costs more than the update in it.

use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};

use client::Refusal;
use futures_util::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream, FuturesUnordered},
};
use prost::Message;
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, watch},
    time::{Instant, sleep, timeout, timeout_at},
};
use tonic::{Status, Streaming};

use crate::{
    MAX_BATCH_BYTES,
    calls::Call,
    errors::{after_changes, failure, refused},
    pb::{self, batch_result::Outcome},
    service::Service,
};

const MAX_ITEMS: usize = 256;
/// An item's future and its result.
const ITEM_BYTES: usize = 4 << 10;
/// Items that leave together mostly end within this of each other. The timer may add a millisecond.
const GROUP_WITHIN: Duration = Duration::from_millis(1);
/// One for the caller to work on, and one on its way.
const MOST_UNREAD: u32 = 2;
/// A caller that sends nothing cannot say what it has read, so results wait only this long for each unread message.
const WAIT_PER_UNREAD: Duration = Duration::from_millis(1);
const LONGEST_WAIT_FOR_READER: Duration = Duration::from_millis(20);
/// A stream's buffers, which grow to hold a whole message each way.
const STREAM_BYTES: usize = 4 * MAX_BATCH_BYTES;

pub(crate) type Results = BoxStream<'static, Result<pb::BatchResult, Status>>;

/// Serves `Batch`.
pub(crate) fn begin(service: Service, call: Arc<Call>, batch: pb::BatchRequest) -> Result<Results, Status> {
    call.hold_bytes(count(&batch)? * ITEM_BYTES)?;
    let (ended, mut results) = mpsc::unbounded_channel();
    // Neither a caller that does not read nor one that cancels may keep an item's turn from others.
    tokio::spawn(async move {
        let groups = batch.group_results;
        let mut items: FuturesUnordered<_> = items(&service, &call, 0, batch).collect();
        while let Some(mut result) = items.next().await {
            // Grouping saves a Python caller a quarter of its CPU, so turn it on there. It is off by default since
            // it delays results, and older callers would not read `others`. See journal/python-client.md.
            if groups {
                let deadline = Instant::now() + GROUP_WITHIN;
                while let Ok(Some(other)) = timeout_at(deadline, items.next()).await {
                    result.others.push(other);
                }
            }
            let _ = ended.send(result);
        }
    });
    Ok(stream::poll_fn(move |context| results.poll_recv(context)).map(Ok).boxed())
}

/// A result, and the memory that its batch holds until the caller has read them all.
struct Ended {
    result: pb::BatchResult,
    memory: Arc<OwnedSemaphorePermit>,
    /// Its batch asked for grouped results.
    may_wait: bool,
}

/// When a stream's next message may leave. Python reads one in a turn of its event loop, whatever its size.
struct Pace {
    /// The messages that the caller has read, if it says.
    read: watch::Receiver<Option<u32>>,
    sent: u32,
    /// The last message was grouped, and not full.
    rests: bool,
}

impl Pace {
    async fn wait(&mut self) {
        if !self.rests {
            return;
        }
        // Until the timer's next tick.
        sleep(Duration::ZERO).await;
        let sent = self.sent;
        let unread = |read: &Option<u32>| read.map_or(0, |read| sent.saturating_sub(read));
        let longest = (WAIT_PER_UNREAD * unread(&self.read.borrow())).min(LONGEST_WAIT_FOR_READER);
        let _ = timeout(longest, self.read.wait_for(|read| unread(read) < MOST_UNREAD)).await;
    }
}

/// Serves `Batches`.
pub(crate) fn begin_stream(
    service: Service,
    call: Arc<Call>,
    batches: Streaming<pb::BatchRequest>,
) -> Result<Results, Status> {
    call.hold_bytes(STREAM_BYTES)?;
    let (ended, results) = mpsc::unbounded_channel();
    let (progress, read) = watch::channel(None);
    // A task of its own, for the same reason as a single batch's.
    let work = tokio::spawn(work_through(service, call.clone(), batches, ended, progress));
    let pace = Pace { read, sent: 0, rests: false };
    let messages = stream::unfold((results, call, pace), async |(mut results, call, mut pace)| {
        pace.wait().await;
        let mut ready = Vec::new();
        results.recv_many(&mut ready, MAX_ITEMS).await;
        pace.sent += 1;
        pace.rests = ready.len() < MAX_ITEMS && ready.iter().all(|ended| ended.may_wait);
        let mut ready = ready.into_iter().map(|Ended { result, memory, .. }| {
            call.hold_until_read(memory);
            result
        });
        let first = ready.next()?;
        Some((Ok(pb::BatchResult { others: ready.collect(), ..first }), (results, call, pace)))
    });
    let end = work.map(|end| end.unwrap_or_else(|_| Err(Status::unavailable("the gateway is stopping"))));
    Ok(messages.chain(stream::once(end).filter_map(async |end| end.err().map(Err))).boxed())
}

/// Ends when every item that was begun has.
async fn work_through(
    service: Service,
    call: Arc<Call>,
    batches: Streaming<pb::BatchRequest>,
    ended: mpsc::UnboundedSender<Ended>,
    progress: watch::Sender<Option<u32>>,
) -> Result<(), Status> {
    let (mut running, mut next_index) = (FuturesUnordered::new(), 0_u32);
    let mut admit = |batch: Result<pb::BatchRequest, Status>| {
        let batch = batch.map_err(unreadable)?;
        progress.send_replace(batch.messages_read);
        let (first_index, count, may_wait) = (next_index, count(&batch)?, batch.group_results);
        next_index = (first_index.checked_add(count as u32))
            .ok_or_else(|| bad_request(format!("a stream may have up to {} items", u32::MAX)))?;
        let memory = Arc::new(call.take_bytes(count * ITEM_BYTES + 2 * batch.encoded_len())?);
        Ok(items(&service, &call, first_index, batch).map(move |item| {
            let memory = memory.clone();
            item.map(move |result| Ended { result, memory, may_wait })
        }))
    };
    let end = {
        // Dropped before the wait below, or its unread bytes would use up the connection's window.
        let mut batches = pin!(batches);
        loop {
            tokio::select! {
                biased;
                Some(result) = next_result(&service, &mut running) => drop(ended.send(result)),
                batch = batches.next() => match batch.map(&mut admit) {
                    Some(Ok(items)) => running.extend(items),
                    Some(Err(refusal)) => break Err(refusal),
                    None => break Ok(()),
                },
            }
        }
    };
    while let Some(result) = running.next().await {
        let _ = ended.send(result);
    }
    // gRPC libraries may drop unread results when an error comes, so "nothing changed" would be taken for theirs.
    end.map_err(|refusal| if next_index == 0 { refusal } else { after_changes(&refusal) })
}

/// The items that are new begin together.
async fn next_result<F: Future>(service: &Service, items: &mut FuturesUnordered<F>) -> Option<F::Output> {
    poll_fn(|context| service.in_one_packet(|| items.poll_next_unpin(context))).await
}

fn count(batch: &pb::BatchRequest) -> Result<usize, Status> {
    let count = batch.updates.len() + batch.facts.len();
    if count > MAX_ITEMS {
        return Err(bad_request(format!("a batch may have up to {MAX_ITEMS} items")));
    }
    Ok(count)
}

fn items<'a>(
    service: &'a Service,
    call: &'a Call,
    first_index: u32,
    batch: pb::BatchRequest,
) -> impl Iterator<Item = BoxFuture<'a, pb::BatchResult>> {
    let result = |index, outcome: Result<Outcome, Status>| {
        let outcome = Some(outcome.unwrap_or_else(|status| Outcome::Failure(failure(&status))));
        pb::BatchResult { index, outcome, others: Vec::new() }
    };
    let first_of_facts = first_index + batch.updates.len() as u32;
    let updates = batch.updates.into_iter().zip(first_index..).map(move |(update, index)| {
        let saving = service.save_update(call, index, update);
        saving.map(move |saved| result(index, saved.map(Outcome::Saved))).boxed()
    });
    let facts = batch.facts.into_iter().zip(first_of_facts..).map(move |(facts, index)| {
        service.save_fact_set(facts).map(move |saved| result(index, saved.map(Outcome::FactsSaved))).boxed()
    });
    updates.chain(facts)
}

/// An error with a source is a lost connection, and no fault of the request.
fn unreadable(status: Status) -> Status {
    if std::error::Error::source(&status).is_some() {
        status
    } else {
        bad_request(status.message().to_owned())
    }
}

fn bad_request(cause: String) -> Status {
    refused(Refusal::BadRequest(cause))
}
