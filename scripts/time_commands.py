#!/usr/bin/env python3
"""Times what an operator waits for, in seconds, on a local cluster with this many channels.

The last part closes channels at a fee rate that needs an anchor for each, and times `claims` and `ledger` on them."""

import argparse
import csv
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from update_cost import descendants

# In sat per 1,000 weight units. The commitments pay 625.
GOING_RATE, MEMPOOL_FLOOR = 1250, 250
# A commitment with its anchor's child, and room to spare.
CLOSES_IN_A_BLOCK = 1600
BLOCKS_APART_S = 2
# The simulated chain starts just below it.
FIRST_BLOCK = 201


class Cluster:
    def __init__(self, program: str, folder: Path, channels: int, running: ExitStack) -> None:
        self.program, self.folder, self.running = program, folder, running
        self.up = self.start(program, "up", f"--dir={folder}/up", f"--channels={channels}", "--mine-every=0")
        said = ""
        while "Ctrl-C" not in said:
            time.sleep(0.1)
            said = (folder / "log").read_text()
            if self.up.poll() is not None:
                raise SystemExit(said)
        self.chain, self.operator, self.node = (
            re.findall(rf"{before} +(\S+)", said)[0]
            for before in ("  chain", "status --dir", "gateway --dir")
        )

    def start(self, *command: str) -> subprocess.Popen[bytes]:
        with (self.folder / "log").open("a") as log:
            process = self.running.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.running.callback(process.terminate)
        return process

    def run(self, *arguments: str, label: str = "") -> list[str]:
        """Returns the lines of its output, and prints its time if it has a label."""
        environment, began = os.environ | {"QUORUMWATCH_DIR": self.operator}, time.monotonic()
        done = subprocess.run([self.program, *arguments], env=environment, capture_output=True, check=False)
        seconds = time.monotonic() - began
        if done.returncode:
            raise SystemExit(f"{arguments[0]} failed after {seconds:.1f} s: {done.stderr.decode()[-500:]}")
        if label:
            print(f"{label}: {seconds:.2f}", flush=True)
        return done.stdout.decode().splitlines()

    def tell_chain(self, method: str, *params: int) -> None:
        body = json.dumps({"method": method, "params": params}).encode()
        request = urllib.request.Request(self.chain, body, {"Authorization": "Basic bWU6"})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()

    def replicas(self) -> dict[int, list[str]]:
        lines = {pid: Path(f"/proc/{pid}/cmdline").read_text() for pid in descendants(self.up.pid)}
        return {pid: line.split("\0")[:-1] for pid, line in lines.items() if "\0replica\0" in line}


def open_channels(cluster: Cluster, channels: int) -> None:
    trace, out = f"{cluster.folder}/trace", cluster.folder / "run"
    size = [f"--channels={channels}", "--rate=3000", "--seconds=3", f"--seed={random.randrange(10**6)}"]
    cluster.run("trace", "generate", *size, f"--out={trace}")
    cluster.run("replay", trace, f"--out={out}", f"--cluster={cluster.node}")
    print(f"opening: {json.loads((out / 'player.json').read_text())['open_s']:.2f}")
    cluster.run("status", "--wait=120")
    statuses = (Path(f"/proc/{pid}/status").read_text() for pid in cluster.replicas())
    print("a replica's peak MiB:", max(int(re.findall(r"VmHWM:\s+(\d+)", one)[0]) for one in statuses) >> 10)


def restart_replica(cluster: Cluster) -> None:
    pid, command = cluster.replicas().popitem()
    os.kill(pid, signal.SIGKILL)
    while Path(f"/proc/{pid}").exists():
        time.sleep(0.05)
    cluster.start(*command)
    cluster.run("status", "--wait=120", label="a killed replica is ready")


def close_many(cluster: Cluster, ids: list[str]) -> None:
    (cluster.folder / "ids").write_text("\n".join(ids))
    blocks = len(ids) // CLOSES_IN_A_BLOCK + 3
    cluster.tell_chain("sim_feerate", GOING_RATE, MEMPOOL_FLOOR)
    order = ["close", f"--file={cluster.folder}/ids", f"--within={blocks}", "--yes"]
    cluster.run(*order, label=f"close {len(ids)}")
    for block in range(blocks + 3):
        time.sleep(BLOCKS_APART_S)
        if block == 2:
            print("  rows:", len(cluster.run("claims", label="claims amid the closes")) - 1)
        cluster.tell_chain("sim_mine", 1)
    time.sleep(2 * BLOCKS_APART_S)
    print("  rows:", len(cluster.run("claims", label="claims after them")) - 1)
    rows = csv.DictReader(cluster.run("ledger", f"--from={FIRST_BLOCK}", label="ledger"))
    print("  rows:", dict(Counter(row["kind"] for row in rows)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/quorumwatch")
    parser.add_argument("--dir", default="target", help="a folder on the disk that is to be measured")
    parser.add_argument("--channels", type=int, default=40_000)
    parser.add_argument("--closes", type=int, default=40_000, help="at most")
    parser.add_argument("--no-backup", action="store_true", help="it is the slowest by far")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.dir) as folder, ExitStack() as running:
        cluster = Cluster(args.program, Path(folder).resolve(), args.channels, running)
        open_channels(cluster, args.channels)
        cluster.run("status", label="status")
        cluster.run("channel", "list", label="channel list")
        ids = cluster.run("channel", "list", "--ids")
        shown = json.loads(cluster.run("channel", "show", ids[-1], "--json", label="channel show")[0])
        cluster.run("channel", "show", shown["funding"], label="the same by outpoint")
        if not args.no_backup:
            cluster.run("backup", "save", f"{folder}/backup", label="backup save")
        restart_replica(cluster)
        cluster.run("close", *ids[:2], "--yes", label="close two")
        cluster.run("claims", label="claims of those")
        close_many(cluster, ids[2 : args.closes])


if __name__ == "__main__":
    main()
