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
# A lost store with no trusted majority beside it also waits this long for the operator's `replace`.
OPERATOR_MS = 3000.0
# After all five were down at once, a close that nobody ordered waits this long for a proof that the stores are old.
PROOF_WAIT_MS = 60_000.0
# The cluster file's `exclude_after_s`, unless the run says otherwise.
EXCLUDE_AFTER_S = 600.0
# An exclusion may come this early. This late it must hold, so that two of those that made it are enough for a rejoin.
EXCLUSION_EARLY_MS, EXCLUSION_LATE_MS = 500.0, 4500.0
REMEDIES = {"start", "resume", "heal", "chain_on", "mend", "disk_freed", "disk_thawed", "remount"}
REMEDIES |= {"exclude", "exclude_failed", "allow_replace"}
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
    # Those that have been away from a majority, and may lack a revocation.
    behind: Members = frozenset()
    # Those whose own disk has just come back, before any stand-in for it could rejoin.
    remounted: Members = frozenset()
    # Those that the operator has just excluded.
    ordered_out: Members = frozenset()
    # The operator gives no `replace`, so a lost store counts only beside three trusted ones.
    withholds_replace: bool = False
    full: Members = frozenset()
    hung: Members = frozenset()
    cuts: Cuts = frozenset()

    @property
    def running(self) -> Members:
        return REPLICAS - self.stopped - self.paused

    def linked(self, one: int, other: int) -> bool:
        return (one, other) not in self.cuts and (other, one) not in self.cuts

    def peers(self, replica: int) -> Members:
        return frozenset(peer for peer in self.running - {replica} if self.linked(replica, peer))

    def majorities(self, among: Members = REPLICAS, also: tuple[int, ...] = ()) -> list[Members]:
        trios = map(frozenset, combinations(among & self.running, MAJORITY))
        return [trio for trio in trios if all(self.linked(*pair) for pair in combinations((*trio, *also), 2))]

    def has_majority(self, among: Members, also: tuple[int, ...] = ()) -> bool:
        return bool(self.majorities(among, also))

    def hearers(self, replica: int) -> Members:
        listening = self.running if replica in self.running else frozenset()
        return frozenset(peer for peer in listening if (replica, peer) not in self.cuts)

    def misses(self, replica: int) -> bool:
        """Whether some connected majority goes on without it."""
        heard_by = self.peers(replica) | {replica} if replica in self.running else frozenset()
        return self.has_majority(REPLICAS - heard_by)

    def has_chain_majority(self, among: Members = REPLICAS) -> bool:
        return any(trio - self.off_chain for trio in self.majorities(among))

    def can_claim(self, holders: Members = frozenset()) -> bool:
        """Any three will do, trusted or not, unless the revocation may be on none of them."""
        return any(
            trio - self.off_chain
            and (not trio & self.spoiled or trio - self.spoiled - (self.behind - holders))
            for trio in self.majorities()
        )

    def can_close(self) -> bool:
        return self.has_chain_majority(REPLICAS - self.doubted - self.hung)

    def can_save(self) -> bool:
        return self.has_majority(REPLICAS - self.doubted - self.hung - self.full, also=(CLIENT,))


def _cuts(fault: dict[str, Any]) -> Cuts:
    sides = [[CLIENT if member == "client" else member for member in side] for side in fault["sides"]]
    forward = {(a, b) for one, later in combinations(sides, 2) for a in one for b in later}
    return frozenset(forward if fault.get("one_way") else forward | {(b, a) for a, b in forward})


def _proves(trusted_peers: Members, all_peers: Members, excluders: Iterable[Members]) -> bool:
    has_two = any(len(trusted_peers & those) >= MAJORITY - 1 for those in excluders)
    return has_two or len(trusted_peers) >= MAJORITY or len(all_peers) == len(REPLICAS) - 1


