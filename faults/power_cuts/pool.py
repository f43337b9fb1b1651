"""Replays a storm on a pool whose hosts lose power, before, during and after moves.

The player is not told of these faults, so its verdicts on time are left out.
"""

import argparse
import json
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from audit.disk import Disk, isolate
from audit.generate import Shape, generate
from faults.rig.cluster import PROGRAM
from faults.rig.pool import REPAIR_AFTER, WAIT, Pool
from faults.rig.verdict import require

HOSTS, CELLS = 8, 3
OF_TIME = {"majority_serves", "punished", "closes_in_time"}


class PoolOnDisks(Pool):
    def __init__(self, cleanup: ExitStack) -> None:
        super().__init__(cleanup)
        self.disks = [Disk(cleanup, self.folder / f"host{host}") for host in range(HOSTS + 1)]

    def cut_power(self, *hosts: int) -> None:
        for host in hosts:
            self.signal(host, signal.SIGKILL)
            self.disks[host].cut()
        self.power_off(*hosts)
        for host in hosts:
            self.disks[host].recover()
        self.start_agents(*hosts)


def acts(pool: PoolOnDisks) -> Iterator[str]:
    """At most one host fails during a move, since two would need the operator."""
    pool.cut_power(0)
    yield "a host loses power"
    pool.cut_power(2, 3, 7)
    yield "a zone loses power"
    pool.cut_power(*range(HOSTS))
    yield "a blackout"
    pool.add_host(HOSTS)
    time.sleep(1.5)
    pool.cut_power(HOSTS)
    yield "a new host loses power while replicas move to it"
    pool.must("pool", "drain", "host1")
    time.sleep(0.5)
    pool.end("placer0")
    pool.cut_power(1)
    pool.start_placer()
    yield "a host loses power while it is drained, and the placer is killed"
    pool.processes["placer0"].send_signal(signal.SIGSTOP)
    pool.cut_power(4)
    time.sleep(2 * REPAIR_AFTER)
    pool.processes["placer0"].send_signal(signal.SIGCONT)
    yield "a host loses power while the placer is paused"
    pool.end("etcd0")
    pool.cut_power(*range(HOSTS + 1))
    pool.start_etcd()
    yield "a blackout after the moves, with etcd down"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="the record's folder")
    parser.add_argument("--channels", type=int, default=40_000)
    parser.add_argument("--rate", type=int, default=3000, help="updates a second")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    isolate()
    shape = Shape(args.channels, args.rate, 1000 * args.seconds, 4000, 5, nodes=30, cells=CELLS, hosts=HOSTS)
    trace = args.out.with_suffix(".jsonl")
    trace.write_text("\n".join(map(json.dumps, generate(args.seed, shape, has_outside_faults=True))))
    with ExitStack() as cleanup:
        pool = PoolOnDisks(cleanup)
        pool.init([pool.host_table(host) for host in range(HOSTS)], CELLS)
        pool.must("pool", "bootstrap", "--wait", WAIT)
        pool.settle()
        options = ["--out", args.out, "--cluster", pool.home, "--settle", "--patience", WAIT, "--hold"]
        player = subprocess.Popen(
            [PROGRAM, "replay", trace, *options], stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        cleanup.callback(player.kill)
        assert player.stdin and player.stderr and any("holding" in line.lower() for line in player.stderr)
        print(file=player.stdin, flush=True)
        began = time.monotonic()
        time.sleep(3)
        for act in acts(pool):
            pool.settle()
            print(f"{time.monotonic() - began:.0f} s: settled after {act}", flush=True)
            time.sleep(3)
        require(time.monotonic() - began < args.seconds, "the traffic ended before the faults did")
        print(player.communicate()[1])
        print("moves:", sum(generation for (generation,) in pool.slots("generation")))
    report = json.loads((args.out / "report.json").read_text())
    broken = [one for one in report["verdicts"] if one["status"] == "broken" and one["id"] not in OF_TIME]
    require(not broken, str(broken))


if __name__ == "__main__":
    main()
