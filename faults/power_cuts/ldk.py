"""Runs `ldk_fleet` while its replicas lose power, up to all five at once, and its routers are killed.

No payment may come back from a router that has not been killed. If the cuts take a majority, a payer may find its own
channel full.
"""

import argparse
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from audit.disk import Disk, isolate, run
from faults.rig.cluster import ALL
from faults.rig.verdict import require

# Long enough for a rejoin, so that most cuts strike a cluster that is saving.
GAP_S = 4.0


class Fleet:
    def __init__(self, cleanup: ExitStack, program: Path, routers: int) -> None:
        self.cleanup, self.program = cleanup, program
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.plan, here = folder / "plan", "127.0.0.1"
        machines = ["--replicas", ",".join([here] * len(ALL)), "--peers", here]
        run(program, "plan", "--dir", self.plan, "--routers", routers, *machines)
        self.disks = [Disk(cleanup, shutil.copytree(self.plan, folder / f"machine{n}")) for n in ALL]
        self.replicas = [self.start("replicas", self.disks[n].folder, n) for n in ALL]
        self.routers = self.start("routers", self.plan, 0)

    def start(self, role: str, folder: Path, machine: int, *options: object) -> subprocess.Popen[str]:
        command = [self.program, role, "--dir", folder, "--machine", machine, *options]
        process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def cut_power(self, machines: list[int], seconds: float) -> None:
        for machine in machines:
            require(self.replicas[machine].poll() is None, f"replica {machine} has stopped by itself")
            self.replicas[machine].kill()
            self.disks[machine].cut()
        time.sleep(seconds)
        for machine in machines:
            self.disks[machine].recover()
            for witness in Path("/dev/shm").glob(f"quorumwatch-fleet-*/0-{machine}"):
                shutil.rmtree(witness)
            self.replicas[machine] = self.start("replicas", self.disks[machine].folder, machine)

    def kill_a_router(self, dice: random.Random) -> None:
        require(self.routers.poll() is None, "a router has stopped by itself")
        pid = self.routers.pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        routers = [child for child in children if "\0router\0" in Path(f"/proc/{child}/cmdline").read_text()]
        os.kill(int(dice.choice(routers)), signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the example ldk_fleet")
    parser.add_argument("--routers", type=int, default=4)
    parser.add_argument("--rate", type=int, default=100, help="payments a second")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--cuts", type=int, nargs="+", default=[1, 2, 3, 5], help="machines in one power cut")
    parser.add_argument("--kills", type=float, default=0.5, help="the chance of a router's kill at each cut")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    isolate()
    dice, faults = random.Random(args.seed), Counter[str]()
    with ExitStack() as cleanup:
        fleet = Fleet(cleanup, args.program.resolve(), args.routers)
        outages = ["--outages"] if 2 * max(args.cuts) > len(ALL) else []
        peers = fleet.start("peers", fleet.plan, 0, "--rate", args.rate, "--seconds", args.seconds, *outages)
        assert peers.stdout and "payments begin" in peers.stdout.readline()
        end = time.monotonic() + args.seconds
        while time.monotonic() + GAP_S < end and peers.poll() is None:
            time.sleep(GAP_S)
            if dice.random() < args.kills:
                fleet.kill_a_router(dice)
                faults["routers killed"] += 1
            machines = dice.sample(ALL, dice.choice(args.cuts))
            fleet.cut_power(machines, dice.random())
            faults[f"power cuts of {len(machines)}"] += 1
        print(dict(faults))
        require(peers.wait() == 0, "the peers have found a miss")
        require(fleet.routers.poll() is None, "a router has stopped by itself")
        print(run(fleet.program, "report", fleet.plan / "samples"))


if __name__ == "__main__":
    main()
