//! Streams a trace through the planner, as far ahead of the clock as the window allows.

use std::{
    iter::Peekable,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use anyhow::Result;
use crossbeam_channel::Sender;
use trace::{
    Event, Op, Reader,
    record::{Outcome, Request},
};

use super::{
    planner::{Job, Order, Planner},
    stage::Stage,
    window,
};

/// Enough to keep many cores busy, and little enough to be a small part of any window.
const BATCH_BYTES: usize = 2048 * window::bytes_for(2);
/// Outside the trace, so many of a node's requests go together, and share their messages and flushes.
const BULK_BYTES_PER_NODE: usize = 48 * window::bytes_for(0);

/// Prepares every order of the trace. Sets `primed` once it is as far ahead as it can get.
pub fn run(
    stage: &Stage,
    planner: &mut Planner,
    (reader, mut height): (Reader, u32),
    jobs: Sender<Vec<Job>>,
    primed: &AtomicBool,
) {
    let events = reader.map_while(|event| event.map_err(|error| stage.fail(error.into())).ok());
    let mut orders =
        (0..).zip(events).filter_map(|(place, event)| order(place, event, &mut height)).peekable();
    while let Some(batch) =
        next_batch(stage, planner, &mut orders, BATCH_BYTES, || primed.store(true, SeqCst))
    {
        let _ = jobs.send(batch);
    }
    if !stage.has_failed() {
        orders.for_each(|order| abandon(stage, order));
    }
    stage.audit_on_hold.store(true, SeqCst);
    primed.store(true, SeqCst);
}

/// For orders that have no times of their own, node by node.
pub fn next_in_bulk(
    stage: &Stage,
    planner: &mut Planner,
    orders: &mut Peekable<impl Iterator<Item = Order>>,
) -> Option<Vec<Job>> {
    let bytes = BATCH_BYTES.max(BULK_BYTES_PER_NODE * stage.nodes.count() as usize);
    let mut jobs = next_batch(stage, planner, orders, bytes, || ())?;
    jobs.sort_by_cached_key(|job| stage.nodes.number_of(job.order.ch));
    Some(jobs)
}

/// `None` when there are no orders left, or the run has ended.
fn next_batch(
    stage: &Stage,
    planner: &mut Planner,
    orders: &mut Peekable<impl Iterator<Item = Order>>,
    most_bytes: usize,
    on_full: impl Fn(),
) -> Option<Vec<Job>> {
    orders.peek().filter(|_| !stage.nodes.is_over())?;
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while let Some(order) = orders.next_if(|_| bytes < most_bytes) {
        bytes += order.window_bytes();
        batch.push(order);
    }
    stage.window.take(bytes, on_full);
    let jobs: Result<_> = planner.prepare(stage, &batch);
    jobs.map_err(|error| {
        if !stage.nodes.is_over() {
            stage.fail(error.context("preparing the counterparty's signatures"));
        }
        stage.window.give_back(bytes);
        batch.into_iter().for_each(|order| abandon(stage, order));
    })
    .ok()
}

fn abandon(stage: &Stage, order: Order) {
    stage.record(stage.line(order.op, order.ch, order.t, Outcome::Unfinished), None, 0);
}

/// Also follows the chain's height, which the trace alone decides.
fn order(place: u64, event: Event, height: &mut u32) -> Option<Order> {
    let (op, ch, htlcs, expiry) = match event.op {
        Op::Update { ch, htlcs, expiry } => (Request::Update, ch, htlcs, expiry),
        Op::Open { ch } => (Request::Open, ch, 0, 0),
        Op::MutualClose { ch } => (Request::MutualClose, ch, 0, 0),
        Op::Mine { blocks } => {
            *height += blocks;
            return None;
        }
        Op::Reorg { .. } => {
            *height += 1;
            return None;
        }
        _ => return None,
    };
    Some(Order { place, t: event.t, ch, op, htlcs, height: *height + expiry })
}
