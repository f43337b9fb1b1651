//! Pools. Cell 0 starts on hosts 0 to 4 and cell 1 on 5 to 9, and those processes have their hosts' numbers.

use quorumwatch_trace::record::Milestone::{self, *};
use quorumwatch_trace::record::{ChainLine, Outcome, PlacementLine, Process, Request};
use quorumwatch_trace::report::Promise::*;

use crate::record::*;

/// Takes over from process 0.
const HEIR: Process = Process { process: 10, cell: 0, replica: 0, host: 5 };

fn first(host: u8) -> Process {
    Process { process: host.into(), cell: host / 5, replica: host % 5, host }
}

fn pool() -> Record {
    let mut record = Record::new(2);
    let header = &mut record.run.header;
    (header.nodes, header.cells, header.hosts, header.repair_after_s) = (2, Some(2), Some(10), Some(10.0));
    record.run.moves_awaited = vec![100_000.0];
    (0..10).for_each(|host| record.passes(0.0, first(host), &[Started, Joined, Began]));
    record
}

impl Record {
    fn passes(&mut self, t: f64, who: Process, milestones: &[Milestone]) {
        self.placement.extend(milestones.iter().map(|&event| PlacementLine { t, event, who }));
    }

    fn on_hosts(&mut self, t: f64, op: &str, hosts: &[u8]) {
        hosts.iter().for_each(|host| self.fault(t, &format!(r#""op": "{op}", "host": {host}"#)));
    }

    /// It votes a second later.
    fn succeeds(&mut self, t: f64, heir: Process) {
        self.passes(t, heir, &[Started, Joined]);
        self.passes(t + 20.0, first(heir.cell * 5 + heir.replica), &[Ceased]);
        self.passes(t + 1000.0, heir, &[Began]);
    }

    fn sent_by(&mut self, sender: u32) {
        let Some(ChainLine::Submit { process, .. }) = self.chain.last_mut() else { panic!() };
        *process = Some(sender);
    }

    #[track_caller]
    fn is_misplaced(&self, words: &str) {
        let report = self.breaks(&[Placed]);
        assert!(report.violations.iter().all(|violation| violation.contains(words)), "{report}");
    }
}

fn after(op: &str, hosts: &[u8]) -> Record {
    let mut record = pool();
    record.on_hosts(1000.0, op, hosts);
    record
}

#[test]
fn a_hosts_fault_strikes_only_the_cells_that_are_there() {
    let mut record = after("kill", &[0, 1, 2]);
    record.save(1, 1, 2000.0);
    record.save(0, 1, 2000.0).done = 9000.0;
    record.on_hosts(8900.0, "start", &[0, 1, 2]);
    let report = record.breaks(&[]);
    assert_eq!(report.cells.iter().map(|cell| cell.wait_ms.max).collect::<Vec<_>>(), [7000.0, 2.0]);
    record.client[0].done = 9000.0;
    record.breaks(&[MajorityServes]);
    record.client.iter_mut().for_each(|line| line.done = 2002.0);
    record.breaks(&[Durable, MinorityRefuses]);
}

#[test]
fn only_its_own_cells_outage_excuses_a_late_close_or_penalty() {
    for (down, broken) in [([0, 1, 2], ClosesInTime), ([5, 6, 7], Punished)] {
        let mut record = after("pause", &down);
        (1..4).for_each(|state| _ = record.save(0, state, 100.0 * state as f64));
        record.request(Request::Close, 1, 500.0, Outcome::Frozen);
        record.send(2000.0, "counterparty", &commitment(0, 1));
        (3..11).for_each(|second| record.mine(1000.0 * f64::from(second), 1));
        record.breaks(&[broken]);
    }
}

#[test]
fn a_partition_follows_a_replica_to_its_new_host() {
    let mut record = after("destroy", &[0]);
    record.succeeds(11_000.0, HEIR);
    record.fault(20_000.0, r#""op": "partition", "sides": [["client", 3, 4], [0, 1, 2]]"#);
    record.save(0, 1, 21_000.0);
    assert_eq!(record.breaks(&[]).repair_ms_max, Some(11_000.0));
    record.fault(20_500.0, r#""op": "partition", "sides": [["client", 3, 4], [5, 1, 2]]"#);
    record.breaks(&[Durable, MinorityRefuses]);
}

#[test]
fn a_repair_or_a_drain_with_room_must_end() {
    after("destroy", &[0]).is_misplaced("the repair of replica 0 of cell 0");
    after("pause", &[0, 2, 9]).is_misplaced("the repair of");
    after("drain", &[9]).is_misplaced("the drain of replica 4 of cell 1");
    let mut record = after("destroy", &[0]);
    record.succeeds(11_000.0, HEIR);
    record.placement.pop();
    record.is_misplaced("copying");
    let mut record = pool();
    record.fault(1000.0, r#""op": "partition", "sides": [[0], [1, 2, 3, 4, "control"]]"#);
    record.is_misplaced("the repair of");
}

#[test]
fn a_move_may_wait_for_room_a_majority_a_zone_or_the_placement_service() {
    after("destroy", &[0, 5, 6]).is_misplaced("of cell 1");
    after("drain", &[4, 9]).breaks(&[]);
    after("kill", &[0, 2, 4]).breaks(&[]);
    after("kill", &[0, 4, 9]).breaks(&[]);
    let mut record = after("destroy", &[0]);
    record.fault(2000.0, r#""op": "control_off""#);
    record.breaks(&[]);
    record.fault(95_000.0, r#""op": "control_on""#);
    assert!(record.breaks(&[]).notes[0].contains("not yet due"));
}

#[test]
fn a_repair_must_wait_for_its_delay_which_starts_again_with_the_placement_service() {
    let mut record = after("destroy", &[0]);
    record.succeeds(11_000.0, HEIR);
    record.breaks(&[]);
    record.fault(2000.0, r#""op": "control_off""#);
    record.fault(5000.0, r#""op": "control_on""#);
    record.is_misplaced("not yet given up");

    let mut decided_before = after("destroy", &[0]);
    decided_before.fault(11_100.0, r#""op": "control_off""#);
    decided_before.fault(15_000.0, r#""op": "control_on""#);
    decided_before.succeeds(16_000.0, HEIR);
    decided_before.is_misplaced("not yet given up");
}

#[test]
fn a_successor_that_sets_out_during_a_pause_may_join_only_once_its_host_is_back_or_given_up() {
    for (resumes, joins, is_sound) in
        [(4000.0, 5000.0, true), (20_000.0, 11_000.0, true), (20_000.0, 5000.0, false)]
    {
        let mut record = after("pause", &[0]);
        record.on_hosts(resumes, "resume", &[0]);
        record.passes(3000.0, HEIR, &[Started]);
        record.succeeds(joins, HEIR);
        record.passes(21_000.0, first(0), &[Exited]);
        match is_sound {
            true => _ = record.breaks(&[]),
            false => record.is_misplaced("not yet given up"),
        }
    }
}

#[test]
fn a_cell_keeps_its_zones_on_five_hosts() {
    for (host, words) in [(7, "another zone"), (1, "another of that cell")] {
        let mut record = after("destroy", &[0]);
        record.succeeds(11_000.0, Process { host, ..HEIR });
        record.is_misplaced(words);
    }
}

#[test]
fn hosts_start_evenly_filled_and_are_so_again_after_one_is_added() {
    let mut record = pool();
    record.placement.iter_mut().for_each(|line| line.who.host %= 5);
    record.is_misplaced("not evenly filled");
    record.run.header.hosts = Some(5);
    record.breaks(&[]);
    record.on_hosts(1000.0, "add_host", &[5]);
    record.is_misplaced("an even spread in zone a");
    record.succeeds(2000.0, HEIR);
    record.passes(2100.0, first(0), &[Exited]);
    record.breaks(&[]);
}

fn woken() -> Record {
    let mut record = after("pause", &[0]);
    record.succeeds(11_000.0, HEIR);
    record.on_hosts(20_000.0, "resume", &[0]);
    record
}

#[test]
fn a_replica_that_was_given_up_must_retire_and_never_vote_again() {
    let mut record = woken();
    record.is_misplaced("retiring");
    record.passes(40_000.0, first(0), &[Exited]);
    record.breaks(&[]);
    record.passes(30_000.0, first(0), &[Began]);
    assert!(record.breaks(&[Placed]).violations[0].contains("won back"));
    let mut record = woken();
    record.placement.retain(|line| line.event != Ceased);
    record.is_misplaced("never ceased");
}

#[test]
fn a_process_broadcasts_only_while_it_has_its_slot() {
    for (t, sender, broken) in [
        (30_000.0, 10, &[][..]),
        (30_000.0, 0, &[MinorityRefuses]),
        (500.0, 0, &[]),
        (500.0, 10, &[MinorityRefuses]),
    ] {
        let mut record = woken();
        record.passes(40_000.0, first(0), &[Exited]);
        record.request(Request::Close, 0, t, Outcome::Frozen);
        record.send(t + 10.0, "replica0", &commitment(0, 0));
        record.sent_by(sender);
        record.breaks(broken);
    }
}

#[test]
fn a_killed_process_stays_down_until_its_start() {
    let mut record = pool();
    record.fault(1000.0, r#""op": "kill", "replica": 2, "cell": 1, "process": 7"#);
    record.fault(3000.0, r#""op": "start", "replica": 2, "cell": 1, "process": 7"#);
    record.passes(3001.0, first(7), &[Started]);
    record.breaks(&[]);
    record.passes(2000.0, first(7), &[Started]);
    record.is_misplaced("between a kill and its start");
}
