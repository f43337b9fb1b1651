//! Follows a pool through its faults and moves.

mod cell;
mod duties;
mod moves;
mod state;

use std::collections::BTreeMap;

pub use self::duties::{Duty, duties};
pub use self::moves::judge;
use self::state::State;
use crate::record::{FaultLine, Milestone, PlacementLine, Process};
use crate::{Header, REPLICAS};

#[derive(Clone, Copy)]
enum Step<'a> {
    Fault(&'a FaultLine),
    Placement(&'a PlacementLine),
}

impl Step<'_> {
    fn t(&self) -> f64 {
        match self {
            Step::Fault(line) => line.event.t,
            Step::Placement(line) => line.t,
        }
    }
}

pub struct Story<'a> {
    /// When the clock started.
    start: State,
    /// In order of time.
    steps: Vec<Step<'a>>,
}

impl<'a> Story<'a> {
    pub fn new(
        header: Header,
        faults: &'a [FaultLine],
        placement: &'a [PlacementLine],
    ) -> Result<Self, String> {
        let mut processes = BTreeMap::new();
        for PlacementLine { who, .. } in placement {
            let is_known = usize::from(who.replica) < REPLICAS && who.cell < header.cell_count();
            if !is_known || processes.insert(who.process, *who).is_some_and(|before| before != *who) {
                return Err(format!("process {} has no one place in the pool", who.process));
            }
        }
        let is_astray =
            |line: &&FaultLine| !line.process.is_some_and(|process| processes.contains_key(&process));
        if let Some(line) = faults.iter().filter(|line| line.event.op.replica().is_some()).find(is_astray) {
            return Err(format!("the fault at {} ms struck none of these processes", line.event.t));
        }
        let (early, late): (Vec<&PlacementLine>, _) = placement.iter().partition(|line| line.t <= 0.0);
        let mut start = State::new(header, processes.into_values());
        early.iter().for_each(|line| start.apply(Step::Placement(line)));
        let voters = early.iter().filter(|line| line.event == Milestone::Began).count();
        if [voters, start.holders().count()] != [usize::from(header.cell_count()) * REPLICAS; 2] {
            return Err("the cells do not begin with five voters each".into());
        }
        let mut steps: Vec<_> =
            faults.iter().map(Step::Fault).chain(late.into_iter().map(Step::Placement)).collect();
        steps.sort_by(|a, b| a.t().total_cmp(&b.t()));
        Ok(Self { start, steps })
    }

    pub fn processes(&self) -> impl Iterator<Item = Process> {
        self.start.members.values().map(|member| member.who)
    }
}
