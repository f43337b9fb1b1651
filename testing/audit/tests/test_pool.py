"""Doctors the record of a pool. Cell 0 starts on hosts 0 to 4 and cell 1 on 5 to 9, as processes 0 to 9."""

from collections.abc import Callable
from pathlib import Path

import pytest

from audit.findings import Promise
from audit.pool import Process
from audit.tests.sample import OUR_SWEEP, OURS, Sample

HEIR = Process(10, 0, 0, 5)
FIRST = [Process(host, host // 5, host % 5, host) for host in range(10)]


class Run(Sample):
    def __init__(self) -> None:
        super().__init__()
        self.header = {"nodes": 2, "cells": 2, "hosts": 10, "repair_after_s": 10}
        self.moves_awaited = [100_000]
        self.processes = {"replica0": 0, "replica1": 6}
        for who in FIRST:
            self.passes(0, who, "started", "joined", "began")

    def passes(self, t: float, who: Process, *events: str) -> None:
        self.placement += [{"t": t, "event": event} | who._asdict() for event in events]

    def on_hosts(self, t: float, op: str, *hosts: int) -> None:
        self.faults += [{"t": t, "op": op, "host": host} for host in hosts]

    def replaces_host_0(self, op: str = "destroy", heir: Process = HEIR) -> None:
        self.on_hosts(30_000, op, 0)
        self.passes(40_000, heir, "started", "joined")
        self.passes(40_020, FIRST[0], "ceased")
        self.passes(41_000, heir, "began")


Case = Callable[[Run], None]
CASES: dict[Case, set[Promise]] = {}


def breaks(*promises: Promise) -> Callable[[Case], Case]:
    def register(case: Case) -> Case:
        CASES[case] = set(promises)
        return case

    return register


@breaks()
def a_repair(run: Run) -> None:
    run.replaces_host_0()


@breaks(Promise.MAJORITY_SAVES)
def saves_with_three_hosts_down(run: Run) -> None:
    run.on_hosts(50, "pause", 5, 6, 7)
    run.on_hosts(500, "resume", 5, 6, 7)


@breaks(Promise.PUNISHED)
def no_penalty_while_the_other_cell_is_down(run: Run) -> None:
    run.blocks[3000] = [OUR_SWEEP]
    run.blocks[9000] = [run.submitted[2][2]]
    run.on_hosts(2100, "pause", 0, 1, 2)


@breaks()
def no_penalty_while_its_own_cell_is_down(run: Run) -> None:
    no_penalty_while_the_other_cell_is_down(run)
    run.on_hosts(2100, "pause", 5, 6, 7)


@breaks(Promise.PLACED)
def a_repair_that_never_begins(run: Run) -> None:
    run.on_hosts(30_000, "destroy", 0)


@breaks(Promise.PLACED)
def a_repair_that_never_ends(run: Run) -> None:
    run.replaces_host_0()
    run.placement.pop()


@breaks()
def a_repair_that_waits_for_the_placement_service(run: Run) -> None:
    a_repair_that_never_begins(run)
    run.faults += [{"t": 31_000, "op": "control_off"}, {"t": 95_000, "op": "control_on"}]


@breaks(Promise.PLACED)
def a_repair_too_soon_after_control_on(run: Run) -> None:
    run.replaces_host_0()
    run.faults += [{"t": 31_000, "op": "control_off"}, {"t": 35_000, "op": "control_on"}]


@breaks(Promise.PLACED)
def a_repair_that_was_due_before_control_off(run: Run) -> None:
    run.replaces_host_0()
    run.faults[0]["t"] = 21_000
    run.faults += [{"t": 31_100, "op": "control_off"}, {"t": 39_000, "op": "control_on"}]


@breaks(Promise.PLACED)
def a_drain_that_never_ends(run: Run) -> None:
    run.on_hosts(30_000, "drain", 4)


@breaks()
def a_drain_with_no_room(run: Run) -> None:
    run.on_hosts(30_000, "drain", 4, 9)


@breaks(Promise.PLACED)
def a_move_to_another_zone(run: Run) -> None:
    run.replaces_host_0(heir=HEIR._replace(host=7))


@breaks(Promise.PLACED)
def two_of_a_cell_on_one_host(run: Run) -> None:
    run.replaces_host_0(heir=HEIR._replace(host=1))


@breaks(Promise.PLACED)
def an_uneven_start(run: Run) -> None:
    for line in run.placement:
        line["host"] %= 5


@breaks(Promise.PLACED)
def a_new_host_that_stays_empty(run: Run) -> None:
    an_uneven_start(run)
    run.header["hosts"] = 5
    run.on_hosts(30_000, "add_host", 5)


@breaks(Promise.PLACED)
def an_old_replica_that_never_retires(run: Run) -> None:
    run.replaces_host_0("pause")
    run.on_hosts(50_000, "resume", 0)


@breaks()
def an_old_replica_that_retires(run: Run) -> None:
    an_old_replica_that_never_retires(run)
    run.passes(70_000, FIRST[0], "exited")


@breaks(Promise.PLACED)
def an_old_replica_that_wins_its_slot_back(run: Run) -> None:
    an_old_replica_that_retires(run)
    run.passes(60_000, FIRST[0], "began")


@breaks(Promise.MAJORITY_SENDS)
def an_old_replica_that_broadcasts(run: Run) -> None:
    an_old_replica_that_retires(run)
    run.submitted.append((60_000, "replica0", OURS))


@breaks(Promise.PLACED)
def a_killed_process_that_runs_before_its_start(run: Run) -> None:
    run.faults.append({"t": 30_000, "op": "kill", "replica": 2, "cell": 1, "process": 7})
    run.passes(31_000, FIRST[7], "started")


@pytest.mark.parametrize("case", CASES)
def test_exactly_the_right_promises_break(case: Case, tmp_path: Path) -> None:
    run = Run()
    case(run)
    findings = run.judged(tmp_path)
    assert set(findings.broken) == CASES[case], findings
