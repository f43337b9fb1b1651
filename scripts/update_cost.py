#!/usr/bin/env python3
"""Lets builds of quorumwatch take short turns on one machine, and prints what an update waits and costs in each.

    scripts/update_cost.py --rates 3000,15000 old=/path/to/quorumwatch new=target/release/quorumwatch

Each build replays a trace against a cluster of its own, with traffic only in its turns, so that all meet the same
host. Waits are in milliseconds and CPU is in microseconds for one update. Each figure is the median turn's.
"""

import argparse
import bisect
import collections
import contextlib
import dataclasses
import itertools
import json
import random
import re
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Protocol

# Seconds after each turn, for the facts and receipts that follow its updates.
GAP = 0.4
LEAD_IN = 2.0


@dataclasses.dataclass
class Plan:
    rates: list[int]
    """One for each turn."""
    seconds: float
    contestants: int
    generate: list[str]
    folder: Path

    def offset(self, turn: int, place: int = 0) -> float:
        return LEAD_IN + (turn * self.contestants + place) * (self.seconds + GAP)


class Contestant(Protocol):
    def take_turn(self, rate: int, until: float) -> None: ...

    def turns(self) -> list[dict[str, float]]: ...


def descendants(pid: int) -> Iterator[int]:
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in map(int, children.read_text().split()):
                yield child
                yield from descendants(child)


def usage(side: str, pids: Iterable[int]) -> collections.Counter[str]:
    """Nanoseconds on a core, by the thread's name, and in the queue for one. Context switches are in thousandths."""
    used: collections.Counter[str] = collections.Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(OSError):
            name = re.sub(r"[-\d\s]+$", "", (task / "comm").read_text())
            nanoseconds, queued, switches = map(int, (task / "schedstat").read_text().split())
            used.update({side: nanoseconds, f"{side}:{name}": nanoseconds})
            used.update({f"{side} switches": switches * 1000, f"{side} queued": queued})
    return used


