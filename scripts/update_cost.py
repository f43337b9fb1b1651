#!/usr/bin/env python3
"""Compares what an update waits and costs in this tree and in the last release, and fails if it waits longer here.

    scripts/update_cost.py
    scripts/update_cost.py --rates 3000 old=/path/to/quorumwatch new=target/release/quorumwatch

Each build replays a trace against a cluster of its own, with every answer checked. It has traffic only in its turns, so
that all meet the same host, which should run nothing else. Waits are in milliseconds and CPU is in microseconds for one
update. Each figure is the median turn's. A turn begins with a step from idle, so its first quarter is shown apart.
"""

import argparse
import bisect
import collections
import contextlib
import dataclasses
import itertools
import json
import random
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
# Two copies of one build differ by up to this much.
NOISE = {"p50": 1.05, "p99": 1.2}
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


def descendants(pid: int) -> Iterator[int]:
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in map(int, children.read_text().split()):
                yield child
                yield from descendants(child)


def usage(side: str, pids: Iterable[int]) -> collections.Counter[str]:
    """Nanoseconds on a core. Context switches are in thousandths."""
    used: collections.Counter[str] = collections.Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(OSError):
            nanoseconds, _, switches = map(int, (task / "schedstat").read_text().split())
            used.update({side: nanoseconds, f"{side} switches": switches * 1000})
    return used


def percentile(waits: list[float], percent: int) -> float:
    return sorted(waits)[len(waits) * percent // 100]


class Build:
    """A replay that is prepared and waits for `start`."""

    def __init__(self, command: str, plan: Plan, place: int) -> None:
        folder = plan.folder / str(place)
        self.plan, self.place, self.out = plan, place, folder / "out"
        self.used: list[collections.Counter[str]] = []
        program = ["env", *shlex.split(command)]
        folder.mkdir()
        self.write_trace([*program, "trace", "generate", *plan.generate], folder)
        replay = [*program, "replay", str(folder / "trace"), "--out", str(self.out), "--window-mib", "24000"]
        self.player = subprocess.Popen(
            [*replay, "--hold"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        assert self.player.stdout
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

    def take_turn(self, until: float) -> None:
        before = self.usage()
        sleep_until(until - GAP / 2)
        self.used.append(self.usage())
        self.used[-1].subtract(before)

    def turns(self) -> list[dict[str, float]]:
        said = self.player.communicate()[0]
        if self.player.returncode:
            sys.exit(said)
        waits: list[tuple[list[float], list[float]]] = [([], []) for _ in self.plan.rates]
        starts = [self.plan.offset(turn, self.place) * 1000 - 1 for turn in range(len(waits))]
        with (self.out / "client.jsonl").open() as record:
            for row in map(json.loads, record):
                turn = bisect.bisect(starts, row["t"]) - 1
                into = (row["t"] - starts[turn]) / 1000 / self.plan.seconds
                if row["op"] == "update" and 0 <= into <= 1:
                    waits[turn][into > 0.25].append(row["done"] - row["t"])
        turns = []
        for used, (first, steady) in zip(self.used, waits, strict=True):
            figures = {name: amount / 1000 / len(first + steady) for name, amount in used.items()}
            figures.update(p50=percentile(steady, 50), p99=percentile(steady, 99), step=percentile(first, 99))
            turns.append(figures)
        return turns


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


def play(plan: Plan, builds: list[Build]) -> None:
    for build in builds:
        build.start()
    began = time.time()
    for turn in range(len(plan.rates)):
        for place, build in enumerate(builds):
            sleep_until(began + plan.offset(turn, place) - GAP / 4)
            build.take_turn(began + plan.offset(turn, place + 1))


def report(plan: Plan, builds: dict[str, Build]) -> list[str]:
    """Returns where the last build waits longer than the first."""
    results, slower = {label: build.turns() for label, build in builds.items()}, []
    for rate in dict.fromkeys(plan.rates):
        medians = []
        for label, every_turn in results.items():
            turns = [turn for turn, offered in zip(every_turn, plan.rates, strict=True) if offered == rate]
            median = {name: statistics.median(turn[name] for turn in turns) for name in turns[0]}
            medians.append(median)
            p99s = sorted(turn["p99"] for turn in turns)
            print(
                f"{rate} {label}: p50 {median['p50']:.2f} p99 {median['p99']:.2f}",
                f"({p99s[0]:.1f}-{p99s[-1]:.1f}) step {median['step']:.1f}",
                f"cpu {median['replicas']:.0f}+{median['writer']:.0f}",
                f"switches {median['replicas switches']:.1f}+{median['writer switches']:.1f}",
            )
        ratios = {name: medians[-1][name] / medians[0][name] for name in NOISE}
        slower += [f"{name} at {rate} x{ratio:.2f}" for name, ratio in ratios.items() if ratio > NOISE[name]]
    return slower


def compiled(tree: Path) -> str:
    subprocess.run(["cargo", "build", "--release", "--locked", "--target-dir=target"], cwd=tree, check=True)
    return shlex.quote(str(tree / "target/release/quorumwatch"))


def last_release() -> str:
    """The commit before the one that gave this tree its version."""
    log = ["git", "log", "-1", "--format=%P", "-G^version = ", "--", "Cargo.toml"]
    return subprocess.check_output(log, cwd=ROOT, text=True).split()[0]


def tree_of(commit: str) -> Path:
    tree = ROOT / "target" / commit
    tree.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
    subprocess.run(["tar", "-x"], input=archive, cwd=tree, check=True)
    return tree


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "builds", nargs="*", metavar="LABEL=PROGRAM", help="variables may precede the program"
    )
    parser.add_argument("--release", metavar="COMMIT", help="to compare with, in place of the last release")
    parser.add_argument("--rates", default="3000,15000", help="updates a second, with commas between them")
    parser.add_argument("--turns", type=int, default=7, help="at each rate")
    parser.add_argument("--seconds", type=float, default=2.0, help="of each turn")
    parser.add_argument("--generate", default="--channels 40000", help="more options for `trace generate`")
    parser.add_argument("--dir", default="/var/tmp", help="a folder on the disk that is to be measured")
    options = parser.parse_args()
    commands = dict(build.split("=", 1) for build in options.builds)
    commands = commands or {
        "release": compiled(tree_of(options.release or last_release())),
        "this": compiled(ROOT),
    }
    rates = [int(rate) for rate in options.rates.split(",") for _ in range(options.turns)]
    generate = [*shlex.split(options.generate), "--seed", str(random.randrange(10**6))]
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        plan = Plan(rates, options.seconds, len(commands), generate, Path(folder))
        with ThreadPoolExecutor() as preparing:
            prepared = preparing.map(Build, commands.values(), itertools.repeat(plan), range(len(commands)))
            builds = dict(zip(commands, prepared, strict=True))
        play(plan, list(builds.values()))
        slower = report(plan, builds)
    if slower:
        sys.exit(f"{[*builds][-1]} waits longer than {next(iter(builds))}: {', '.join(slower)}")


if __name__ == "__main__":
    main()
