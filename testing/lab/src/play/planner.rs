//! Prepares the counterparty's side of each request ahead of the clock.
//!
//! States are planned in order, which is cheap, and then signed in parallel.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    ops::Range,
};

use anyhow::Result;
use channel::{ANCHOR_SAT, ChannelLimits, Commitment, Direction, Point, Revocation, Step, tx};
use client::{ChannelId, ChannelKeys, Error, Pending, Writer};
use counterparty::{Peer, State};
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use trace::{
    Header, LineWriter,
    record::{ChannelLine, Request, Stake},
};

use super::{audit::Expected, stage::Stage, window};

/// A trace has up to 483 HTLCs each way at 2.5 sat/vB, and no dust.
const LIMITS: ChannelLimits = ChannelLimits { feerate_sat_vb: 3, htlcs_each_way: 483, dust_sat: 0 };
/// A request for this many points takes a replica a few milliseconds.
const POINTS_PER_FETCH: u32 = 256;
/// Bounds the memory of answers on their way into the plans.
const CHANNELS_PER_ROUND: usize = 65_536;
/// Requests for keys in flight: few while waits are timed, so as not to be a load of their own.
const TIMED_FETCHES: usize = 16;
const UNTIMED_FETCHES_PER_CELL: usize = 256;

/// A request that takes its turn in a channel's queue.
#[derive(Clone, Copy)]
pub struct Order {
    /// The event's place in the trace.
    pub place: u64,
    pub t: f64,
    pub ch: u32,
    pub op: Request,
    pub htlcs: u16,
    /// The height at which new HTLCs expire.
    pub height: u32,
}

impl Order {
    pub fn window_bytes(&self) -> usize {
        window::bytes_for(self.htlcs.into())
    }
}

pub struct Job {
    pub order: Order,
    /// The channel once the job is done.
    pub state: State,
    /// Absent for the mutual close of a channel that has no HTLCs to resolve.
    pub update: Option<SignedUpdate>,
}

pub struct SignedUpdate {
    pub step: Step,
    pub stake: Stake,
    pub expected: Expected,
    /// What the counterparty gives up once it has our signatures.
    pub revocation: Option<Revocation>,
}

struct Plan {
    state: State,
    /// Ours, from the number of `state` on.
    points: VecDeque<Point>,
}

pub struct Planner {
    header: Header,
    /// Makes ids that no earlier run on the cluster has used.
    ids: RandomState,
    states: Vec<u32>,
    plans: Vec<Plan>,
    /// Every channel has all the points that the trace needs, and a new one must get its own at once.
    has_points: bool,
    channels_file: LineWriter<ChannelLine>,
    /// The highest expiry of any HTLC planned.
    pub last_expiry: u32,
}

impl Planner {
    pub fn new(header: Header, states: Vec<u32>, channels_file: LineWriter<ChannelLine>) -> Self {
        Self {
            header,
            ids: RandomState::new(),
            plans: Vec::with_capacity(states.len()),
            states,
            has_points: false,
            channels_file,
            last_expiry: 0,
        }
    }

    /// The channels whose newest planned state has HTLCs.
    pub fn with_htlcs(&self) -> Vec<u32> {
        (0..).zip(&self.plans).filter(|(_, plan)| plan.state.htlc_count() > 0).map(|(ch, _)| ch).collect()
    }

    /// Fetches our points for the whole trace, so that asking for them is no load on the timed run.
    pub fn fetch_points(&mut self, stage: &Stage) -> Result<()> {
        self.has_points = true;
        let (open, mut firsts) = (self.plans.len(), (0..self.plans.len()).step_by(CHANNELS_PER_ROUND));
        firsts.try_for_each(|first| self.fetch_points_of(stage, first..open.min(first + CHANNELS_PER_ROUND)))
    }

    /// A job for each order.
    pub fn prepare(&mut self, stage: &Stage, orders: &[Order]) -> Result<Vec<Job>> {
        let first_new = self.plans.len();
        self.fund_new_channels(stage, orders)?;
        if self.has_points {
            self.fetch_points_of(stage, first_new..self.plans.len())?;
        }
        let planned: Vec<_> = orders.iter().map(|&order| (order, self.plan(order))).collect();
        let job = |(order, (state, points)): (Order, (State, Option<(Point, Expected)>))| {
            let update = points.map(|(point, expected)| sign(&state, point, expected));
            Job { order, state, update }
        };
        Ok(stage.workers.run(|| planned.into_par_iter().map(job).collect()))
    }

