"""Finds the times in which the client reached three connected replicas, updates waited, and none was saved."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import pairwise

from audit.findings import Findings, Promise
from audit.record import Record
from audit.timeline import CLIENT, REPLICAS, Phase

SHORTEST_STALL_MS = 1000.0
# A majority that needs no rejoin, and has working disks, may stand still for no longer than this.
PATIENCE_MS = 5000.0
Span = tuple[float, float]


def check(record: Record, findings: Findings) -> None:
    connected = record.at_worst.spells(lambda phase: phase.has_majority(REPLICAS, also=(CLIENT,)))
    stalls = [
        (start, end)
        for standstill in _standstills(record)
        for start, end in _overlaps(standstill, connected)
        if end - start >= SHORTEST_STALL_MS
    ]
    findings.checked[Promise.SERVES] += 1
    for start, end in stalls:
        unexcused = max((b - a for a, b in _overlaps((start, end), record.writer_spells)), default=0)
        causes = sorted({_cause(phase) for phase in record.at_worst.during(start, end)} - {""})
        how = f"{end - start:.0f} ms from {start:.0f}, {unexcused:.0f} of them in a row with no excuse"
        findings.holds(Promise.SERVES, unexcused <= PATIENCE_MS, how)
        findings.stalled[Promise.SERVES].append(f"{how} ({', '.join(causes) or 'unexplained'})")
    findings.figures["stalled with a connected majority, ms"] = round(sum(b - a for a, b in stalls))


def _standstills(record: Record) -> Iterator[Span]:
    updates = [line for ch in record.requests for line in record.updates(ch)]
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
