"""Plays the run for separate machines on one, and judges it. Needs root, `ip`, loop devices and mkfs.ext4.

Each replica gets a network namespace and two ext4 file systems, for its store and its durable witness. A power cut
shuts both down without a flush. Nothing is mounted or connected outside this process's own namespaces.
"""

import argparse
import itertools
import json
import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from audit.disk import await_release, isolate, run, shut_down
from audit.record import Line
from audit.timeline import CLIENT

HOSTS = [f"10.97.0.{machine + 1}" for machine in range(CLIENT + 1)]
NOBODY = 0xFF


def ip(machine: int, command: str) -> None:
    run("ip", *([] if machine == CLIENT else ["-n", f"m{machine}"]), *command.split())


def mac(machine: int) -> str:
    return f"02:00:00:00:00:{machine:02x}"


def build_network() -> None:
    isolate()
    run("mount", "-t", "tmpfs", "run", "/run")
    ip(CLIENT, f"link add lan address {mac(CLIENT)} type bridge")
    for machine, host in enumerate(HOSTS):
        if machine != CLIENT:
            ip(CLIENT, f"netns add m{machine}")
            ip(CLIENT, f"link add m{machine} type veth peer name lan address {mac(machine)} netns m{machine}")
            ip(CLIENT, f"link set dev m{machine} master lan up")
        for command in (f"address add {host}/24 dev lan", "link set dev lan up", "link set dev lo up"):
            ip(machine, command)


def cut_links(fault: Line) -> set[tuple[int, int]]:
    sides = [[CLIENT if party == "client" else party for party in side] for side in fault.get("sides", [])]
    pairs = itertools.combinations(sides, 2) if fault.get("one_way") else itertools.permutations(sides, 2)
    return {link for senders, receivers in pairs for link in itertools.product(senders, receivers)}


def rewire(before: set[tuple[int, int]], after: set[tuple[int, int]]) -> None:
    """Packets for a hardware address that nobody has vanish with no error."""
    for sender, receiver in before ^ after:
        address = mac(NOBODY if (sender, receiver) in after else receiver)
        ip(sender, f"neighbour replace {HOSTS[receiver]} lladdr {address} dev lan")


class Machine:
    def __init__(self, binary: Path, folder: Path, replica: int, disk_mib: int) -> None:
        bundle = folder / "plan" / "cluster" / f"replica{replica}"
        store_image, bundle_image = (folder / f"{name}{replica}.ext4" for name in ("store", "bundle"))
        run("mkfs.ext4", "-q", "-m", 0, store_image, f"{disk_mib}M")
        run("mkfs.ext4", "-q", "-d", bundle, bundle_image, "64M")
        self._mounts = {store_image: folder / "disk", bundle_image: bundle}
        boot = 'mount -t tmpfs shm /dev/shm && mount "$1" "$2" && mount "$3" "$4" && shift 4 && exec "$@"'
        host = [
            sys.executable,
            "-m",
            "audit.host",
            binary,
            folder / "plan",
            replica,
            folder / f"notes{replica}",
        ]
        shell = ["sh", "-c", boot, "boot", *itertools.chain(*self._mounts.items())]
        self._command = [str(word) for word in ["ip", "netns", "exec", f"m{replica}", *shell, *host]]
        self._process: subprocess.Popen[bytes] | None = None

    def power_on(self) -> None:
        for image in self._mounts:
            await_release(image)
        self._process = subprocess.Popen(self._command, process_group=0)

    def power_cut(self) -> None:
        if not self._process:
            return
        disks = [os.open(f"/proc/{self._process.pid}/root{at}", os.O_RDONLY) for at in self._mounts.values()]
        os.killpg(self._process.pid, signal.SIGKILL)
        for disk in disks:
            shut_down(disk)
        self._process.wait()
        self._process = None


def stop(player: subprocess.Popen[bytes]) -> None:
    if player.poll() is None:
        os.killpg(player.pid, signal.SIGKILL)


def play(binary: Path, folder: Path, faults: list[Line], disk_mib: int) -> None:
    machines = [Machine(binary, folder, replica, disk_mib) for replica in range(CLIENT)]
    with ExitStack() as stack:
        for machine in machines:
            machine.power_on()
            stack.callback(machine.power_cut)
        paths = [binary, *(folder / name for name in ("plan", "trace.jsonl", "run"))]
        command = [sys.executable, "-m", "audit.player", "play", *map(str, paths)]
        log = stack.enter_context((folder / "player.log").open("wb"))
        player = subprocess.Popen(command, stdout=log, stderr=log, process_group=0)
        stack.callback(stop, player)
        while "holding" not in (folder / "player.log").read_text().lower():
            if player.poll() is not None:
                raise SystemExit(f"the player failed: see {log.name}")
            time.sleep(0.2)
        (folder / "start").touch()
        zero, cut = time.monotonic(), set[tuple[int, int]]()
        for fault in faults:
            time.sleep(max(zero + fault["s"] - time.monotonic(), 0))
            if "replica" in fault:
                getattr(machines[fault["replica"]], fault["op"])()
            else:
                rewire(cut, cut := cut_links(fault))
        player.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `audit.player plan`.")
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder for the plan, the disks and the record")
    parser.add_argument("--disk-mib", type=int, default=3072, help="of each store; an act fills all five")
    args, options = parser.parse_known_args()
    binary, folder = args.binary.resolve(), args.folder.resolve()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    (folder / "disk").mkdir(parents=True)
    build_network()
    player = [sys.executable, "-m", "audit.player"]
    options += ["--hosts", *HOSTS, "--disk", f"{folder}/disk", "--start-file", f"{folder}/start"]
    faults = run(*player, "plan", binary, folder / "plan", *options).splitlines()
    (folder / "trace.jsonl").write_text(run(*player, "trace", folder / "plan"))
    play(binary, folder, list(map(json.loads, faults)), args.disk_mib)
    check = [sys.executable, "-m", "audit.check", f"{folder}/run", "--trace", f"{folder}/trace.jsonl"]
    raise SystemExit(subprocess.run(check, check=False).returncode)


if __name__ == "__main__":
    main()