    fn fund_new_channels(&mut self, stage: &Stage, orders: &[Order]) -> Result<()> {
        let openings: Vec<_> = orders.iter().filter(|order| order.op == Request::Open).collect();
        // All nodes use the same ids, so a cluster that mixed up their channels would give wrong answers.
        let id = |ch| ChannelId(self.ids.hash_one(self.header.rank_in_node(ch)));
        let keys = fetch(stage, &openings, |order| order.ch, |writer, order| writer.keys(id(order.ch)))?;
        let open = |(order, keys): (&&Order, &ChannelKeys)| {
            let seed = self.header.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(order.ch.into());
            let name = stage.nodes.owner_of(order.ch).node.channel(keys.id);
            let peer = Peer::named(seed, name, keys.basepoints, order.ch % 2 == 0).limited_to(LIMITS);
            (peer.state(), (tx::funding_outpoint(peer.params()), peer.funding_output()))
        };
        let (states, outputs): (Vec<_>, Vec<_>) =
            stage.workers.run(|| openings.par_iter().zip(&keys).map(open).unzip());
        stage.chain.fund(&outputs)?;
        for ((order, keys), state) in openings.iter().zip(keys).zip(states) {
            let (funding, obscure) =
                (tx::funding_outpoint(state.params()), tx::obscuring_factor(state.params()));
            self.channels_file.write(&ChannelLine {
                ch: order.ch,
                funding,
                obscure,
                node: self.header.node_of(order.ch),
                cell: self.header.cell_of(order.ch),
            })?;
            self.plans.push(Plan { state, points: keys.points.into() });
        }
        Ok(self.channels_file.flush()?)
    }

    fn fetch_points_of(&mut self, stage: &Stage, channels: Range<usize>) -> Result<()> {
        let mut wanted = Vec::new();
        for ch in channels.filter(|&ch| self.states[ch] > 0) {
            // One more than the trace needs, for the update that settling may add.
            let (plan, count) = (&mut self.plans[ch], self.states[ch] + 1);
            plan.points.reserve_exact(count as usize);
            let (held, id) = (plan.points.len() as u64, plan.state.id());
            let part = |done| (ch, id, held + u64::from(done), POINTS_PER_FETCH.min(count - done));
            wanted.extend((0..count).step_by(POINTS_PER_FETCH as usize).map(part));
        }
        let fetched = fetch(
            stage,
            &wanted,
            |&(ch, ..)| ch as u32,
            |writer, &(_, id, first, count)| writer.points(id, first, count),
        )?;
        wanted.into_iter().zip(fetched).for_each(|((ch, ..), points)| self.plans[ch].points.extend(points));
        Ok(())
    }

    /// The state that an order leads to, and our points for it if it needs signing.
    fn plan(&mut self, order: Order) -> (State, Option<(Point, Expected)>) {
        let plan = &mut self.plans[order.ch as usize];
        let previous = match order.op {
            Request::Open => None,
            Request::MutualClose if plan.state.htlc_count() == 0 => return (plan.state.clone(), None),
            _ => {
                self.last_expiry = self.last_expiry.max(order.height);
                plan.state = plan.state.next(order.htlcs.into(), order.height);
                plan.points.pop_front()
            }
        };
        (plan.state.clone(), Some((plan.points[0], Expected { previous, next: plan.points[1] })))
    }
}

fn fetch<I, T>(
    stage: &Stage,
    items: &[I],
    channel: impl Fn(&I) -> u32,
    request: impl Fn(&Writer, &I) -> Pending<T>,
) -> Result<Vec<T>, Error> {
    let at_once = if stage.workers.is_timed() {
        TIMED_FETCHES
    } else {
        UNTIMED_FETCHES_PER_CELL * stage.observers.len()
    };
    // A node's requests share their messages if they go together.
    let mut by_node = Vec::from_iter(items.iter().enumerate());
    by_node.sort_by_key(|(_, item)| stage.nodes.number_of(channel(item)));
    let calls = stream::iter(by_node).map(async |(place, item)| {
        let answer = stage.nodes.owner_of(channel(item)).call(|writer| request(writer, item)).await;
        stage.tally.progress();
        answer.map(|answer| (place, answer))
    });
    let mut answers: Vec<_> = stage.runtime.block_on(calls.buffer_unordered(at_once).try_collect())?;
    answers.sort_by_cached_key(|(place, _)| *place);
    Ok(answers.into_iter().map(|(_, answer)| answer).collect())
}

fn sign(state: &State, point: Point, expected: Expected) -> SignedUpdate {
    let step = state.step(point);
    let ours = &step.holder.as_ref().expect("every step has both commitments").commitment;
    let stake = stake(ours, state.params().holder_is_funder);
    let revocation = state.number().checked_sub(1).map(|previous| state.revocation_of(previous));
    SignedUpdate { step, stake, expected, revocation }
}

fn stake(commitment: &Commitment, we_fund: bool) -> Stake {
    let htlcs = |direction| commitment.htlcs.iter().filter(move |htlc| htlc.direction == direction);
    let first_expiry = |direction| htlcs(direction).map(|htlc| htlc.cltv_expiry).min();
    let offered_sat: u64 = htlcs(Direction::Offered).map(|htlc| htlc.amount_sat()).sum();
    let costs_sat = if we_fund { commitment.fee_sat + 2 * ANCHOR_SAT } else { 0 };
    Stake {
        number: commitment.number,
        htlcs: commitment.htlcs.len() as u16,
        ours_sat: commitment.to_holder_sat + costs_sat + offered_sat,
        offered_expiry: first_expiry(Direction::Offered),
        received_expiry: first_expiry(Direction::Received),
    }
}
