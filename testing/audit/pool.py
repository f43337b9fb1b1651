"""Follows a pool through its faults and moves, and retells them as faults of each cell's five replicas."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

Line = dict[str, Any]
ZONES = "aabbc"
# What each fault puts on its host or process, and what it takes away.
ADDS = {
    "kill": "stopped",
    "power_off": "stopped",
    "destroy": "stopped",
    "pause": "paused",
    "chain_off": "off",
}
ENDS = {"kill": "paused", "power_off": "paused", "start": "stopped", "resume": "paused", "chain_on": "off"}
# The faults that begin and end each.
MARKS = {"stopped": ("kill", "start"), "paused": ("pause", "resume"), "off": ("chain_off", "chain_on")}
LONG_AGO = -1e15


class Process(NamedTuple):
    process: int
    cell: int
    replica: int
    host: int


def zone_of(host: int) -> str:
    return ZONES[host % len(ZONES)]


class Pool:
    """The pool as of the last line that `replay` gave."""

    def __init__(self, header: Line, faults: list[Line], placement: list[Line]) -> None:
        self.hosts = set(range(header.get("hosts", 5)))
        self.processes = {
            line["process"]: Process(*(line[name] for name in Process._fields)) for line in placement
        }
        self.slots: dict[tuple[int, int], Process] = {}
        # The last of `joined`, `began` and `ceased`, and when.
        self.standing: dict[Process, tuple[str, float]] = {}
        self.alive: set[Process] = set()
        self.marks: dict[int | Process, set[str]] = defaultdict(set)
        self.partition: Line = {"sides": []}
        self.silent_since: dict[int, float] = {}
        self.drained: set[int] = set()
        # Infinite while the placement service is off.
        self.control_since = -math.inf
        for line in placement:
            if line["t"] <= 0:
                self._place(line)
        self._lines = sorted(
            [*faults, *(line for line in placement if line["t"] > 0)], key=lambda line: line["t"]
        )

    def replay(self, until: float = math.inf) -> Iterator[Line]:
        for line in (line for line in self._lines if line["t"] <= until):
            (self._place if "event" in line else self._suffer)(line)
            yield line

    def _place(self, line: Line) -> None:
        who, event = self.processes[line["process"]], line["event"]
        if event == "started":
            self.alive.add(who)
        elif event == "exited":
            self.alive.discard(who)
            self.marks[who].discard("paused")
        else:
            self.standing[who] = (event, line["t"])
            if event != "ceased":
                self.slots[who.cell, who.replica] = who

    def _suffer(self, fault: Line) -> None:
        op, t = fault["op"], float(fault["t"])
        if op in ADDS or op in ENDS:
            marks = self.marks[fault["host"] if "host" in fault else self.processes[fault["process"]]]
            marks.discard(ENDS.get(op, ""))
            if op in ADDS and not (op == "pause" and "stopped" in marks):
                marks.add(ADDS[op])
        elif op in ("partition", "heal"):
            self.partition = {"sides": fault.get("sides", []), "one_way": fault.get("one_way", False)}
        elif op in ("add_host", "drain"):
            (self.hosts if op == "add_host" else self.drained).add(fault["host"])
        elif op in ("control_off", "control_on"):
            self.control_since = math.inf if op == "control_off" else min(self.control_since, t)
        silent = (
            host for host in self.hosts if self.marks[host] - {"off"} or not self.linked(host, "control")
        )
        self.silent_since = {host: self.silent_since.get(host, t) for host in silent}

    def marks_on(self, who: Process) -> set[str]:
        marks = self.marks[who] | self.marks[who.host]
        return marks - {"paused"} if "stopped" in marks else marks

    def runs(self, who: Process) -> bool:
        return self.marks_on(who) <= {"off"}

    def linked(self, host: int, other: int | str) -> bool:
        return sum(host in side or other in side for side in self.partition["sides"]) <= 1

    def retell(self, cell: int, own: Process | None = None) -> list[Line]:
        """To a cell, a move is a replica that stops and comes back with an empty disk.

        `own` keeps its slot all along, and reaches nobody while the slot is really another's.
        """
        members, marks, partition = self._view(cell, own)
        told = [{"t": LONG_AGO} | partition]
        for line in self.replay():
            before, marks_before, partition_before = members, marks, partition
            members, marks, partition = self._view(cell, own)
            faults = [partition] if partition != partition_before else []
            for replica, who in enumerate(members):
                old, ops = marks_before[replica], []
                if who != before[replica]:
                    old, ops = old - {"paused"} | {"stopped"}, ["kill", "wipe"]
                ops += [pair[mark in old] for mark, pair in MARKS.items() if mark in old ^ marks[replica]]
                if line.get("op") in ("power_off", "wipe", "restore", "destroy") and _strikes(line, who):
                    ops.append("wipe" if line["op"] == "destroy" else line["op"])
                faults += [{"op": op, "replica": replica} for op in ops]
            told += [{"t": line["t"]} | fault for fault in faults]
        return told

    def _view(self, cell: int, own: Process | None) -> tuple[list[Process], list[set[str]], Line]:
        members = [self.slots[cell, replica] for replica in range(len(ZONES))]
        parties: list[tuple[int | str, int | str]] = [(who.host, who.replica) for who in members]
        parties.append(("client", "client"))
        sides = [[party for host, party in parties if host in side] for side in self.partition["sides"]]
        partition = self.partition | {"op": "partition", "sides": sides}
        if own:
            members[own.replica] = own
            if self.standing.get(own, ("ceased", 0))[0] == "ceased":
                rest = [party for _, party in parties if party != own.replica]
                partition = {"op": "partition", "sides": [[own.replica], rest]}
        return members, [self.marks_on(who) for who in members], partition


def _strikes(fault: Line, who: Process) -> bool:
    return bool(fault["host"] == who.host if "host" in fault else fault["process"] == who.process)
