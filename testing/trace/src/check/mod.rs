//! Judges a run from the records of the clients, the chain and the faults, and nothing that a replica says.

mod broadcasts;
mod cheats;
mod closes;
mod coins;
mod faults;
mod fees;
mod findings;
mod ledger;
mod pool;
mod requests;
mod secrets;
mod stalls;
mod timelines;
mod waits;

use std::path::Path;

use crate::lines::read_optional;
use crate::record::{self, CoinLine, FaultLine, Run};
use crate::{Error, Report};
use faults::Timeline;
use findings::Findings;
use ledger::Ledger;
pub use pool::{Duty, duties};
use requests::Requests;
use timelines::Timelines;

/// Everything read from a record.
struct Evidence {
    run: Run,
    timelines: Timelines,
    ledger: Ledger,
    requests: Requests,
}

impl Evidence {
    fn timeline_of(&self, ch: u32) -> &Timeline {
        &self.timelines.cells[self.cell_of(ch)]
    }

    fn cell_of(&self, ch: u32) -> usize {
        self.run.header.cell_of(ch).into()
    }
}

/// Judges the record in `dir`. Memory grows with channels and transactions, not with updates.
pub fn check(dir: &Path) -> Result<Report, Error> {
    let mut findings = Findings::default();
    let run: Run = read_optional(&dir.join(record::RUN))?.pop().unwrap_or_default();
    let wallet: Vec<CoinLine> = read_optional(&dir.join(record::COINS))?;
    run.header.validate().map_err(|cause| Error::file(&dir.join(record::RUN), cause))?;
    let faults: Vec<FaultLine> = read_optional(&dir.join(record::FAULTS))?;
    let placement = read_optional(&dir.join(record::PLACEMENT))?;
    let pool = run.header.is_pool().then(|| pool::Story::new(run.header, &faults, &placement));
    let pool = pool.transpose().map_err(|cause| Error::file(&dir.join(record::PLACEMENT), cause))?;
    let timelines = Timelines::new(&run.header, &faults, pool.as_ref())
        .map_err(|cause| Error::file(&dir.join(record::FAULTS), cause))?;
    let repair_ms_max = pool.map(|story| pool::judge(&story, &run.moves_awaited, &mut findings));
    let ledger = Ledger::read(dir, &wallet)?;
    let requests =
        Requests::read(&dir.join(record::CLIENT), &run.header, &ledger, &timelines.cells, &mut findings)?;
    let evidence = Evidence { run, timelines, ledger, requests };

    let mut closes = closes::judge(&evidence, &mut findings);
    (closes.unasked, closes.needless) = broadcasts::judge(&evidence, &mut findings);
    let cheats = cheats::judge(&evidence, &mut findings);
    let stalls = stalls::judge(&evidence, &mut findings);
    let coins = evidence.run.settled.then(|| coins::judge(&evidence, &wallet, &mut findings));

    let Evidence { run, requests, .. } = evidence;
    let mut report = Report {
        name: run.name,
        nodes: run.header.nodes,
        updates: requests.updates,
        wait_ms: requests.waits.all(),
        other_channels_wait_ms: requests.waits.ordinary(),
        other_nodes_wait_ms: requests.waits.other_nodes(),
        node_wait_ms: requests.waits.by_node(),
        stretches: requests.waits.stretches(),
        waits_over_time: requests.waits.periods(),
        stalls,
        closes,
        cheats,
        coins,
        catch_up_ms_max: run.catch_up_ms_max.unwrap_or_default(),
        repair_ms_max,
        cells: requests.waits.by_cell().filter(|_| run.header.is_pool()).collect(),
        replicas: run.replicas,
        while_playing: run.while_playing,
        violations: run.violations,
        verdicts: Vec::new(),
        notes: run.notes,
        faults: faults.into_iter().map(|line| line.event).collect(),
        lag: read_optional(&dir.join(record::LAG))?,
    };
    findings.conclude(&mut report);
    Ok(report)
}
