//! Which timeline each request and broadcast is judged on.

use std::collections::BTreeMap;

use super::faults::Timeline;
use super::ledger::Broadcast;
use super::pool::Story;
use crate::Header;
use crate::record::FaultLine;

pub struct Timelines {
    /// A cluster with no pool is one cell.
    pub cells: Vec<Timeline>,
    /// In a pool, each process's cell as that process met it.
    processes: Option<BTreeMap<u32, Timeline>>,
}

impl Timelines {
    pub fn new(header: &Header, faults: &[FaultLine], pool: Option<&Story>) -> Result<Self, String> {
        let Some(story) = pool else {
            let faults: Vec<_> = faults.iter().map(|line| line.event.clone()).collect();
            return Ok(Self {
                cells: vec![Timeline::new(&faults, header.exclude_after_s)?],
                processes: None,
            });
        };
        Ok(Self {
            cells: (0..header.cell_count()).map(|cell| story.timeline(cell, None)).collect(),
            processes: Some(
                story.processes().map(|who| (who.process, story.timeline(who.cell, Some(who)))).collect(),
            ),
        })
    }

    /// `None` for a process that the pool's record does not have.
    pub fn of_sender(&self, broadcast: &Broadcast) -> Option<&Timeline> {
        match &self.processes {
            Some(processes) => processes.get(&broadcast.process?),
            None => self.cells.first(),
        }
    }
}
