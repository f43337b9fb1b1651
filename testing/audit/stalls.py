"""Finds the times in which a node reached three connected replicas, its updates waited, and none was saved."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from audit.findings import Findings, Promise
from audit.record import Line, Record, Span
from audit.timeline import CLIENT, REPLICAS, Phase

SHORTEST_STALL_MS = 1000.0
# A majority that needs no rejoin, and has working disks, may stand still for no longer than this.
PATIENCE_MS = 5000.0


class Stall(NamedTuple):
    start: float
    end: float
    unexcused: float
    node: int


def check(record: Record, findings: Findings) -> None:
    connected = record.at_worst.spells(lambda phase: phase.has_majority(REPLICAS, also=(CLIENT,)))
    updates: dict[int, list[Line]] = defaultdict(list)
    for ch in record.requests:
        updates[record.node_of(ch)] += record.updates(ch)
    stalls = _merged(
        Stall(start, end, _longest(_overlaps((start, end), record.writer_spells[node])), node)
        for node, lines in updates.items()
        for standstill in _standstills(lines)
        for start, end in _overlaps(standstill, connected)
        if end - start >= SHORTEST_STALL_MS
    )
    findings.checked[Promise.SERVES] += 1
    for start, end, unexcused, node in stalls:
        causes = sorted({_cause(phase) for phase in record.at_worst.during(start, end)} - {""})
        how = f"{end - start:.0f} ms from {start:.0f}, {unexcused:.0f} of them in a row with no excuse"
        how += f" for node {node}" if record.nodes > 1 else ""
        findings.holds(Promise.SERVES, unexcused <= PATIENCE_MS, how)
        findings.stalled[Promise.SERVES].append(f"{how} ({', '.join(causes) or 'unexplained'})")
    stalled_ms = sum(stall.end - stall.start for stall in stalls)
    findings.figures["stalled with a connected majority, ms"] = round(stalled_ms)


def _longest(spans: list[Span]) -> float:
    return max((end - start for start, end in spans), default=0)


def _merged(stalls: Iterable[Stall]) -> list[Stall]:
    """Nodes that wait together make one stall, which is judged by the node with the least excuse."""
    merged: list[Stall] = []
    for stall in sorted(stalls):
        if merged and stall.start < merged[-1].end:
            earlier = merged.pop()
            worse = max(earlier, stall, key=lambda each: each.unexcused)
            merged.append(worse._replace(start=earlier.start, end=max(earlier.end, stall.end)))
        else:
            merged.append(stall)
    return merged


def _standstills(updates: list[Line]) -> Iterator[Span]:
    saves = sorted(line["done"] for line in updates if line["result"] == "saved")
    waits: list[Span] = []
    for start, end in sorted((u["t"], u["done"]) for u in updates if u["done"] - u["t"] >= SHORTEST_STALL_MS):
        if waits and start <= waits[-1][1]:
            waits[-1] = (waits[-1][0], max(waits[-1][1], end))
        else:
            waits.append((start, end))
    for start, end in waits:
        moments = [start, *saves[bisect_right(saves, start) : bisect_left(saves, end)], end]
        yield from ((a, b) for a, b in pairwise(moments) if b - a >= SHORTEST_STALL_MS)


def _overlaps(span: Span, spells: list[Span]) -> list[Span]:
    return [(max(span[0], a), min(span[1], b)) for a, b in spells if a < span[1] and span[0] < b]


def _cause(phase: Phase) -> str:
    if phase.can_save():
        return ""
    if phase.has_majority(REPLICAS - phase.doubted, also=(CLIENT,)):
        return "full or hung disks"
    return "a lost disk" if phase.spoiled & phase.running else "a rejoin"
