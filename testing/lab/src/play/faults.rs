//! Makes the trace's faults, and records when each took effect.

use std::{sync::Arc, thread::Scope};

use anyhow::{Context, Result};
use crossbeam_channel::{Sender, unbounded};
use parking_lot::Mutex;
use trace::{Event, HostOp, LineWriter, Op, REPLICAS, record::FaultLine};

use super::{catch_up::CatchUp, stage::Stage};
use crate::{Rig, Struck};

const HOST_LANES: usize = 15;
/// One for each replica's number, then the hosts', then one for the placement service.
const LANES: usize = REPLICAS + HOST_LANES + 1;

pub struct Faults<'a> {
    stage: &'a Arc<Stage>,
    /// Absent when the cluster is not ours to harm.
    cluster: Option<&'a dyn Rig>,
    /// For each cell.
    catch_up: &'a [Mutex<CatchUp>],
    made: Mutex<Vec<FaultLine>>,
}

/// Threads for the faults that take time, so that copying one machine's disk delays no other's.
/// Each queue holds at most the trace's faults, which are in memory anyway.
pub struct Hands<'a> {
    pub faults: &'a Faults<'a>,
    lanes: [Sender<Op>; LANES],
}

impl<'a> Faults<'a> {
    pub fn new(stage: &'a Arc<Stage>, cluster: Option<&'a dyn Rig>, catch_up: &'a [Mutex<CatchUp>]) -> Self {
        Self { stage, cluster, catch_up, made: Mutex::default() }
    }

    pub fn hands<'scope>(&'a self, scope: &'scope Scope<'scope, 'a>) -> Hands<'a> {
        let hand = |_| {
            let (sender, faults) = unbounded();
            scope.spawn(move || faults.into_iter().for_each(|fault| self.make(fault)));
            sender
        };
        Hands { faults: self, lanes: std::array::from_fn(hand) }
    }

    fn make(&self, fault: Op) {
        let before = self.stage.clock.now();
        let record = |t, op, process| {
            self.made.lock().push(FaultLine { between: None, process, event: Event { t, op } })
        };
        if let Op::RestartClient { node } = fault {
            for node in node.map_or(0..self.stage.nodes.count(), |node| node..node + 1) {
                let stage = Arc::clone(self.stage);
                self.stage.launch(async move { stage.fail_on(stage.nodes.restart(node).await) });
            }
            record(before, fault, None);
        } else if let Some(cluster) = self.cluster {
            let struck = cluster.strike(&fault).with_context(|| format!("making the fault `{fault}`"));
            let Struck { process, in_cells } =
                struck.map_err(|error| self.stage.fail(error)).unwrap_or_default();
            // Either way, the record never shows a replica as away at a time when it could act.
            let t = if gives_back(&fault) { before } else { self.stage.clock.now() };
            for (cell, op) in in_cells {
                self.catch_up[usize::from(cell)].lock().fault(&Event { t, op });
            }
            record(t, fault, process);
        }
        self.stage.tally.end();
    }

    /// What would end every fault that is still in effect.
    fn remedies(&self) -> Vec<Op> {
        let mut remedies = Vec::new();
        for FaultLine { event: Event { op, .. }, process, .. } in self.made() {
            let (cell, fault) = op.in_cell();
            let in_cell = |op: Op| {
                if op.replica().is_some() && cell > 0 { Op::InCell { cell, op: op.into() } } else { op }
            };
            let mut ended = vec![fault.clone()];
            if let Op::Kill { replica } | Op::PowerOff { replica } = *fault {
                ended.push(Op::Resume { replica });
            }
            let ended =
                Vec::from_iter(ended.into_iter().chain(remedy_of(fault)).map(|op| (in_cell(op), process)));
            remedies.retain(|remedy| !ended.contains(remedy));
            remedies.extend(remedy_of(fault).map(|op| (in_cell(op), process)));
        }
        let made = self.made();
        let is_gone =
            |host| made.iter().any(|line| line.event.op == Op::OnHost { host, op: HostOp::Destroy });
        remedies
            .into_iter()
            .map(|(op, _)| op)
            .filter(|op| !matches!(*op, Op::OnHost { host, .. } if is_gone(host)))
            .collect()
    }

    /// In order of time.
    pub fn made(&self) -> Vec<FaultLine> {
        let mut made = self.made.lock().clone();
        made.sort_by(|a, b| a.event.t.total_cmp(&b.event.t));
        made
    }

    pub fn write(&self, file: &mut LineWriter<FaultLine>) -> Result<()> {
        self.made().iter().try_for_each(|line| file.write(line))?;
        Ok(file.flush()?)
    }
}

fn gives_back(fault: &Op) -> bool {
    use HostOp::{AddHost, ChainOn, Drain, Resume, Start};
    matches!(
        fault.in_cell().1,
        Op::Start { .. }
            | Op::Resume { .. }
            | Op::Heal
            | Op::ChainOn { .. }
            | Op::ControlOn
            | Op::OnHost { op: Start | Resume | ChainOn | AddHost | Drain, .. }
    )
}

fn remedy_of(fault: &Op) -> Option<Op> {
    Some(match *fault {
        Op::Kill { replica } | Op::PowerOff { replica } => Op::Start { replica },
        Op::Pause { replica } => Op::Resume { replica },
        Op::ChainOff { replica } => Op::ChainOn { replica },
        Op::OnHost { host, op: HostOp::Kill | HostOp::PowerOff } => Op::OnHost { host, op: HostOp::Start },
        Op::OnHost { host, op: HostOp::Pause } => Op::OnHost { host, op: HostOp::Resume },
        Op::OnHost { host, op: HostOp::ChainOff } => Op::OnHost { host, op: HostOp::ChainOn },
        Op::Partition { .. } => Op::Heal,
        Op::ControlOff => Op::ControlOn,
        _ => return None,
    })
}

impl Hands<'_> {
    pub fn end_all(&self) {
        self.faults.remedies().into_iter().for_each(|remedy| self.begin(remedy));
    }

    pub fn begin(&self, fault: Op) {
        self.faults.stage.tally.begin();
        let lane = match *fault.in_cell().1 {
            Op::ChainOff { .. } | Op::ChainOn { .. } | Op::OnHost { op: HostOp::AddHost, .. } => None,
            Op::OnHost { host, .. } => Some(REPLICAS + usize::from(host) % HOST_LANES),
            Op::ControlOff | Op::ControlOn | Op::Map { .. } => Some(LANES - 1),
            _ => fault.replica().map(usize::from),
        };
        match lane {
            Some(lane) => self.lanes[lane].send(fault).expect("its thread outlives this"),
            None => self.faults.make(fault),
        }
    }
}
