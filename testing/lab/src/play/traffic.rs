//! Each channel's queue of requests, and what the node and the counterparty do with the answers.

use std::{collections::VecDeque, sync::Arc};

use bitcoin::{ScriptBuf, Txid};
use channel::{ChannelId, CommitmentSignatures, Direction, Revocation};
use client::Fact;
use counterparty::State;
use crossbeam_channel::Sender;
use parking_lot::{Mutex, MutexGuard};
use trace::record::{ClientLine, Outcome, Request, Secret};

use super::{
    audit::Evidence,
    holdings::Holdings,
    miner::{Publication, Task},
    planner::{Job, Order, SignedUpdate},
    script::Script,
    stage::Stage,
};

/// The counterparty's transactions get into the next block, so a cooperative close never needs as many.
const MUTUAL_CLOSE_WITHIN: u32 = 6;

/// An event that does not wait for the update in flight.
#[derive(Clone, Copy)]
pub enum Act {
    Close {
        within: u32,
    },
    /// A `back` of 0 is a remote close.
    Publish {
        back: u64,
        second_stage: bool,
    },
}

impl Act {
    pub fn request(self) -> Request {
        match self {
            Self::Close { .. } => Request::Close,
            Self::Publish { back: 0, .. } => Request::RemoteClose,
            Self::Publish { .. } => Request::Cheat,
        }
    }
}

#[derive(Default)]
struct Channel {
    /// The newest state saved. `None` until the channel is open.
    saved: Option<State>,
    busy: bool,
    queue: VecDeque<Job>,
    /// What came before the channel was open.
    early: Vec<(f64, Act)>,
    /// Set by the first update that is not saved. No later one can follow it, so they all end this way.
    ended: Option<Outcome>,
    /// Only where the trace publishes one of them.
    holdings: Option<Box<Holdings<(State, CommitmentSignatures)>>>,
}

pub struct Traffic {
    stage: Arc<Stage>,
    channels: Vec<Mutex<Channel>>,
    miner: Sender<Task>,
    sweep_script: ScriptBuf,
}

impl Traffic {
    pub fn new(stage: Arc<Stage>, script: &Script, miner: Sender<Task>, sweep_script: ScriptBuf) -> Self {
        let mut channels: Vec<Mutex<Channel>> = script.states.iter().map(|_| Mutex::default()).collect();
        for (&ch, &reach) in &script.reach {
            channels[ch as usize].get_mut().holdings = Some(Box::new(Holdings::new(reach)));
        }
        Self { stage, channels, miner, sweep_script }
    }

