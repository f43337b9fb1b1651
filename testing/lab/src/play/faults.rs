//! Makes the trace's faults, and records when each took effect.

use std::{sync::Arc, thread::Scope};

use anyhow::{Context, Result};
use crossbeam_channel::{Sender, unbounded};
use parking_lot::Mutex;
use trace::{Event, LineWriter, Op, REPLICAS};

use super::{catch_up::CatchUp, stage::Stage};
use crate::Cluster;

pub struct Faults<'a> {
    stage: &'a Arc<Stage>,
    /// Absent when the cluster is not ours to harm.
    cluster: Option<&'a Cluster>,
    catch_up: &'a Mutex<CatchUp>,
    made: Mutex<Vec<Event>>,
}

/// A thread for each replica's machine, so that copying one's disk delays no other fault.
/// Each queue holds at most the trace's faults, which are in memory anyway.
pub struct Hands<'a> {
    faults: &'a Faults<'a>,
    machines: [Sender<Op>; REPLICAS],
}

impl<'a> Faults<'a> {
    pub fn new(stage: &'a Arc<Stage>, cluster: Option<&'a Cluster>, catch_up: &'a Mutex<CatchUp>) -> Self {
        Self { stage, cluster, catch_up, made: Mutex::default() }
    }

    pub fn hands<'scope>(&'a self, scope: &'scope Scope<'scope, 'a>) -> Hands<'a> {
        let hand = |_| {
            let (sender, faults) = unbounded();
            scope.spawn(move || faults.into_iter().for_each(|fault| self.make(fault)));
            sender
        };
        Hands { faults: self, machines: std::array::from_fn(hand) }
    }

    fn make(&self, fault: Op) {
        let before = self.stage.clock.now();
        if let Op::RestartClient { node } = fault {
            for node in node.map_or(0..self.stage.nodes.count(), |node| node..node + 1) {
                let stage = Arc::clone(self.stage);
                self.stage.launch(async move { stage.fail_on(stage.nodes.restart(node).await) });
            }
            self.made.lock().push(Event { t: before, op: fault });
        } else if let Some(cluster) = self.cluster {
            self.stage.fail_on(cluster.apply(&fault).with_context(|| format!("making the fault {fault:?}")));
            // Either way, the record never shows a replica as away at a time when it could act.
            let gives_back =
                matches!(fault, Op::Start { .. } | Op::Resume { .. } | Op::Heal | Op::ChainOn { .. });
            let event = Event { t: if gives_back { before } else { self.stage.clock.now() }, op: fault };
            self.catch_up.lock().fault(&event);
            self.made.lock().push(event);
        }
        self.stage.tally.end();
    }

    /// What would end every fault that is still in effect.
    fn remedies(&self) -> Vec<Op> {
        let mut remedies = Vec::new();
        for event in self.made.lock().iter() {
            match event.op {
                Op::Kill { replica } | Op::PowerOff { replica } => {
                    remedies.retain(|remedy| *remedy != Op::Resume { replica });
                    remedies.push(Op::Start { replica });
                }
                Op::Pause { replica } => remedies.push(Op::Resume { replica }),
                Op::ChainOff { replica } => remedies.push(Op::ChainOn { replica }),
                Op::Partition { .. } if !remedies.contains(&Op::Heal) => remedies.push(Op::Heal),
                ref made => remedies.retain(|remedy| remedy != made),
            }
        }
        remedies
    }

    pub fn write(&self, file: &mut LineWriter<Event>) -> Result<()> {
        let mut made = self.made.lock();
        made.sort_by(|a, b| a.t.total_cmp(&b.t));
        made.iter().try_for_each(|event| file.write(event))?;
        Ok(file.flush()?)
    }
}

impl Hands<'_> {
    pub fn end_all(&self) {
        self.faults.remedies().into_iter().for_each(|remedy| self.begin(remedy));
    }

    pub fn begin(&self, fault: Op) {
        self.faults.stage.tally.begin();
        match fault {
            Op::ChainOff { .. } | Op::ChainOn { .. } => self.faults.make(fault),
            _ => match fault.replica() {
                Some(replica) => {
                    self.machines[usize::from(replica)].send(fault).expect("its thread outlives this")
                }
                None => self.faults.make(fault),
            },
        }
    }
}