class Build:
    """A replay that is prepared and waits for `start`."""

    def __init__(self, command: str, plan: Plan, place: int, hold: bool = True) -> None:
        folder = plan.folder / str(place)
        self.plan, self.place, self.out = plan, place, folder / "out"
        self.used: list[collections.Counter[str]] = []
        program = ["env", *shlex.split(command)]
        folder.mkdir()
        self.write_trace([*program, "trace", "generate", *plan.generate], folder)
        replay = [*program, "replay", str(folder / "trace"), "--out", str(self.out), "--window-mib", "24000"]
        self.player = subprocess.Popen(
            replay + ["--hold"] * hold,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        assert self.player.stdout
        if hold:
            said = list(itertools.takewhile(lambda line: "holding the clock" not in line, self.player.stdout))
            if self.player.poll() is not None:
                sys.exit("".join(said))

    def write_trace(self, generate: list[str], folder: Path) -> None:
        """Cuts one even trace into the turns, and stretches each to its rate."""
        top = max(self.plan.rates)
        ends = list(itertools.accumulate(rate * self.plan.seconds / top for rate in self.plan.rates))
        size = ["--rate", str(top), "--seconds", str(int(ends[-1]) + 1), "-o", str(folder / "even")]
        subprocess.run(generate + size, check=True, capture_output=True)
        with (folder / "even").open() as even, (folder / "trace").open("w") as trace:
            for event in map(json.loads, even):
                if "t" in event:
                    turn = bisect.bisect(ends, event["t"] / 1000)
                    if turn == len(ends):
                        # Or the player would check its answers during the others' last turns.
                        print(json.dumps(event | {"t": round(self.plan.offset(turn) * 1000)}), file=trace)
                        break
                    before_end = (ends[turn] - event["t"] / 1000) * top / self.plan.rates[turn]
                    event["t"] = round(
                        (self.plan.offset(turn, self.place) + self.plan.seconds - before_end) * 1000, 3
                    )
                print(json.dumps(event), file=trace)

    def start(self) -> None:
        assert self.player.stdin
        print(file=self.player.stdin, flush=True)

    def usage(self) -> collections.Counter[str]:
        return usage("replicas", descendants(self.player.pid)) + usage("writer", [self.player.pid])

    def take_turn(self, rate: int, until: float) -> None:
        before = self.usage()
        sleep_until(until - GAP / 2)
        self.used.append(self.usage())
        self.used[-1].subtract(before)

    def turns(self) -> list[dict[str, float]]:
        said = self.player.communicate()[0]
        if self.player.returncode:
            sys.exit(said)
        waits: list[list[float]] = [[] for _ in self.plan.rates]
        starts = [self.plan.offset(turn) * 1000 - 1 for turn in range(len(waits))]
        with (self.out / "client.jsonl").open() as record:
            for row in map(json.loads, record):
                if row["op"] == "update":
                    waits[bisect.bisect(starts, row["t"]) - 1].append(row["done"] - row["t"])
        turns = [
            {"p50": w[len(w) // 2], "p99": w[len(w) * 99 // 100], "max": w[-1]} for w in map(sorted, waits)
        ]
        for figures, used, waited in zip(turns, self.used, waits, strict=True):
            figures.update({name: amount / 1000 / len(waited) for name, amount in used.items()})
        return turns


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


def play(plan: Plan, contestants: Sequence[Contestant], began: float) -> None:
    for turn, rate in enumerate(plan.rates):
        for place, contestant in enumerate(contestants):
            sleep_until(began + plan.offset(turn, place) - GAP / 4)
            contestant.take_turn(rate, began + plan.offset(turn, place + 1))


def report(plan: Plan, contestants: dict[str, Contestant]) -> None:
    results = {label: contestant.turns() for label, contestant in contestants.items()}
    for rate, (label, every_turn) in itertools.product(dict.fromkeys(plan.rates), results.items()):
        turns = [turn for turn, offered in zip(every_turn, plan.rates, strict=True) if offered == rate]
        median = {name: statistics.median(turn[name] for turn in turns if name in turn) for name in turns[0]}
        p99s = sorted(turn["p99"] for turn in turns)
        line = (
            f"{rate} {label}: p50 {median['p50']:.2f} p99 {median['p99']:.2f} ({p99s[0]:.1f}-{p99s[-1]:.1f})"
        )
        line += f" max {max(turn['max'] for turn in turns):.0f}"
        for side in filter(median.__contains__, ("replicas", "writer")):
            threads = [
                name for name in median if name.startswith(f"{side}:") and median[name] > median[side] / 50
            ]
            line += f"; {side} {median[side]:.0f}"
            if threads:
                parts = " ".join(f"{name.split(':', 1)[1]} {median[name]:.0f}" for name in sorted(threads))
                line += f" ({parts}) {median[f'{side} switches']:.1f} switches"
                line += f" queued {median[f'{side} queued']:.0f}"
        print(line, flush=True)


def arguments() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "builds", nargs="+", metavar="LABEL=PROGRAM", help="variables may precede the program"
    )
    parser.add_argument("--rates", default="3000", help="updates a second, with commas between them")
    parser.add_argument("--turns", type=int, default=20, help="at each rate")
    parser.add_argument("--seconds", type=float, default=1.0, help="of each turn")
    parser.add_argument("--generate", default="--channels 40000", help="more options for `trace generate`")
    parser.add_argument("--dir", default="/var/tmp", help="a folder on the disk that is to be measured")
    return parser


def plan_of(options: argparse.Namespace, contestants: int, folder: str) -> Plan:
    rates = [int(rate) for rate in options.rates.split(",") for _ in range(options.turns)]
    generate = [*shlex.split(options.generate), "--seed", str(random.randrange(10**6))]
    return Plan(rates, options.seconds, contestants, generate, Path(folder))


def main() -> None:
    options = arguments().parse_args()
    commands = dict(build.split("=", 1) for build in options.builds)
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        plan = plan_of(options, len(commands), folder)
        builds = {
            label: Build(command, plan, place) for place, (label, command) in enumerate(commands.items())
        }
        for build in builds.values():
            build.start()
        play(plan, list(builds.values()), time.time())
        report(plan, dict(builds))


if __name__ == "__main__":
    main()
