#!/usr/bin/env python3
"""Plays skewed traffic on five local replicas, with every answer checked, and says where the time went."""

import argparse
import json
import random
import re
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import mean

TIMINGS = ("flush", "job_wait", "job_run", "lock_hold")
SAMPLE_EVERY_S = 0.05
# The load steps up from nothing, which is a subject of its own.
WARM_UP_S = 2


@dataclass(frozen=True)
class Update:
    due: float
    wait: float
    htlcs: int
    # Its channel's last update was still under way when it fell due.
    is_behind: bool


def threads_under(pid: int) -> dict[Path, str]:
    """The replicas' threads by their names, and the player's."""
    found = dict.fromkeys(Path(f"/proc/{pid}/task").iterdir(), "player")
    for child in " ".join((task / "children").read_text() for task in found).split():
        if "replica" in Path(f"/proc/{child}/cmdline").read_text().split("\0"):
            for task in Path(f"/proc/{child}/task").iterdir():
                with suppress(OSError):
                    found[task] = re.sub(r"[-_ ]?\d+$", "", (task / "comm").read_text().strip())
    return found


def scheduled(threads: dict[Path, str]) -> Counter[tuple[str, str]]:
    nanoseconds = Counter[tuple[str, str]]()
    for task, name in threads.items():
        with suppress(OSError):
            running, queued, _ = map(int, (task / "schedstat").read_text().split())
            nanoseconds.update({(name, "running"): running, (name, "queued"): queued})
    return nanoseconds


def timings(address: str) -> dict[str, float]:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f"http://{address}/metrics"
    ) as page:
        found = re.findall(r"^quorumwatch_(\w+_(?:sum|count)) (\S+)$", page.read().decode(), re.MULTILINE)
    return {name: float(value) for name, value in found}


def watch(player: int, run: Path, seconds: float, rate: int) -> None:
    cluster = tomllib.loads((run / "cluster/replica0/cluster.toml").read_text())
    addresses, threads = [replica["metrics"] for replica in cluster["replica"]], threads_under(player)
    before, timed, began = scheduled(threads), list(map(timings, addresses)), time.monotonic()
    flushers, on_disk, samples = [task for task in threads if "flush" in threads[task]], 0, 0
    while (span := time.monotonic() - began) < seconds:
        on_disk += sum((task / "stat").read_text().rpartition(") ")[2][0] == "D" for task in flushers)
        samples += len(flushers)
        time.sleep(SAMPLE_EVERY_S)
    used = scheduled(threads) - before
    for name, count in Counter(threads.values()).items():
        running, queued = (used[name, state] / 1e9 / span for state in ("running", "queued"))
        if running > 0.05:
            shares = f"{running / count:.0%} running, {queued / count:.0%} wait for a core"
            print(f"{name} x{count}: {running / rate * 1e6:.0f} us an update, {shares}")
    print(f"flushers on disk: {on_disk / samples:.0%}")
    pairs = list(zip(timed, map(timings, addresses), strict=True))
    for timing in TIMINGS:
        total, calls = f"{timing}_seconds_sum", f"{timing}_seconds_count"
        means = ((new[total] - old[total]) / max(new[calls] - old[calls], 1) for old, new in pairs)
        print(f"{timing} by replica, mean ms:", *(f"{one * 1e3:.2f}" for one in means))


def read_updates(run: Path) -> list[Update]:
    with open(run / "client.jsonl") as record:
        rows = sorted(
            (row for row in map(json.loads, record) if row["op"] == "update"), key=lambda it: it["t"]
        )
    updates, busy_until = [], defaultdict[int, float](float)
    for row in rows:
        is_behind, busy_until[row["ch"]] = busy_until[row["ch"]] > row["t"], row["done"]
        updates.append(Update(row["t"], row["done"] - row["t"], row["stake"]["htlcs"], is_behind))
    return sorted((one for one in updates if one.due > WARM_UP_S * 1000), key=lambda one: one.wait)


def explain_tail(updates: list[Update]) -> None:
    marks = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "last": 1}
    print(*(f"{name} {updates[int(share * (len(updates) - 1))].wait:.2f}" for name, share in marks.items()))
    slowest = updates[len(updates) * 99 // 100 :]
    for name, some in (("all", updates), ("slowest 1%", slowest)):
        htlcs, behind = mean(one.htlcs for one in some), mean(one.is_behind for one in some)
        print(f"{name}: {htlcs:.1f} HTLCs, {behind:.0%} behind their channel")
    moments = Counter(one.due // 20 for one in slowest)
    worst = sum(count for _, count in moments.most_common(len({one.due // 20 for one in updates}) // 100))
    print(f"{worst / len(slowest):.0%} of the slowest fall in 1% of the time, by slices of 20 ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/quorumwatch")
    parser.add_argument("--dir", default="target", help="a folder on the disk that is to be measured")
    for name, default in (("rate", 3000), ("channels", 40_000), ("seconds", 30)):
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        trace, run = Path(folder, "trace"), Path(folder, "run")
        size = [f"--{name}={getattr(args, name)}" for name in ("rate", "channels", "seconds")]
        generate = ["trace", "generate", *size, f"--seed={random.randrange(10**6)}", f"--out={trace}"]
        subprocess.run([args.program, *generate], check=True, capture_output=True)
        replay = [args.program, "replay", trace, "--out", run, "--window-mib=24000"]
        with subprocess.Popen(replay, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as player:
            while not (run / "player.json").exists() and player.poll() is None:
                time.sleep(0.05)
            time.sleep(WARM_UP_S)
            if player.poll() is None:
                watch(player.pid, run, args.seconds - 2 * WARM_UP_S, args.rate)
            said = player.communicate()[0]
        if player.returncode:
            raise SystemExit(said)
        print(*re.findall(r"the wait by stage, in ms: (.*)", said))
        explain_tail(read_updates(run))


if __name__ == "__main__":
    main()
