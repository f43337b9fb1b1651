//! One pass over the clients' record: order, secrets, saves by a minority, and what each channel came to.

use std::collections::BTreeMap;
use std::path::Path;

use bitcoin::Txid;
use rustc_hash::FxHashMap;

use super::broadcasts::is_due;
use super::faults::{IN_FLIGHT_MS, SLACK_MS, Timeline};
use super::findings::Findings;
use super::ledger::Ledger;
use super::secrets::SecretChain;
use super::stalls::Progress;
use super::waits::WaitStatistics;
use crate::event::DEFAULT_WITHIN;
use crate::lines::for_each;
use crate::record::{ClientLine, Outcome, Request, Stake};
use crate::report::{Promise, Updates};
use crate::{Error, Header};

/// Lines held back until the state before them turns up. With more waiting, it is taken to be missing.
const MAX_EARLY_LINES: usize = 500_000;
/// A channel with this many HTLCs is slow of its own accord, and is left out of the others' waits.
const HUGE_HTLCS: u16 = 100;

/// What the clients saw of one channel.
#[derive(Default)]
pub struct History {
    /// The newest state saved. The secrets of all below it are out.
    pub state: u64,
    pub saved_at: f64,
    pub previous: Option<Stake>,
    pub current: Option<Stake>,
    /// The first update that was sent and never saved.
    pub proposed: Option<Stake>,
    /// When an update last replaced a state that had an HTLC due.
    pub due_until: Option<f64>,
    /// The lowest state that the cluster held when the trace was over.
    read: Option<u64>,
    secrets: SecretChain,
    is_huge: bool,
}

impl History {
    pub fn stakes(&self) -> impl Iterator<Item = &Stake> {
        [&self.previous, &self.current, &self.proposed].into_iter().flatten()
    }
}

/// A request to force a channel closed.
#[derive(Clone, Copy)]
pub struct CloseRequest {
    pub t: f64,
    pub within: u32,
    pub frozen_at: Option<f64>,
}

pub struct Requests {
    pub updates: Updates,
    pub waits: WaitStatistics,
    /// For each node.
    pub progress: Vec<Progress>,
    pub histories: BTreeMap<u32, History>,
    pub closes: BTreeMap<u32, Vec<CloseRequest>>,
    /// When each channel was first asked to close, by force or cooperatively.
    pub asked_at: BTreeMap<u32, f64>,
    /// When the revocation of each commitment that the counterparty published was saved, if ever.
    pub revoked_at: BTreeMap<Txid, f64>,
}

impl Requests {
    pub fn read(
        path: &Path,
        header: &Header,
        ledger: &Ledger,
        cells: &[Timeline],
        findings: &mut Findings,
    ) -> Result<Self, Error> {
        let requests = Requests {
            updates: Updates::default(),
            waits: WaitStatistics::new(*header),
            progress: (0..header.nodes).map(|_| Progress::default()).collect(),
            histories: ledger.channels.keys().map(|ch| (*ch, History::default())).collect(),
            closes: BTreeMap::new(),
            asked_at: BTreeMap::new(),
            revoked_at: BTreeMap::new(),
        };
        let (early, first_secrets, ends) =
            (BTreeMap::new(), FxHashMap::default(), vec![End::default(); header.nodes as usize]);
        let mut pass =
            Pass { requests, header, ledger, cells, findings, early, first_secrets, ends, saves: 0 };
        for_each(path, |line| pass.take(line))?;
        Ok(pass.finish())
    }
}

struct Pass<'a> {
    requests: Requests,
    header: &'a Header,
    ledger: &'a Ledger,
    cells: &'a [Timeline],
    findings: &'a mut Findings,
    early: BTreeMap<(u32, u64), ClientLine>,
    /// The channel of each secret of a state 0.
    first_secrets: FxHashMap<[u8; 32], u32>,
    ends: Vec<End>,
    saves: u64,
}

/// How the run ended for one node.
#[derive(Clone, Default)]
struct End {
    /// The oldest request that the run gave up on.
    unfinished: Option<ClientLine>,
    /// When the cluster last finished anything.
    last_done: f64,
}

