#!/usr/bin/env python3
"""A trial: update_cost.py, with the writer's threads and the first moments of each turn taken apart."""
import re, bisect, collections, json, os, statistics, subprocess, sys, time
from pathlib import Path
import update_cost as u

lines, plain_turn, plain_turns, plain_init = [], u.Build.take_turn, u.Build.turns, u.Build.__init__
stages = []
CORES = sorted(os.sched_getaffinity(0))

def threads(pids):
    used = collections.Counter()
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                name = (task / "comm").read_text().strip()
                name = {"quorum-reader": "r", "quorum-sender": "s", "answers": "a", "tokio-rt-worker": "a"}.get(name, "d")
                run, queued, _ = map(int, (task / "schedstat").read_text().split())
                used.update({name: run, name + "q": queued})
            except OSError:
                pass
    return used

def init(self, command, plan, place):
    if "TMPDIR=" in command:
        plan = u.dataclasses.replace(plan, folder=Path(u.tempfile.mkdtemp(dir=os.environ.get("SHM", "/dev/shm"))))
    plain_init(self, command, plan, place)
    self.command, self.threads, self.perfs = command, collections.Counter(), []
    if "PINNED=1" in command:
        replicas = [p for p in u.descendants(self.player.pid) if "replica" in Path(f"/proc/{p}/cmdline").read_text().split("\0")]
        for r, pid in enumerate(replicas):
            own, n = [CORES[(5 * r + i) % len(CORES)] for i in range(5)], 0
            for task in Path(f"/proc/{pid}/task").iterdir():
                is_worker = "work" in (name := (task / "comm").read_text()) and "tokio" not in name
                os.sched_setaffinity(int(task.name), [own[1 + n % 4]] if is_worker else own)
                n += is_worker
        for task in Path(f"/proc/{self.player.pid}/task").iterdir():
            os.sched_setaffinity(int(task.name), CORES[25:] or CORES)

def take_turn(self, until):
    before = threads([self.player.pid])
    # Work that anything may displace, so that no core sleeps.
    spin = ["chrt", "-i", "0", "timeout", f"{until - time.time():.2f}", "sh", "-c", "while :; do :; done"]
    spinners = [subprocess.Popen(["taskset", "-c", str(core), *spin]) for core in CORES if "AWAKE=1" in self.command]
    plain_turn(self, until)
    [spinner.wait() for spinner in spinners]
    self.threads.update(threads([self.player.pid]))
    self.threads.subtract(before)

def turns(self):
    result, plan = plain_turns(self), self.plan
    starts = [plan.offset(turn, self.place) * 1000 - 1 for turn in range(len(plan.rates))]
    edges, slices = [0, 10, 20, 50, 100, 200, 400], {}
    for row in map(json.loads, (self.out / "client.jsonl").open()):
        turn = bisect.bisect(starts, row["t"]) - 1
        if row["op"] == "update" and (into := row["t"] - starts[turn]) < plan.seconds * 1000:
            slices.setdefault(bisect.bisect(edges, into), []).append(row["done"] - row["t"])
    stages.append(f"#{self.place} " + " ".join(re.findall(r"mean ([0-9.]+)", self.said)))
    n = sum(plan.rates) * plan.seconds * 1000
    lines.append(f"#{self.place} " + " ".join(f"{statistics.median(slices[k]):.1f}" for k in sorted(slices))
        + " | " + " ".join(f"{k}{self.threads[k] / n:.0f}q{self.threads[k + 'q'] / n:.0f}" for k in "rsad"))
    return result

def with_perf(plan, builds):
    """How many cores are busy, and how many are used at all, in each 20 ms after a step."""
    perf = subprocess.Popen(f"perf record -q -a -k CLOCK_REALTIME -e cpu-clock -F 1000 -o {plan.folder}/perf -- sleep {plan.offset(len(plan.rates))}".split())
    time.sleep(0.3)
    began = time.time()
    plain_play(plan, builds)
    perf.wait()
    rows = subprocess.run(f"perf script -i {plan.folder}/perf -F tid,cpu,time,ip,sym".split(), capture_output=True, text=True).stdout
    rows = [(int(r[0]), r[1], float(r[2][:-1]) - began, r[-1]) for r in map(str.split, rows.splitlines()) if len(r) > 3 and r[0] != "0"]
    for place in range(len(builds)):
        for turn in range(min(3, len(plan.rates))):
            at = plan.offset(turn, place)
            near = [r for r in rows if at <= r[2] < at + 0.72]
            text = f"cores #{place}:"
            for ms in (0, 10, 20, 40, 60, 100, 150, 200, 300, 700):
                cpus = collections.Counter(r[1] for r in near if 0 <= (r[2] - at) * 1000 - ms < 10)
                text += f" {sum(cpus.values()) / 10:.0f}/{sum(c > 1 for c in cpus.values())}"
            lines.append(text)
    for lo, hi in ((0, 0.06), (0.5, 0.9)):
        syms = collections.Counter(r[3][-22:] for r in rows for t in range(len(plan.rates)) if lo <= r[2] - plan.offset(t) < hi and "secp" not in r[3])
        lines.append(" ".join(f"{s}:{c / (hi - lo) / 1000 / len(plan.rates):.2f}" for s, c in syms.most_common(9)))

plain_play = u.play
if os.environ.get("PERF"):
    u.play = with_perf
u.Build.take_turn, u.Build.turns, u.Build.__init__ = take_turn, turns, init
try:
    u.main()
finally:
    print(*lines, " ".join(stages), sep="\n")
