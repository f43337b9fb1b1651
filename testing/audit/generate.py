"""Prints a random trace in which faults, closes, cheats, reorgs and fee spikes overlap.

It stays within the faults that are covered: at most two disks are bad at a time. Every fault ends before the
trace does, and enough blocks follow for every deadline to be judged.
"""

import argparse
import json
import random
from dataclasses import dataclass
from typing import Any

from audit.pool_storm import PoolStorm
from audit.timeline import REPLICAS, Timeline

CALM_MS = 4000.0
LAST_BLOCKS = 9
MAX_BAD_DISKS = 2
REPAIR_AFTER_S = 4
Event = dict[str, Any]


@dataclass(frozen=True)
class Shape:
    channels: int
    rate: float
    storm_ms: float
    block_ms: float
    # Closes and cheats, for each one that a small run has.
    scale: int = 1
    # Few faults that each outlast a deadline, in place of many short ones.
    siege: bool = False
    # Channels that are closed at once as fees spike, beside a smaller crowd at any rate.
    crowd: int = 0
    # Each replica has a Bitcoin node of its own.
    mempools: bool = False
    nodes: int = 1
    first_node_channels: int = 0
    # With any cells, the trace is for a pool.
    cells: int = 0
    hosts: int = 5

    @property
    def end_ms(self) -> float:
        return self.storm_ms + CALM_MS + LAST_BLOCKS * self.block_ms


