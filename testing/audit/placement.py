"""Judges where a pool put its replicas, and whether it made every move that it could and had to."""

from collections import Counter
from collections.abc import Iterator

from audit.findings import Findings, Promise
from audit.pool import ZONES, Pool, Process, zone_of
from audit.record import Record
from audit.timeline import MAJORITY, REPLICAS

REPAIR_AFTER_S = 600.0
# A host was last heard up to this long before its fault, and a move that is decided takes as long to start.
HEARSAY_MS = 1500.0


def check(record: Record, cells: list[Record], findings: Findings) -> None:
    delay_ms = 1000 * record.header.get("repair_after_s", REPAIR_AFTER_S)
    _moves(record.pool(), delay_ms, findings)
    for t in record.run.get("moves_awaited", []):
        pool, uneven = record.pool(), set[str]()
        for line in pool.replay(until=t):
            asked = ZONES if line.get("op") == "add_host" else uneven
            uneven = {zone for zone in asked if not _is_even(pool, zone)}
        undone = []
        for who, what in _undone(pool, t - delay_ms):
            [phase] = cells[who.cell].at_worst.during(t, t)
            if phase.has_majority(REPLICAS - phase.doubted - {who.replica}):
                undone.append(f"{who} is {what}")
        if (
            _may_move(pool)
            and not pool.partition["sides"]
            and not any(map(pool.marks_on, pool.slots.values()))
        ):
            undone += [f"zone {zone} is uneven" for zone in sorted(uneven)]
        findings.holds(Promise.PLACED, not undone, "at", t, *undone)


def _moves(pool: Pool, delay_ms: float, findings: Findings) -> None:
    for zone in sorted(set(ZONES)):
        findings.holds(Promise.PLACED, _is_even(pool, zone), "zone", zone, "began uneven")
    for who in pool.slots.values():
        findings.holds(Promise.PLACED, _fits(pool, who, who.host), who, "began on a wrong host")
    is_hasty: dict[Process, bool] = {}
    ceased: set[Process] = set()
    for line in pool.replay():
        if "event" not in line:
            continue
        who, t = pool.processes[line["process"]], float(line["t"])
        if line["event"] == "started":
            findings.holds(
                Promise.PLACED, "stopped" not in pool.marks_on(who), who, "ran while killed, at", t
            )
            host = pool.slots[who.cell, who.replica].host
            since = pool.silent_since.get(host, t)
            due = max(since, pool.control_since) + delay_ms
            is_early = since + HEARSAY_MS < t < due - HEARSAY_MS and pool.control_since < t
            is_hasty.setdefault(who, is_early and host not in pool.drained)
        elif line["event"] == "ceased":
            ceased.add(who)
        elif line["event"] in ("joined", "began"):
            findings.holds(Promise.PLACED, who not in ceased, who, "won its slot back at", t)
            findings.holds(Promise.PLACED, _fits(pool, who, who.host), who, "is on a wrong host")
            findings.holds(Promise.PLACED, not is_hasty.get(who), who, "came before the host was given up")
    for who, (event, _) in pool.standing.items():
        is_twin = event != "ceased" and pool.slots[who.cell, who.replica] != who
        findings.holds(Promise.PLACED, not is_twin, who, "votes beside its successor")


def _undone(pool: Pool, given_up_before: float) -> Iterator[tuple[Process, str]]:
    for who, (event, _) in pool.standing.items():
        is_heard = pool.runs(who) and _reaches_three(pool, who, who.host)
        spare = _usable(pool, zone_of(who.replica)) - {who.host}
        has_room = any(_fits(pool, who, host) and _reaches_three(pool, who, host) for host in spare)
        if event == "ceased":
            if is_heard and who in pool.alive:
                yield who, "not retired"
        elif event == "joined" and is_heard and not pool.marks_on(who):
            yield who, "still copying"
        elif has_room and _may_move(pool):
            since = max(pool.silent_since.get(who.host, given_up_before), pool.control_since)
            is_whole = all(
                not pool.marks_on(peer) and pool.linked(who.host, peer.host) for peer in _peers(pool, who)
            )
            if not is_heard and since < given_up_before:
                yield who, "not repaired"
            elif is_heard and is_whole and who.host in pool.drained:
                yield who, "not drained"


def _peers(pool: Pool, who: Process) -> list[Process]:
    return [pool.slots[who.cell, replica] for replica in REPLICAS - {who.replica}]


def _fits(pool: Pool, who: Process, host: int) -> bool:
    return zone_of(host) == zone_of(who.replica) and all(peer.host != host for peer in _peers(pool, who))


def _reaches_three(pool: Pool, who: Process, host: int) -> bool:
    return sum(pool.runs(peer) and pool.linked(host, peer.host) for peer in _peers(pool, who)) >= MAJORITY


def _usable(pool: Pool, zone: str) -> set[int]:
    return {host for host in pool.hosts - pool.drained - pool.silent_since.keys() if zone_of(host) == zone}


def _is_even(pool: Pool, zone: str) -> bool:
    held = Counter(who.host for who in pool.slots.values())
    counts = [held[host] for host in _usable(pool, zone)] or [0]
    return max(counts) - min(counts) <= 1


def _may_move(pool: Pool) -> bool:
    """Nothing moves while the placement service is off, or a whole zone is silent."""
    heard = {zone_of(host) for host in pool.hosts - pool.silent_since.keys()}
    return heard == set(ZONES) and pool.control_since < float("inf")