impl Pass<'_> {
    fn take(&mut self, line: ClientLine) -> Result<(), String> {
        let ClientLine { op, ch, t, done, result, .. } = line;
        let Some(history) = self.requests.histories.get_mut(&ch) else {
            // An open that never finished has no funding output to list.
            return match result {
                Outcome::Saved | Outcome::Frozen => Err(format!("channel {ch} is not in channels.jsonl")),
                _ => {
                    self.tally(&line);
                    Ok(())
                }
            };
        };
        history.is_huge |= line.stake.is_some_and(|stake| stake.htlcs >= HUGE_HTLCS);
        match (op, result) {
            (Request::Update | Request::Resolve, Outcome::Saved) => {
                if op == Request::Update {
                    let is_ordinary = !history.is_huge && !self.ledger.closings.contains_key(&ch);
                    self.requests.waits.add(self.header.node_of(ch), t, done, is_ordinary);
                }
                self.order(line.clone())?;
            }
            (Request::Update | Request::Resolve, _) => {
                history.proposed =
                    history.proposed.into_iter().chain(line.stake).min_by_key(|stake| stake.number);
                // A secret counts as released whatever the line calls the outcome.
                if line.secret.is_some() {
                    self.order(line.clone())?;
                }
            }
            (Request::Read, Outcome::Found) => {
                history.read = history.read.into_iter().chain(line.state).min()
            }
            (Request::Close | Request::MutualClose, _) => self.take_close(&line),
            (_, Outcome::Revoked) => {
                self.mark_revoked(ch, done, |id, _| line.txid.is_none_or(|txid| txid == id))
            }
            _ => {}
        }
        self.tally(&line);
        Ok(())
    }

    fn tally(&mut self, line: &ClientLine) {
        let ClientLine { op, ch, t, done, result, .. } = *line;
        let node = self.header.node_of(ch) as usize;
        let end = &mut self.ends[node];
        if op == Request::Update {
            let updates = &mut self.requests.updates;
            updates.offered += 1;
            match result {
                Outcome::Saved => updates.saved += 1,
                Outcome::Closing => updates.refused_closing += 1,
                _ => updates.unfinished += 1,
            }
        }
        if matches!(op, Request::Update | Request::Resolve | Request::Open) {
            self.requests.progress[node].add(t, done, result == Outcome::Saved);
        }
        match result {
            Outcome::Saved | Outcome::Closing | Outcome::Frozen => end.last_done = end.last_done.max(done),
            Outcome::Unfinished if end.unfinished.as_ref().is_none_or(|oldest| t < oldest.t) => {
                end.unfinished = Some(line.clone());
            }
            Outcome::Wrong => {
                let how =
                    format!("channel {ch}: the answer at {done:.0} ms held a wrong secret or signature");
                self.findings.broken(Promise::Durable, how);
            }
            Outcome::Invalid => {
                let how = format!("channel {ch}: a valid request at {t:.0} ms was refused as invalid");
                self.findings.broken(Promise::InOrder, how);
            }
            _ => {}
        }
    }

    fn take_close(&mut self, line: &ClientLine) {
        let first = self.requests.asked_at.entry(line.ch).or_insert(line.t);
        *first = first.min(line.t);
        if line.op == Request::Close {
            let is_taken = matches!(line.result, Outcome::Frozen | Outcome::Saved | Outcome::Closing);
            self.requests.closes.entry(line.ch).or_default().push(CloseRequest {
                t: line.t,
                within: line.within.unwrap_or(DEFAULT_WITHIN),
                frozen_at: is_taken.then_some(line.done),
            });
        }
    }

    /// Notes that the published commitments of theirs which `matches` picks were revoked by `t`.
    fn mark_revoked(&mut self, ch: u32, t: f64, matches: impl Fn(Txid, u64) -> bool) {
        for tx in self.ledger.closings_of(ch).filter(|tx| !tx.is_ours) {
            if tx.number.is_some_and(|number| matches(tx.id, number)) {
                let since = self.requests.revoked_at.entry(tx.id).or_insert(t);
                *since = since.min(t);
            }
        }
    }

    /// Passes a channel's saves on in the order of their states, whatever the order of the lines.
    fn order(&mut self, line: ClientLine) -> Result<(), String> {
        let state = line.state.ok_or("a saved update needs its state")?;
        if state <= self.requests.histories[&line.ch].state + 1 || self.early.contains_key(&(line.ch, state))
        {
            self.save_from(state, line);
        } else {
            self.early.insert((line.ch, state), line);
            self.release_early(MAX_EARLY_LINES);
        }
        Ok(())
    }

    fn release_early(&mut self, keep: usize) {
        while self.early.len() > keep
            && let Some(((_, state), line)) = self.early.pop_first()
        {
            self.save_from(state, line);
        }
    }

    fn save_from(&mut self, mut state: u64, mut line: ClientLine) {
        loop {
            self.save(state, &line);
            state = state.saturating_add(1);
            let Some(next) = self.early.remove(&(line.ch, state)) else { return };
            line = next;
        }
    }

    fn save(&mut self, state: u64, line: &ClientLine) {
        let ClientLine { ch, t, done, .. } = *line;
        self.saves += 1;
        // Signing their next commitment needs the revocation of the one two before.
        self.mark_revoked(ch, done, |_, number| number + 2 <= state);
        let history = self.requests.histories.get_mut(&ch).expect("checked when the line was taken");
        let mut broken = |promise, how: &str| {
            self.findings
                .broken(promise, format!("channel {ch}: state {state}, saved at {done:.0} ms, {how}"));
        };

        let sent = t.max(history.saved_at - IN_FLIGHT_MS);
        if !self.cells[usize::from(self.header.cell_of(ch))].could_save(sent, done) {
            broken(Promise::Durable, "cannot have been stored by three replicas");
            broken(Promise::MinorityRefuses, "was taken by a minority");
        }
        if state <= history.state {
            return broken(Promise::InOrder, "had been saved before");
        } else if state > history.state + 1 {
            broken(Promise::InOrder, &format!("follows state {}", history.state));
            history.secrets = SecretChain::default();
        } else if done < history.saved_at - SLACK_MS {
            broken(Promise::InOrder, "came before the state below it");
        }
        match line.secret {
            None => {
                broken(Promise::Durable, "came with no secret");
                history.secrets = SecretChain::default();
            }
            Some(secret) if !history.secrets.extend(state - 1, secret.0) => {
                broken(Promise::Durable, "came with a secret that does not derive the earlier ones");
            }
            Some(secret) if state == 1 => {
                if let Some(other) = self.first_secrets.insert(secret.0, ch) {
                    broken(Promise::Durable, &format!("came with the secret of channel {other}"));
                }
            }
            Some(_) => {}
        }
        let height = self.ledger.height_at(done);
        if height.is_some_and(|height| {
            [history.previous, history.current].iter().flatten().any(|stake| is_due(stake, height))
        }) {
            history.due_until = Some(done);
        }
        (history.state, history.saved_at) = (state, done);
        history.previous = std::mem::replace(&mut history.current, line.stake);
    }

    fn finish(mut self) -> Requests {
        self.release_early(0);
        let mut reads = 0;
        for (ch, History { read, state, .. }) in &self.requests.histories {
            reads += u64::from(read.is_some());
            if let Some(read) = read.filter(|read| read < state) {
                let how = format!("channel {ch}: state {state} was saved, but the cluster ended with {read}");
                self.findings.broken(Promise::Durable, how);
            }
        }
        // Under too much load a run may end with work still moving. Work that stands still is lost.
        for (node, End { unfinished, last_done }) in (0..).zip(&self.ends) {
            let Some(ClientLine { ch, t, done, .. }) = *unfinished else { continue };
            let timeline = &self.cells[usize::from(self.header.cell_of(ch))];
            let conditions = timeline.at(done);
            let restarts = timeline.restarts_of(node).filter(|restart| *restart <= done);
            let idle = done - restarts.fold(t.max(*last_done).max(conditions.since), f64::max);
            if conditions.must_take_requests() && idle > IN_FLIGHT_MS {
                let how = format!("a connected majority did nothing about it for the last {idle:.0} ms");
                let how = format!("channel {ch}: the request at {t:.0} ms never finished, and {how}");
                self.findings.broken(Promise::MinorityRefuses, how);
            }
        }
        self.findings.examined(Promise::Durable, "secrets", self.saves);
        self.findings.examined(Promise::Durable, "channels read back", reads);
        self.findings.examined(Promise::InOrder, "states", self.saves);
        self.findings.examined(Promise::MajorityServes, "updates", self.saves);
        self.findings.examined(
            Promise::MinorityRefuses,
            "spells with a minority",
            self.cells.iter().map(Timeline::minority_spells).sum(),
        );
        self.requests
    }
}