def traffic(dice: random.Random, shape: Shape, endings: list[Event]) -> list[Event]:
    """Half of it goes to a tenth of the channels, and little to those that have ended."""
    ended = {
        ch: event["t"]
        for event in endings
        if event["op"] not in ("update", "feerate")
        for ch in event.get("chs", [event.get("ch")])
    }
    events, t = [], 0.0
    hot = max(shape.channels // 10, 1)
    while (t := t + dice.expovariate(shape.rate / 1000)) < shape.storm_ms + CALM_MS:
        ch = dice.randrange(hot if dice.random() < 0.5 else shape.channels)
        while ended.get(ch, t) < t - 250 and dice.random() < 0.9:
            ch = dice.randrange(shape.channels)
        events.append({"t": t, "op": "update", "ch": ch, "htlcs": dice.choice([0, 0, 1, 2, 2, 3, 6])})
    return events


def endings(dice: random.Random, shape: Shape, faults: list[Event]) -> list[Event]:
    """Ends channels in every way, amid a burst of their updates, and half of them just as a fault strikes."""
    events = []
    victims = dice.sample(range(shape.channels), min(shape.channels // 3, 90 * shape.scale))
    opened = shape.channels
    for t in sorted(dice.uniform(0, shape.storm_ms - 1000) for _ in range(5)):
        events += [{"t": t, "op": "open", "ch": opened}, {"t": t, "op": "update", "ch": opened, "htlcs": 1}]
        events += _ending(dice, opened, t + dice.choice([0, 0.5, 900]))
        opened += 1
    for index, ch in enumerate(victims):
        near_fault = faults and dice.random() < 0.5
        t = (
            dice.choice(faults)["t"] + dice.uniform(-15, 15)
            if near_fault
            else dice.uniform(0, shape.storm_ms)
        )
        t = min(max(t, 0), shape.storm_ms)
        htlcs = dice.choice([30, 483, 966]) if index < 2 else dice.choice([0, 1, 2, 5, 12])
        burst = [dice.uniform(0, t) for _ in range(2)] + [max(t + dice.uniform(-4, 3), 0) for _ in range(3)]
        updates = [{"t": at, "op": "update", "ch": ch, "htlcs": htlcs} for at in burst]
        if dice.random() < 0.1:
            events += [update | {"expiry": dice.choice([1, 3, 20, 25])} for update in updates]
        else:
            events += updates + _ending(dice, ch, t)
        if dice.random() < 0.25:
            events += _ending(dice, ch, min(t + dice.choice([0, 1, 2 * shape.block_ms]), shape.storm_ms))
    crowd = dice.sample(range(shape.channels), min(shape.channels // 10, 100 * shape.scale))
    return [*events, {"t": dice.uniform(0, shape.storm_ms), "op": "close", "chs": crowd}]


def _ending(dice: random.Random, ch: int, t: float) -> list[Event]:
    cheat = {
        "op": "cheat",
        "ch": ch,
        "back": dice.choice([1, 1, 2, 3, 5, 8, 20, 10**6]),
        "second_stage": dice.random() < 0.5,
    }
    close = {"op": "close", "chs": [ch], "within": dice.choice([2, 3, 6])}
    kinds: list[Event] = [
        cheat,
        cheat,
        close,
        close,
        {"op": "remote_close", "ch": ch},
        {"op": "mutual_close", "ch": ch},
    ]
    return [{"t": t} | dice.choice(kinds)]


def chain(dice: random.Random, shape: Shape) -> list[Event]:
    events: list[Event] = []
    t, mined = 0.0, 0
    while (t := t + shape.block_ms * dice.uniform(0.8, 1.2)) < shape.end_ms:
        stormy = t < shape.storm_ms
        if stormy and mined > 3 and dice.random() < 0.15:
            events.append({"t": t, "op": "reorg", "depth": dice.randint(1, 3)})
            continue
        events.append({"t": t, "op": "mine"})
        mined += 1
        if stormy and dice.random() < 0.2:
            rate = dice.choice([1, 2, 10, 50, 120])
            spike = {"op": "feerate", "sat_vb": rate, "floor": dice.choice([1, 1, max(rate // 2, 1)])}
            events.append({"t": t + shape.block_ms * dice.uniform(0, 0.3)} | spike)
    return events


def mass_close(dice: random.Random, shape: Shape) -> list[Event]:
    t = dice.uniform(0.3, 0.8) * shape.storm_ms
    chs = dice.sample(range(shape.channels), shape.crowd)
    return [{"t": t, "op": "feerate", "sat_vb": 50}, {"t": t, "op": "close", "chs": chs}]


def bitcoin_nodes(dice: random.Random, shape: Shape) -> list[Event]:
    """Every estimate lags. One is also wild, one is missing, and one node has a small mempool."""
    quirks: list[Event] = [
        {"estimate_percent": 5000},
        {"estimate_percent": 0},
        {"mempool_vb": 2_000_000},
        {},
        {},
    ]
    dice.shuffle(quirks)
    events = []
    for replica, quirk in enumerate(quirks):
        relay_ms = round(shape.block_ms * dice.uniform(0.005, 0.05))
        settings = {"relay_ms": relay_ms, "estimate_lag": dice.randint(1, 3)} | quirk
        events.append({"t": 0, "op": "bitcoin_node", "replica": replica, "settings": settings})
    return events


class Storm:
    """Draws faults one after another. Each has its remedy drawn with it, so they overlap freely."""

    def __init__(self, dice: random.Random, shape: Shape) -> None:
        self.dice, self.shape = dice, shape
        self.events: list[Event] = []
        self.busy_until: dict[object, float] = {}
        self.snapshots: set[int] = set()
        self.bad_disks: set[int] = set()

    def draw(self, gap_ms: float) -> list[Event]:
        kinds = (
            [self.outage] * 5 + [self.partition] * 2 + [self.chain_cut, self.snapshot, self.restart_client]
        )
        kinds += [self.partition, self.chain_cut] * 4 * self.shape.siege
        t = 0.0
        while (t := t + self.dice.expovariate(1 / gap_ms)) < self.shape.storm_ms - 500:
            (self.blackout if self.dice.random() < gap_ms / 100_000 else self.dice.choice(kinds))(t)
        return self.events

    def _take(self, subject: object, t: float) -> float | None:
        """When a fault that begins at `t` ends, or None if its subject has one already."""
        if self.busy_until.get(subject, -1) >= t:
            return None
        length = (
            6 * self.shape.block_ms if self.shape.siege else self.dice.choice([60, 300, 1200, 3000, 7000])
        )
        end = min(t + length * self.dice.uniform(1, 1.5), self.shape.storm_ms)
        self.busy_until[subject] = end
        return end

    def _add(self, t: float, op: str, replica: int) -> None:
        self.events.append({"t": t, "op": op, "replica": replica})

    def outage(self, t: float) -> None:
        replica = self.dice.randrange(5)
        if (end := self._take(replica, t)) is None:
            return
        op = self.dice.choice(["pause", "pause", "kill", "kill", "kill", "power_off"])
        unproven = self._unproven_at(t)
        self.bad_disks &= unproven
        # With three unproven the cluster waits for all five, and a run in which nothing moves tests little.
        may_stall = len(unproven | {replica}) > MAX_BAD_DISKS and self.dice.random() < 0.9
        self._add(t, "kill" if op == "power_off" and may_stall else op, replica)
        may_spoil = op != "pause" and not may_stall and len(self.bad_disks | {replica}) <= MAX_BAD_DISKS
        if may_spoil and self.dice.random() < 0.5:
            self._add(t + 1, "restore" if replica in self.snapshots else "wipe", replica)
            self.bad_disks.add(replica)
        self._add(end, "resume" if op == "pause" else "start", replica)

    def _unproven_at(self, t: float) -> set[int]:
        phases = Timeline(self.events, hopeful=False).during(t - 100, t + 100)
        return {replica for phase in phases for replica in phase.doubted}

    def blackout(self, t: float) -> None:
        for replica in sorted(REPLICAS):
            if end := self._take(replica, t):
                self._add(t, "power_off", replica)
                self._add(end, "start", replica)

    def partition(self, t: float) -> None:
        if (end := self._take("network", t)) is None:
            return
        members: list[int | str] = [*sorted(REPLICAS), "client"]
        listed = self.dice.sample(members, self.dice.choice([2, 4, 5, 6, 6, 6]))
        ends = sorted(
            self.dice.sample(range(1, len(listed)), min(self.dice.choice([1, 1, 2]), len(listed) - 1))
        )
        sides = [listed[start:stop] for start, stop in zip([0, *ends], [*ends, len(listed)], strict=True)]
        self.events.append({"t": t, "op": "partition", "sides": sides, "one_way": self.dice.random() < 0.3})
        self.events.append({"t": end, "op": "heal"})

    def chain_cut(self, t: float) -> None:
        replica = self.dice.randrange(5)
        if end := self._take(("chain", replica), t):
            self._add(t, "chain_off", replica)
            self._add(end, "chain_on", replica)

    def snapshot(self, t: float) -> None:
        replica = self.dice.randrange(5)
        self._add(t, "snapshot", replica)
        self.snapshots.add(replica)

    def restart_client(self, t: float) -> None:
        is_alone = self.shape.nodes > 1 and self.dice.random() < 0.75
        whom = {"node": self.dice.randrange(self.shape.nodes)} if is_alone else {}
        self.events.append({"t": t, "op": "restart_client"} | whom)


def generate(seed: int, shape: Shape, has_outside_faults: bool = False) -> list[Event]:
    dice = random.Random(seed)
    header = {"trace": 1, "channels": shape.channels, "seed": seed, "nodes": shape.nodes}
    header["first_node_channels"] = shape.first_node_channels
    if shape.cells:
        header |= {"cells": shape.cells, "hosts": shape.hosts, "repair_after_s": REPAIR_AFTER_S}
    storm = PoolStorm(dice, header, shape.storm_ms) if shape.cells else Storm(dice, shape)
    faults = storm.draw(gap_ms=2500 if shape.siege else dice.choice([400, 900, 2000]))
    if has_outside_faults:
        faults = [fault for fault in faults if fault["op"] == "restart_client"]
    ends = endings(dice, shape, faults)
    ends += mass_close(dice, shape) if shape.crowd else []
    events = faults + traffic(dice, shape, ends) + ends + chain(dice, shape)
    events += bitcoin_nodes(dice, shape) if shape.mempools else []
    events.sort(key=lambda event: event["t"])
    return [header, *(event | {"t": round(event["t"], 3)} for event in events)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--channels", type=int, default=400)
    parser.add_argument("--rate", type=float, default=200, help="updates a second")
    parser.add_argument("--seconds", type=float, default=30, help="how long faults go on")
    parser.add_argument("--block-ms", type=float, default=1500, help="the mean time between blocks")
    parser.add_argument("--scale", type=int, default=1, help="multiplies the closes and cheats")
    parser.add_argument("--siege", action="store_true", help="few faults, each of six blocks or more")
    parser.add_argument("--mempools", action="store_true", help="a Bitcoin node for each replica")
    parser.add_argument("--nodes", type=int, default=1, help="writers that share the channels")
    parser.add_argument("--first-node-channels", type=int, default=0, help="so many are all node 0's")
    parser.add_argument("--cells", type=int, default=0, help="makes the trace for a pool")
    parser.add_argument("--hosts", type=int, default=8, help="of that pool, at the start")
    args = parser.parse_args()
    size = (args.channels, args.rate, args.seconds * 1000, args.block_ms, args.scale)
    shape = Shape(
        *size,
        siege=args.siege,
        mempools=args.mempools,
        nodes=args.nodes,
        first_node_channels=args.first_node_channels,
        cells=args.cells,
        hosts=args.hosts,
    )
    print("\n".join(map(json.dumps, generate(args.seed, shape))))


if __name__ == "__main__":
    main()
