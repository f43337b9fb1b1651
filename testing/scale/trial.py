"""Designs take turns within one run: trial NODES RATE CORES_EACH ROUNDS SECONDS BITS,BITS,... [v]"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

from . import figures, usage
from .__main__ import await_start
from .catalogue import ZONES
from .conditions import Conditions

nodes, rate, each, rounds, secs = map(int, sys.argv[1:6])
modes, verbose = sys.argv[6].split(","), len(sys.argv) > 7
program = os.environ.get("PROGRAM", "target/release/quorumwatch")
folder, cores = Path(tempfile.mkdtemp(prefix="trial-", dir="/dev/shm")), sorted(os.sched_getaffinity(0))
full = {"channels": 4 * rate, "rate": rate, "seconds": 5 + rounds * len(modes) * (secs + 1), "nodes": nodes}
(folder / "s").write_text(json.dumps({"scenario": "t", "seed": int(time.time()), "ci": full, "full": full}))
(folder / "mode").write_text("0 start")
subprocess.run([program, "trace", "generate", folder / "s", "--out", folder / "t"], check=True, stderr=-3)
conditions = Conditions(folder, cores, each)
conditions.set(ZONES[0])
env = os.environ | conditions.environment | {"QW_TRIAL": str(folder)}
if not each:
    env["SCALE_CORES"] = " ".join([",".join(map(str, cores))] * 5)
alone = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
pinned = ["taskset", "-c", ",".join(map(str, cores[5 * each :]))]
replay = [program, "replay", folder / "t", "--out", folder / "run", "--window-mib", "8000"]


def extra(pid: int) -> tuple[int, int]:
    lines = Path(f"/proc/{pid}/net/netstat").read_text().splitlines()
    data = int(dict(zip(lines[0].split(), lines[1].split(), strict=True))["TCPOrigDataSent"])
    wakes = 0
    for process in usage._family(str(pid)):
        if usage.kind_of(process) == "replica":
            for task in (process / "task").iterdir():
                if "delay" not in (task / "comm").read_text():
                    wakes += int((task / "schedstat").read_text().split()[2])
    return data, wakes


turns = []
with (folder / "replay.log").open("w") as log:
    player = subprocess.Popen([*alone, *pinned, *replay], env=env, stdout=log, stderr=log)
    start, at = await_start(player, folder), 4
    for number in range(rounds * len(modes)):
        mode = modes[number % len(modes)]
        time.sleep(max(0, start + at - time.time()))
        (folder / "mode").write_text(f"{mode} warm")
        time.sleep(max(0, start + at + 0.7 - time.time()))
        before = usage.measure(player.pid), extra(player.pid)
        (folder / "mode").write_text(f"{mode} on")
        began = time.time()
        time.sleep(secs)
        (folder / "mode").write_text(f"{mode} off")
        ended = time.time()
        turns.append((mode, began - start, ended - start, before, (usage.measure(player.pid), extra(player.pid))))
        at += secs + 1
    player.wait()
updates = figures.saved_updates(folder / "run", nodes)
print(figures.verdict(folder / "run"))
counts = defaultdict(Counter)
for line in (folder / "counts").read_text().splitlines():
    name, items = line.split("|")
    counts[name].update({int(k): int(n) for k, n in (item.split(":") for item in items.split(",") if item)})
for mode in modes:
    rows, saved_all, threads = [], 0, Counter()
    for _, a, b, (u0, x0), (u1, x1) in (turn for turn in turns if turn[0] == mode):
        saved = sum(a <= one.saved_s < b for one in updates)
        saved_all, per = saved_all + saved, saved / (b - a)
        n, used = per * (u1.at - u0.at), {k: v for k, v in u1.cores_since(u0).items() if k[1] != "delay-line"}
        threads.update({k: 1e6 * v / per / rounds for k, v in used.items()})
        ms = sorted(1000 * (one.saved_s - one.due_s) for one in updates if a <= one.due_s < b)
        cpu = [1e6 * sum(v for k, v in used.items() if k[0] == kind) / per for kind in ("replica", "replay")]
        pk = u1.packets - u0.packets
        rows.append((pk / n, (pk - x1[0] + x0[0]) / n, (x1[1] - x0[1]) / n, *cpu, ms[len(ms) // 2], ms[len(ms) * 99 // 100]))
    mean = [sum(column) / rounds for column in zip(*rows, strict=True)]
    mine = counts[f"{mode} on"]
    facts = [(k - 8192) / 10 for k in sorted(mine) if k >= 8192 for _ in range(mine[k])]
    print(
        f"{mode}: pk {mean[0]:.1f} ack {mean[1]:.1f} wk {mean[2]:.0f} us", ",".join(f"{r[3]:.0f}" for r in rows) + f"+{mean[4]:.0f}",
        f"p50 {mean[5]:.1f} p99", ",".join(f"{r[6]:.1f}" for r in rows), f"f {facts[len(facts) // 2]}/{facts[len(facts) * 99 // 100]}",
    )
    if verbose and (sys.argv[7] == "v" or mode in sys.argv[7].split(",")):
        for table, letters in enumerate(("LUFVPSQOE", "DUFVPBQOE")):
            shown = [(k & 4095, n / saved_all) for k, n in mine.most_common() if k >> 12 == table and n > 0.07 * saved_all]
            print(" ", "><"[table], " ".join("".join(c for i, c in enumerate(letters) if k >> i & 1) + f"{n:.1f}" for k, n in shown))
        print("  ", " ".join(f"{k[1][-6:]}{v:.0f}" for k, v in threads.most_common() if v > 8))
shutil.rmtree(folder)
