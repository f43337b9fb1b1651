"""Adds up what the players and the meters wrote, for each stretch of the trace."""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .player import STEP

BUSY = ("user", "nice", "system", "irq", "softirq")


def waits_of(plays: Iterable[Any], first: int, last: int) -> Counter[int]:
    counts: Counter[int] = Counter()
    for play in plays:
        for second in range(first, last):
            counts.update({int(step): count for step, count in play["waits"].get(str(second), {}).items()})
    return counts


def quantile(counts: Counter[int], share: float) -> float:
    left = share * counts.total()
    for step in sorted(counts):
        left -= counts[step]
        if left <= 0:
            return float(STEP**step)
    return float("nan")


def summary(counts: Counter[int]) -> str:
    return f"p50 {quantile(counts, 0.5):.1f} p99 {quantile(counts, 0.99):.1f} max {quantile(counts, 1):.0f}"


def rates(log: Path, first: float, last: float) -> dict[str, float]:
    """For each second, over the samples that lie within the stretch."""
    samples = [
        one
        for one in map(json.loads, log.read_text().splitlines())
        if first - 1 < one["from"] < one["to"] < last + 1
    ]
    seconds, found = sum(one["to"] - one["from"] for one in samples), defaultdict[str, float](float)
    for one in samples:
        for name, count in (*((f"ran {k}", v) for k, v in one["ran_ms"].items()), *one["counted"].items()):
            found[name] += count / seconds
        found["mib"] = max(found["mib"], one["mib"])
    found["busy"] = sum(found[f"ms {state}"] for state in BUSY)
    return found


def costs(machines: list[dict[str, float]], rate: float) -> str:
    """For one update."""
    total: dict[str, float] = defaultdict(float)
    for machine in machines:
        for name, count in machine.items():
            total[name] += count / rate
    ran = sorted(
        ((ms, name[4:]) for name, ms in total.items() if name.startswith("ran ") and ms > 0.01), reverse=True
    )
    return (
        f"us {1000 * total['busy']:.0f}, stolen {1000 * total['ms steal']:.0f}, idle {1000 * (total['ms idle'] + total['ms iowait']):.0f}; "
        f"packets {total['InSegs']:.1f}+{total['OutSegs']:.1f}, writes {total['writes']:.1f}, flushes {total['flushes']:.1f}; "
        + ", ".join(f"{name} {1000 * ms:.0f}" for ms, name in ran)
    )


def run(args: argparse.Namespace) -> None:
    plays = {file.parent: json.loads(file.read_text()) for file in sorted(args.outputs.glob("**/waits.json"))}
    start = min(play["start"] for play in plays.values())
    print("verdicts:", dict(Counter(play["verdict"] for play in plays.values())))
    for file in args.outputs.glob("**/scenario.json"):
        print("scenario:", json.loads(file.read_text())["verdict"])
    for first, last in args.stretches:
        saved = sum(play["saved"].get(str(s), 0) for play in plays.values() for s in range(first, last))
        rate = max(1, saved / (last - first))
        each = " ".join(f"{quantile(waits_of([play], first, last), 0.99):.0f}" for play in plays.values())
        print(
            f"{first}-{last}s {rate:.0f}/s {summary(waits_of(plays.values(), first, last))}; each player's p99: {each}"
        )
        logs = sorted(args.outputs.glob("**/meter.jsonl"))
        machines = {log.parent: rates(log, start + first, start + last) for log in logs}
        print(
            "  hosts:",
            costs([one for place, one in machines.items() if (place / "agent.log").exists()], rate),
        )
        print("  players:", costs([one for place, one in machines.items() if place in plays], rate))
        for place, one in machines.items() if args.machines else ():
            print(
                f"    {place.relative_to(args.outputs)}: {one['busy'] / 1000:.1f} cores, {one['ms steal'] / 1000:.1f} stolen, "
                f"workers {one['ran replica/worker'] / 1000:.1f}, {one['RetransSegs']:.0f} resent, {one['dropped']:.0f} dropped, {one['mib']:.0f} MiB"
            )
        for second in range(first, last) if args.seconds else ():
            print(f"    {second:3}s {summary(waits_of(plays.values(), second, second + 1))}")
