//! Many updates and facts in one call, each answered as soon as it ends. A call costs more than the update in it.

use std::{sync::Arc, time::Duration};

use client::Refusal;
use futures_util::{
    FutureExt, StreamExt,
    stream::{self, BoxStream, FuturesUnordered},
};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};
use tonic::Status;

use crate::{
    calls::Call,
    errors::{failure, refused},
    pb::{self, batch_result::Outcome},
    service::Service,
};

const MAX_ITEMS: usize = 256;
/// An item's future and its result.
const ITEM_BYTES: usize = 4 << 10;
/// Items that leave together mostly end within this of each other. The timer may add a millisecond.
const GROUP_WITHIN: Duration = Duration::from_millis(1);

pub(crate) type Results = BoxStream<'static, Result<pb::BatchResult, Status>>;

pub(crate) fn begin(service: Service, call: Arc<Call>, batch: pb::BatchRequest) -> Result<Results, Status> {
    let count = batch.updates.len() + batch.facts.len();
    if count > MAX_ITEMS {
        return Err(refused(Refusal::BadRequest(format!("a batch may have up to {MAX_ITEMS} items"))));
    }
    call.hold_bytes(count * ITEM_BYTES)?;
    let (ended, mut results) = mpsc::unbounded_channel();
    // Neither a caller that does not read nor one that cancels may keep an item's turn from others.
    tokio::spawn(async move {
        let (service, call) = (&service, &*call);
        let mut items = FuturesUnordered::new();
        items.extend((0..).zip(batch.updates).map(|(index, update)| {
            service.save_update(call, update).map(move |saved| (index, saved.map(Outcome::Saved))).boxed()
        }));
        items.extend((items.len() as u32..).zip(batch.facts).map(|(index, facts)| {
            service.save_fact_set(facts).map(move |saved| (index, saved.map(Outcome::FactsSaved))).boxed()
        }));
        let mut items = items.map(|(index, outcome)| {
            let outcome = Some(outcome.unwrap_or_else(|status| Outcome::Failure(failure(&status))));
            pb::BatchResult { index, outcome, others: Vec::new() }
        });
        while let Some(mut result) = items.next().await {
            // Grouping saves a Python caller a quarter of its CPU, so turn it on there. It is off by default since
            // it delays results, and older callers would not read `others`. See journal/python-client.md.
            if batch.group_results {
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