class Absences:
    """Who may have been excluded, and by whom each must have been."""

    def __init__(self, delay_ms: float) -> None:
        self._delay_ms = delay_ms
        self.maybe_excluded: Members = frozenset()
        self.excluders: dict[int, Members] = {}
        self._missed_since: dict[int, float] = {}
        self._witnesses: dict[int, tuple[float, Members]] = {}

    def lose_proof(self, replicas: Members) -> None:
        self.excluders = {absent: those - replicas for absent, those in self.excluders.items()}

    def pass_time(self, phase: Phase, end: float) -> None:
        self._missed_since |= dict.fromkeys(phase.ordered_out, -math.inf)
        self._witnesses |= dict.fromkeys(phase.ordered_out, (-math.inf, REPLICAS))
        since = self._missed_since = {
            replica: self._missed_since.get(replica, phase.start)
            for replica in REPLICAS
            if phase.misses(replica)
        }
        self.maybe_excluded = frozenset(
            replica for replica in since if end >= since[replica] + self._delay_ms - EXCLUSION_EARLY_MS
        )
        for replica in REPLICAS:
            self._witness(replica, phase, end)

    def excluders_in(self, phase: Phase) -> list[Members]:
        return [those for absent, those in self.excluders.items() if len(phase.hearers(absent)) < MAJORITY]

    def _witness(self, absent: int, phase: Phase, end: float) -> None:
        hearers = phase.hearers(absent)
        since, before = self._witnesses.pop(absent, (phase.start, REPLICAS))
        if len(hearers) >= MAJORITY:
            self.excluders.pop(absent, None)
            return
        fit = REPLICAS - phase.doubted - phase.hung - phase.full
        present = frozenset[int]().union(*phase.majorities(fit - hearers))
        since, present = (
            (since, present & before) if len(present & before) >= MAJORITY else (phase.start, present)
        )
        self._witnesses[absent] = (since, present)
        if end >= since + self._delay_ms + EXCLUSION_LATE_MS:
            self.excluders[absent] = self.excluders.get(absent, frozenset()) | present


