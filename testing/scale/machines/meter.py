"""Logs a machine's counters until it is ended: the CPU of each kind of thread, packets and the disks' requests."""

import argparse
import json
import os
import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from ..usage import kind_of

PERIOD_S = 5
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def threads() -> dict[tuple[str, str], float]:
    """The seconds that each has run, by its id and its kind."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            kind = kind_of(process)
            for task in (process / "task").iterdir():
                name = re.sub(r"[-_ ]?\d+$|/.*", "", (task / "comm").read_text().strip())
                seconds = int((task / "schedstat").read_text().split()[0]) / 1e9
                found[task.name, f"{kind}/{name}" if kind in ("replica", "replay") else kind or "kernel"] = (
                    seconds
                )
    return found


def counters() -> Counter[str]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    found: Counter[str] = Counter()
    for state, count in zip(CPU_STATES, ticks, strict=False):
        found[f"ms {state}"] = int(count) * 1000 // os.sysconf("SC_CLK_TCK")
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line
    )
    for name in ("InSegs", "OutSegs", "RetransSegs"):
        found[name] = int(values[names.index(name)])
    for link in Path("/sys/class/net").iterdir():
        found["dropped"] += sum(int((link / f"statistics/{way}_dropped").read_text()) for way in ("rx", "tx"))
    for disk in Path("/sys/block").glob("*/device"):
        fields = (disk.parent / "stat").read_text().split()
        found["writes"] += int(fields[4])
        found["flushes"] += int(fields[15])
    return found


def run(args: argparse.Namespace) -> None:
    args.out.mkdir(parents=True, exist_ok=True)
    model = re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    before, counted, since = threads(), counters(), time.time()
    while True:
        time.sleep(PERIOD_S - time.time() % PERIOD_S)
        after, now_counted, now = threads(), counters(), time.time()
        ran: Counter[str] = Counter()
        for key, seconds in after.items():
            ran[key[1]] += round(1000 * (seconds - before.get(key, 0)))
        memory = re.findall(r"AnonPages:\s*(\d+)", Path("/proc/meminfo").read_text())[0]
        line = {"from": since, "to": now, "ran_ms": +ran, "counted": now_counted - counted}
        with (args.out / "meter.jsonl").open("a") as log:
            print(json.dumps(line | {"mib": int(memory) // 1024, "cpu": model[:1]}), file=log)
        before, counted, since = after, now_counted, now
