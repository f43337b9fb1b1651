"""Who was up and who could reach whom, at each moment of a run.

A fault's time is never exact, so there are two timelines. Safety is judged on the hopeful one, where faults
begin late and end early. Deadlines are judged on the other. A fault's line may give `between`, the earliest
and the latest time at which it can have taken effect.
"""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from itertools import combinations, groupby, pairwise
from typing import Any

REPLICAS = frozenset(range(5))
CLIENT = 5
MAJORITY = 3
# How far a recorded fault may be from its effect when its line does not say.
STAMP_MS = 20.0
# What a replica with no proof of its disk is given to rejoin, once the peers that it needs are there.
REJOIN_MS = 2000.0
REMEDIES = {"start", "resume", "heal", "chain_on"}
Members = frozenset[int]
Cuts = frozenset[tuple[int, int]]


@dataclass(frozen=True)
class Phase:
    start: float = -math.inf
    stopped: Members = frozenset()
    paused: Members = frozenset()
    off_chain: Members = frozenset()
    doubted: Members = frozenset()
    # The doubted whose disk is empty or old, and not merely unproven.
    spoiled: Members = frozenset()
    cuts: Cuts = frozenset()

    @property
    def running(self) -> Members:
        return REPLICAS - self.stopped - self.paused

    def linked(self, one: int, other: int) -> bool:
        return (one, other) not in self.cuts and (other, one) not in self.cuts

    def peers(self, replica: int) -> Members:
        return frozenset(peer for peer in self.running - {replica} if self.linked(replica, peer))

    def has_majority(self, among: Members, also: Iterable[int] = ()) -> bool:
        groups = ((*trio, *also) for trio in combinations(among & self.running, MAJORITY))
        return any(all(self.linked(*pair) for pair in combinations(group, 2)) for group in groups)

    def can_claim(self) -> bool:
        return self.has_majority(REPLICAS - self.off_chain - self.spoiled)

    def can_close(self) -> bool:
        return self.has_majority(REPLICAS - self.off_chain - self.doubted)

    def can_save(self) -> bool:
        return self.has_majority(REPLICAS - self.doubted, also=[CLIENT])


def _cuts(fault: dict[str, Any]) -> Cuts:
    sides = [[CLIENT if member == "client" else member for member in side] for side in fault["sides"]]
    forward = {(a, b) for one, later in combinations(sides, 2) for a in one for b in later}
    return frozenset(forward if fault.get("one_way") else forward | {(b, a) for a, b in forward})


def _proves(trusted_peers: Members, all_peers: Members) -> bool:
    return len(trusted_peers) >= MAJORITY or len(all_peers) == len(REPLICAS) - 1