class Timeline:
    def __init__(
        self, faults: list[dict[str, Any]], hopeful: bool, exclude_after_s: float | None = None
    ) -> None:
        self._hopeful = hopeful
        self._exclude_after_ms = 1000 * (EXCLUDE_AFTER_S if exclude_after_s is None else exclude_after_s)
        self.phases = [Phase()]
        for at, _, fault in sorted(self._steps(faults), key=lambda step: step[:2]):
            self.phases.append(replace(self._after(self.phases[-1], fault), start=at))
        self.phases = self._rejoin_at_once() if hopeful else self._rejoin_slowly()
        self._starts = [phase.start for phase in self.phases]
        self._answers: dict[tuple[int, int, int, bool, bool], int] = {}

    def _steps(self, faults: list[dict[str, Any]]) -> Iterable[tuple[float, int, dict[str, Any]]]:
        """Each fault at the time that this timeline takes for it. Those on one subject keep their order."""
        latest: dict[object, float] = {}
        for order, fault in enumerate(sorted(faults, key=lambda fault: fault["t"])):
            early, late = fault.get("between", (fault["t"] - STAMP_MS, fault["t"] + STAMP_MS))
            subject = (fault.get("replica"), fault["op"].startswith("chain"), *fault.get("link", []))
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
        nobody: Members = frozenset()
        phase = replace(phase, doubted=nobody, spoiled=nobody, remounted=nobody, ordered_out=nobody)
        match fault["op"]:
            case "kill" | "power_off":
                lost = one if fault["op"] == "power_off" else set()
                return replace(
                    phase, stopped=phase.stopped | one, paused=phase.paused - one, doubted=frozenset(lost)
                )
            # A restored copy is as good as the disk if nothing was written after it was taken.
            case "wipe" | "restore" | "damage" as op if op == "wipe" or not self._hopeful:
                return replace(phase, doubted=frozenset(one), spoiled=frozenset(one))
            case "remount":
                phase = replace(phase, doubted=frozenset(one), remounted=frozenset(one))
            case "exclude" | "exclude_failed" as op if op == "exclude" or self._hopeful:
                phase = replace(phase, ordered_out=frozenset(one))
            case "withhold_replace" | "allow_replace" as op:
                phase = replace(phase, withholds_replace=op == "withhold_replace")
            case "disk_full" | "disk_freed" as op:
                phase = replace(phase, full=phase.full | one if op == "disk_full" else phase.full - one)
            case "disk_hung" | "disk_thawed" as op:
                phase = replace(phase, hung=phase.hung | one if op == "disk_hung" else phase.hung - one)
            case "cut" | "mend" as op:
                link = {(fault["link"][0], fault["link"][1])}
                phase = replace(phase, cuts=phase.cuts | link if op == "cut" else phase.cuts - link)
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
        absences, excluded, lost = Absences(self._exclude_after_ms), set[int](), set[int]()
        phases = []
        for phase, following in pairwise([*self.phases, Phase(start=math.inf)]):
            heard |= {replica: (frozenset(), frozenset()) for replica in phase.doubted}
            absences.lose_proof(phase.doubted)
            lost = ((lost | phase.spoiled) - phase.remounted) & heard.keys()
            for replica in [*(phase.running & heard.keys())] * len(REPLICAS):
                if replica in heard and len(lost) < MAJORITY:
                    peers = phase.peers(replica)
                    compared = frozenset() if lost and phase.withholds_replace else heard[replica][1] | peers
                    heard[replica] = (heard[replica][0] | (peers - heard.keys()), compared)
                    is_short = excluded - {replica} and replica not in lost
                    if _proves(*heard[replica], [REPLICAS] if is_short else []):
                        del heard[replica]
            phases.append(replace(phase, doubted=frozenset(heard)))
            # A peer that did not help with its rejoin may go on excluding a replica, so this set never shrinks.
            absences.pass_time(phases[-1], following.start)
            excluded |= absences.maybe_excluded
        return phases

    def _rejoin_slowly(self) -> list[Phase]:
        """A rejoin needs REJOIN_MS without a break."""
        able_since: dict[int, float] = {}
        spoiled: Members = frozenset()
        absences = Absences(self._exclude_after_ms)
        behind_until: dict[int, float] = {}
        phases = []
        for phase, following in pairwise([*self.phases, Phase(start=math.inf)]):
            able_since |= dict.fromkeys(phase.doubted, math.inf)
            spoiled = (spoiled | phase.spoiled) - phase.remounted
            absences.lose_proof(phase.doubted)
            if following.start > phase.start and phase.has_majority(REPLICAS, also=(CLIENT,)):
                behind_until |= dict.fromkeys(filter(phase.misses, REPLICAS), math.inf)
            now = phase.start
            while True:
                for replica, since in able_since.items():
                    peers = phase.peers(replica) - phase.hung
                    excluders = [] if replica in spoiled else absences.excluders_in(phase)
                    able = replica in phase.running - phase.hung and len(spoiled) < MAJORITY
                    trusted = peers - able_since.keys()
                    needs_operator = bool(spoiled) and not _proves(trusted, frozenset(), excluders)
                    able = able and _proves(trusted, peers, excluders)
                    able = able and not (needs_operator and phase.withholds_replace)
                    able_since[replica] = min(since, now + OPERATOR_MS * needs_operator) if able else math.inf
                spoiled = spoiled.intersection(able_since)
                # Catching up takes as long, from a majority that has lost nothing.
                current = frozenset[int]().union(*phase.majorities(REPLICAS - spoiled))
                behind_until = {
                    replica: min(until, now + REJOIN_MS) if replica in current else math.inf
                    for replica, until in behind_until.items()
                    if until > now
                }
                doubted, behind = frozenset(able_since), frozenset(behind_until)
                phases.append(replace(phase, start=now, doubted=doubted, spoiled=spoiled, behind=behind))
                ends = [*(since + REJOIN_MS for since in able_since.values()), *behind_until.values()]
                now = min([following.start, *ends])
                absences.pass_time(phases[-1], now)
                able_since |= dict.fromkeys(absences.maybe_excluded, math.inf)
                if now >= following.start:
                    break
                able_since = {
                    replica: since for replica, since in able_since.items() if since + REJOIN_MS > now
                }
        return phases

    def _index(self, t: float) -> int:
        return bisect_right(self._starts, t) - 1

    def during(self, start: float, end: float) -> list[Phase]:
        return self.phases[self._index(start) : self._index(end) + 1]

    def awaits_proof(self, t: float) -> bool:
        """Whether a close that nobody ordered may still be waiting. Only time with a trusted majority counts."""
        waited, end = 0.0, t
        for phase in reversed(self.phases[: self._index(t) + 1]):
            if phase.stopped & phase.doubted == REPLICAS:
                return True
            if phase.has_majority(REPLICAS - phase.doubted - phase.hung):
                waited += end - phase.start
            if waited >= PROOF_WAIT_MS:
                break
            end = phase.start
        return False

    def holders(self, saved_at: float, t: float) -> Members:
        """The replicas that have been up to date at some time between a save and `t`."""
        phases = self.during(saved_at + REJOIN_MS, t) if saved_at + REJOIN_MS <= t else []
        return frozenset[int]().union(*(REPLICAS - phase.behind - phase.spoiled for phase in phases))

    def spells(self, holds: Callable[[Phase], bool]) -> list[tuple[float, float]]:
        """The start and end of each unbroken stretch of such phases."""
        runs = [(held, next(phases).start) for held, phases in groupby(self.phases, holds)]
        return [(start, end) for (held, start), (_, end) in pairwise([*runs, (False, math.inf)]) if held]

    def answers(self, asker: int, start: float, end: float, trusted: bool, flushed: bool = False) -> int:
        """How many replicas can have heard a question that `asker` sent after `start`, and answered by `end`."""
        key = (asker, self._index(start), self._index(end), trusted, flushed)
        if key not in self._answers:
            asked: set[int] = set()
            replied: set[int] = set()
            heard: set[int] = set()
            for phase in self.during(start, end):
                asked |= {replica for replica in REPLICAS if (asker, replica) not in phase.cuts}
                able = phase.running - (phase.doubted if trusted else frozenset())
                replied |= (asked & able) - (phase.hung if flushed else frozenset())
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
