"""The lines that a run prints."""

import json
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from .usage import Usage


@dataclass(frozen=True)
class Update:
    node: int
    due_s: float
    saved_s: float


def saved_updates(run: Path, nodes: int) -> list[Update]:
    with (run / "client.jsonl").open() as record:
        calls = (json.loads(line) for line in record if '"saved"' in line)
        updates = (call for call in calls if call["op"] == "update")
        return [Update(call["ch"] % nodes, call["t"] / 1000, call["done"] / 1000) for call in updates]


def verdict(run: Path) -> str:
    report = json.loads((run / "report.json").read_text())
    broken, closes, cheats = report["violations"], report["closes"], report["cheats"]
    parts = [f"{len(broken)} BROKEN, first {str(broken[0])[:160]}" if broken else "kept"]
    if closes["asked"]:
        parts.append(
            "{confirmed}/{asked} closes in {blocks_max} blocks, freeze {freeze_ms_max:.0f} ms".format(
                **closes
            )
        )
    if cheats["confirmed"]:
        parts.append("{punished}/{confirmed} cheats in {blocks_max} blocks".format(**cheats))
    return "; ".join(parts)


def waits(updates: list[Update], first: float, last: float) -> str:
    """Those of the updates that fell due in the stretch, counted from then."""
    ms = sorted(1000 * (one.saved_s - one.due_s) for one in updates if first <= one.due_s < last)
    return (
        f"p50 {ms[len(ms) // 2]:.1f} p99 {ms[len(ms) * 99 // 100]:.1f} max {ms[-1]:.0f}" if ms else "none due"
    )


def stretch(
    updates: list[Update], first: int, last: int, before: Usage, after: Usage, by_thread: bool
) -> str:
    saved = Counter(one.node for one in updates if first <= one.saved_s < last)
    rate = saved.total() / (last - first)
    line = f"{first}-{last}s {rate:.0f}/s {waits(updates, first, last)}"
    offered = Counter(one.node for one in updates if first <= one.due_s < last)
    if saved.total() < 0.9 * offered.total():
        # A node's share is an equal one, or what it offered if that is less.
        equal = saved.total() / len(offered)
        line += f" least share {min(saved[node] / max(1, min(equal, asked)) for node, asked in offered.items()):.2f}"
    cores = {key: used for key, used in after.cores_since(before).items() if key[1] != "delay-line"}
    replicas, player = (
        sum(used for key, used in cores.items() if key[0] == kind) for kind in ("replica", "replay")
    )
    if rate < 50:
        threads = sum(thread.process == "replica" for thread in after.threads.values())
        return f"{line}; replicas {100 * replicas:.1f}% of a core, {threads} threads, {after.replica_mib:.0f} MiB"
    packets = (after.packets - before.packets) / (after.at - before.at) / rate
    line += f"; us {1e6 * replicas / rate:.0f}+{1e6 * player / rate:.0f} pk {packets:.0f} MiB {after.replica_mib:.0f}"
    if by_thread:
        busy = sorted((key for key in cores if cores[key] > 0.02), key=lambda key: (key[0], -cores[key]))
        line += "\n    " + ", ".join(
            f"{kind}/{name} {1e6 * cores[kind, name] / rate:.0f}" for kind, name in busy
        )
    return line