class Timeline:
    def __init__(self, faults: list[dict[str, Any]], hopeful: bool) -> None:
        self._hopeful = hopeful
        self.phases = [Phase()]
        for at, _, fault in sorted(self._steps(faults), key=lambda step: step[:2]):
            self.phases.append(replace(self._after(self.phases[-1], fault), start=at))
        self.phases = self._rejoin_at_once() if hopeful else self._rejoin_slowly()
        self._starts = [phase.start for phase in self.phases]
        self._answers: dict[tuple[int, int, int, bool], int] = {}

    def _steps(self, faults: list[dict[str, Any]]) -> Iterable[tuple[float, int, dict[str, Any]]]:
        """Each fault at the time that this timeline takes for it. Those on one subject keep their order."""
        latest: dict[object, float] = {}
        for order, fault in enumerate(sorted(faults, key=lambda fault: fault["t"])):
            early, late = fault.get("between", (fault["t"] - STAMP_MS, fault["t"] + STAMP_MS))
            subject = (fault.get("replica"), fault["op"].startswith("chain"))
            steps = [(early if (fault["op"] in REMEDIES) == self._hopeful else late, fault)]
            if fault["op"] == "partition":
                # It also ends the partition before it.
                steps = [(early, {"op": "heal"} if self._hopeful else fault | {"adds": True}), (late, fault)]
            for at, step in steps if fault["op"] != "restart_client" else []:
                latest[subject] = max(at, latest.get(subject, at))
                yield latest[subject], order, step

    def _after(self, phase: Phase, fault: dict[str, Any]) -> Phase:
        one = {fault.get("replica", -1)}
        # Until rejoins are worked out, these hold only those whom this very fault made so.
        phase = replace(phase, doubted=frozenset(), spoiled=frozenset())
        match fault["op"]:
            case "kill" | "power_off":
                lost = one if fault["op"] == "power_off" else set()
                return replace(
                    phase, stopped=phase.stopped | one, paused=phase.paused - one, doubted=frozenset(lost)
                )
            # A restored copy is as good as the disk if nothing was written after it was taken.
            case "wipe" | "restore" if fault["op"] == "wipe" or not self._hopeful:
                return replace(phase, doubted=frozenset(one), spoiled=frozenset(one))
            case "start":
                phase = replace(phase, stopped=phase.stopped - one)
            case "pause":
                phase = replace(phase, paused=phase.paused | (one - phase.stopped))
            case "resume":
                phase = replace(phase, paused=phase.paused - one)
            case "chain_off":
                phase = replace(phase, off_chain=phase.off_chain | one)
            case "chain_on":
                phase = replace(phase, off_chain=phase.off_chain - one)
            case "partition":
                phase = replace(phase, cuts=_cuts(fault) | (phase.cuts if "adds" in fault else frozenset()))
            case "heal":
                phase = replace(phase, cuts=frozenset())
        return phase

    def _rejoin_at_once(self) -> list[Phase]:
        """A rejoin takes no time, and may gather its answers over several phases."""
        heard: dict[int, tuple[Members, Members]] = {}
        phases = []
        for phase in self.phases:
            heard |= {replica: (frozenset(), frozenset()) for replica in phase.doubted}
            for replica in [*(phase.running & heard.keys())] * len(REPLICAS):
                if replica in heard:
                    peers = phase.peers(replica)
                    heard[replica] = (heard[replica][0] | (peers - heard.keys()), heard[replica][1] | peers)
                    if _proves(*heard[replica]):
                        del heard[replica]
            phases.append(replace(phase, doubted=frozenset(heard)))
        return phases

    def _rejoin_slowly(self) -> list[Phase]:
        """A rejoin needs REJOIN_MS without a break."""
        able_since: dict[int, float] = {}
        spoiled: Members = frozenset()
        phases = []
        for phase, following in pairwise([*self.phases, Phase(start=math.inf)]):
            able_since |= dict.fromkeys(phase.doubted, math.inf)
            spoiled |= phase.spoiled
            now = phase.start
            while True:
                for replica, since in able_since.items():
                    peers = phase.peers(replica)
                    able = replica in phase.running and _proves(peers - able_since.keys(), peers)
                    able_since[replica] = min(since, now) if able else math.inf
                spoiled = spoiled.intersection(able_since)
                phases.append(replace(phase, start=now, doubted=frozenset(able_since), spoiled=spoiled))
                first = min(able_since.values(), default=math.inf)
                now = first + REJOIN_MS
                if now >= following.start:
                    break
                able_since = {replica: since for replica, since in able_since.items() if since > first}
        return phases

    def _index(self, t: float) -> int:
        return bisect_right(self._starts, t) - 1

    def during(self, start: float, end: float) -> list[Phase]:
        return self.phases[self._index(start) : self._index(end) + 1]

    def spells(self, holds: Callable[[Phase], bool]) -> list[tuple[float, float]]:
        """The start and end of each unbroken stretch of such phases."""
        runs = [(held, next(phases).start) for held, phases in groupby(self.phases, holds)]
        return [(start, end) for (held, start), (_, end) in pairwise([*runs, (False, math.inf)]) if held]

    def answers(self, asker: int, start: float, end: float, trusted: bool) -> int:
        """How many replicas can have heard a question that `asker` sent after `start`, and answered by `end`."""
        key = (asker, self._index(start), self._index(end), trusted)
        if key not in self._answers:
            asked: set[int] = set()
            replied: set[int] = set()
            heard: set[int] = set()
            for phase in self.during(start, end):
                asked |= {replica for replica in REPLICAS if (asker, replica) not in phase.cuts}
                replied |= (asked & phase.running) - (phase.doubted if trusted else frozenset())
                heard |= {replica for replica in replied if (replica, asker) not in phase.cuts}
            self._answers[key] = len(heard)
        return self._answers[key]

    def last_alive(self, replica: int, t: float) -> float:
        """`t`, or if the replica had no process then, the last moment at which it had one."""
        index = self._index(t)
        while replica in self.phases[index].stopped:
            t = math.nextafter(self.phases[index].start, -math.inf)
            index -= 1
        return t

    def running_back(self, replica: int, end: float, length: float) -> float:
        """The time since which this process of the replica has run for `length`, not counting pauses."""
        for phase in reversed(self.phases[: self._index(end) + 1]):
            if replica in phase.stopped:
                return end
            if replica not in phase.paused:
                if end - phase.start >= length:
                    break
                length -= end - phase.start
            end = phase.start
        return end - length