    fn channel(&self, ch: u32) -> MutexGuard<'_, Channel> {
        self.channels[ch as usize].lock()
    }

    /// The id of a channel that is open, and its newest saved state's number.
    pub fn saved(&self, ch: u32) -> Option<(ChannelId, u64)> {
        self.channel(ch).saved.as_ref().map(|state| (state.id(), state.number()))
    }

    /// Starts the job, or queues it behind the channel's earlier ones.
    pub fn offer(self: &Arc<Self>, job: Job) {
        self.stage.tally.begin();
        let mut channel = self.channel(job.order.ch);
        if std::mem::replace(&mut channel.busy, true) {
            return channel.queue.push_back(job);
        }
        drop(channel);
        self.stage.launch(Arc::clone(self).work_through(job));
    }

    async fn work_through(self: Arc<Self>, first: Job) {
        let (ch, mut next) = (first.order.ch, Some(first));
        while let Some(job) = next {
            self.work_on(job).await;
            self.stage.tally.end();
            let mut channel = self.channel(ch);
            next = channel.queue.pop_front();
            channel.busy = next.is_some();
            if !channel.busy {
                channel.queue.shrink_to_fit();
            }
        }
    }

    async fn work_on(self: &Arc<Self>, Job { order, state, update }: Job) {
        if order.op != Request::MutualClose {
            let update = update.expect("only a mutual close can do without an update");
            return self.update(order, state, update, order.window_bytes()).await;
        }
        if let Some(update) = update {
            self.update(Order { op: Request::Resolve, ..order }, state.clone(), update, 0).await;
        }
        self.close_mutually(order, state).await;
    }

    async fn update(self: &Arc<Self>, order: Order, state: State, update: SignedUpdate, window_bytes: usize) {
        let (stage, Order { op, ch, t, .. }) = (&self.stage, order);
        if let Some(outcome) = self.channel(ch).ended {
            return stage.record(stage.line(op, ch, t, outcome), None, window_bytes);
        }
        let answer = stage.nodes.owner_of(ch).update(state.id(), &update.step).await;
        let mut line = ClientLine { stake: Some(update.stake), ..stage.line(op, ch, t, Outcome::Saved) };
        let answer = match answer {
            Ok(answer) => answer,
            Err(error) => {
                line.result = stage.outcome_of(ch, error);
                let is_closing = line.result == Outcome::Closing;
                self.channel(ch).ended =
                    Some(if is_closing { Outcome::Closing } else { Outcome::Unfinished });
                return stage.record(line, None, window_bytes);
            }
        };
        line.state = Some(state.number());
        line.secret = answer.secret.map(|(_, secret)| Secret(secret.0));
        let early = {
            let mut channel = self.channel(ch);
            channel.saved = Some(state.clone());
            if let (Some(holdings), Some(signatures)) = (&mut channel.holdings, &answer.signatures) {
                holdings.add_next((state.clone(), signatures.clone()));
            }
            std::mem::take(&mut channel.early)
        };
        if let Some(carried) = update.step.revocation {
            self.revocation_saved(ch, carried.number);
        }
        if let Some(revocation) = update.revocation {
            stage.launch(Arc::clone(self).save_revocation(ch, state.id(), revocation));
        }
        stage.record(line, Some(Evidence { state, expected: update.expected, answer }), window_bytes);
        early.into_iter().for_each(|(t, act)| self.act(ch, t, act));
    }

    async fn save_revocation(self: Arc<Self>, ch: u32, id: ChannelId, revocation: Revocation) {
        if self.save_fact(ch, id, Fact::Revocation(revocation)).await {
            self.revocation_saved(ch, revocation.number);
        }
    }

    async fn save_fact(&self, ch: u32, id: ChannelId, fact: Fact) -> bool {
        let saved = self.stage.nodes.owner_of(ch).call(|writer| writer.save_facts(id, vec![fact])).await;
        saved.map_err(|error| self.stage.outcome_of(ch, error)).is_ok()
    }

    fn revocation_saved(&self, ch: u32, number: u64) {
        if let Some(holdings) = &mut self.channel(ch).holdings {
            for (txid, t) in holdings.revocation_saved(number) {
                self.record_publication(Request::Cheat, ch, t, Outcome::Revoked, txid);
            }
        }
    }

    async fn close_mutually(&self, order: Order, state: State) {
        let (stage, Order { op, ch, t, .. }) = (&self.stage, order);
        let ended = self.channel(ch).ended;
        let closing = state.closing(&self.sweep_script);
        let close = |writer: &client::Writer| {
            writer.close_cooperatively(state.id(), closing.clone(), MUTUAL_CLOSE_WITHIN)
        };
        let signed = match ended {
            Some(outcome) => Err(outcome),
            None => stage.nodes.owner_of(ch).call(close).await.map_err(|error| stage.outcome_of(ch, error)),
        };
        let tx =
            signed.and_then(|signature| state.closing_tx(&closing, &signature).map_err(|_| Outcome::Wrong));
        let line = match tx {
            Ok(tx) => {
                let line =
                    ClientLine { txid: Some(tx.compute_txid()), ..stage.line(op, ch, t, Outcome::Published) };
                self.tell_miner(Task::Submit(tx));
                line
            }
            Err(outcome) => stage.line(op, ch, t, outcome),
        };
        stage.record(line, None, order.window_bytes());
    }

    pub fn act(self: &Arc<Self>, ch: u32, t: f64, act: Act) {
        let mut channel = self.channel(ch);
        let Some(id) = channel.saved.as_ref().map(State::id) else { return channel.early.push((t, act)) };
        match act {
            Act::Close { within } => {
                drop(channel);
                self.stage.launch(Arc::clone(self).close(ch, id, t, within));
            }
            Act::Publish { back, second_stage } => {
                match channel.holdings.as_ref().and_then(|holdings| holdings.pick(back)).cloned() {
                    Some((state, signatures)) => {
                        let op = act.request();
                        let publication = Publication { op, ch, t, state, signatures, second_stage };
                        self.tell_miner(Task::Publish(Box::new(publication)));
                    }
                    None => {
                        self.stage.record(self.stage.line(act.request(), ch, t, Outcome::Skipped), None, 0)
                    }
                }
            }
        }
    }

    async fn close(self: Arc<Self>, ch: u32, id: ChannelId, t: f64, within: u32) {
        let stage = &self.stage;
        let frozen = stage.nodes.owner_of(ch).call(|writer| writer.close(id, within)).await;
        let result = frozen.clone().map_or_else(|error| stage.outcome_of(ch, error), |_| Outcome::Frozen);
        let state = frozen.ok().and_then(|frozen| frozen.holder_number);
        stage.record(
            ClientLine { within: Some(within), state, ..stage.line(Request::Close, ch, t, result) },
            None,
            0,
        );
        let saved = self.channel(ch).saved.clone();
        if let Some(saved) = &saved {
            stage.dues.lock().ordered_closed(channel::tx::funding_outpoint(saved.params()));
        }
        if let Some(saved) = saved.filter(|saved| Some(saved.number()) == state) {
            self.hand_over_preimages(ch, saved).await;
        }
    }

    /// The miner has taken a commitment of the counterparty's.
    pub fn published(self: &Arc<Self>, Publication { op, ch, t, state, .. }: Publication, txid: Txid) {
        let mut channel = self.channel(ch);
        let holdings = channel.holdings.as_mut().expect("the commitment came from there");
        let is_cheat = holdings.published(state.number(), txid, t);
        self.record_publication(
            op,
            ch,
            t,
            if is_cheat { Outcome::Revoked } else { Outcome::Published },
            txid,
        );
        drop(channel);
        if !is_cheat {
            let traffic = Arc::clone(self);
            self.stage.launch(async move { traffic.hand_over_preimages(ch, state).await });
        }
    }

    fn record_publication(&self, op: Request, ch: u32, t: f64, result: Outcome, txid: Txid) {
        if result == Outcome::Revoked {
            self.stage.dues.lock().revoked(txid);
        }
        self.stage.record(ClientLine { txid: Some(txid), ..self.stage.line(op, ch, t, result) }, None, 0);
    }

    /// The older half of a closing channel's HTLCs are about to settle, so the node knows their preimages.
    async fn hand_over_preimages(&self, ch: u32, state: State) {
        let htlcs = state.commitment().htlcs;
        let older = htlcs.iter().zip(state.preimages()).take(state.htlc_count().div_ceil(2));
        let paid_to_us = older.filter(|(htlc, _)| htlc.direction == Direction::Received);
        let facts: Vec<_> = paid_to_us.map(|(_, preimage)| Fact::Preimage(preimage)).collect();
        if facts.is_empty() {
            return;
        }
        match self.stage.nodes.owner_of(ch).call(|writer| writer.save_facts(state.id(), facts.clone())).await
        {
            // The channel went on after the counterparty published, and those HTLCs have left it.
            Ok(())
            | Err(client::Error::Refused(client::Refusal::Invalid(client::Invalid::UnknownPaymentHash))) => {}
            Err(error) => drop(self.stage.outcome_of(ch, error)),
        }
    }

    pub fn tell_miner(&self, task: Task) {
        self.stage.tally.begin();
        if self.miner.send(task).is_err() {
            self.stage.tally.end();
        }
    }

    /// Records what still waits for a channel that never opened.
    pub fn abandon_early(&self) {
        for (ch, channel) in (0..).zip(&self.channels) {
            for (t, act) in std::mem::take(&mut channel.lock().early) {
                self.stage.record(self.stage.line(act.request(), ch, t, Outcome::Unfinished), None, 0);
            }
        }
    }
}
