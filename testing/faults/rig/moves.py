"""Replicas on other hosts than their first, and a node that keeps updating while they move."""

import json
import re
import shutil
import signal
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import quorumwatch

from faults.rig.chain import Parsed
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, resent, until

SUPERSEDED, REFUSED = 3, 4


@dataclass
class Host:
    """One generation of a replica, with its own bundle, store and witnesses."""

    cluster: Cluster
    replica: int
    name: str
    address: str
    metrics: str
    witness: Path

    @property
    def bundle(self) -> Path:
        return self.cluster.bundle(self.name)

    def edit(self, old: str, new: str) -> None:
        path = self.bundle / "cluster.toml"
        assert old in path.read_text()
        path.write_text(path.read_text().replace(old, new))

    def start(self) -> "Host":
        self.cluster.spawn(self.name, "replica", "--dir", self.bundle)
        return self

    def keep_running(self) -> "Host":
        """On a starved machine the votes may not come in time, and the refusal says to try again."""
        if self.name not in self.cluster.processes:
            return self.start()
        if not self.is_running():
            assert self.exit_status() in (REFUSED, -signal.SIGKILL)
            self.start()
        return self

    def take_over_from(self, old: "Host") -> None:
        until(lambda: self.keep_running() and not old.is_running(), "the move")
        assert old.exit_status() == SUPERSEDED
        self.wait_for_five()

    def kill(self, power_cut: bool = False) -> None:
        self.cluster.end(self.name)
        if power_cut:
            shutil.rmtree(self.witness, ignore_errors=True)

    def pause(self) -> None:
        self.cluster.processes[self.name].send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.cluster.processes[self.name].send_signal(signal.SIGCONT)

    def drain(self) -> None:
        (self.bundle / "data" / "drain").touch()

    def is_running(self) -> bool:
        return self.cluster.processes[self.name].poll() is None

    def exit_status(self) -> int:
        return self.cluster.processes[self.name].wait(PATIENCE)

    def slot(self) -> Parsed:
        return json.load(build_opener(ProxyHandler({})).open(f"http://{self.metrics}/slot", timeout=10))

    def wait_for_five(self) -> None:
        """As an agent does, with no certificate."""
        until(lambda: self.slot()["ready"] == list(ALL), f"five ready replicas, as {self.name} sees them")

    def _copy(self, address: str | None) -> "Host":
        cluster, address = self.cluster, address or self.cluster.free_address()
        name = f"replica{self.replica}-at-{address.split(':')[1]}"
        new = Host(cluster, self.replica, name, address, cluster.free_address(), cluster.witnesses / name)
        # The first bundle stands for the backup, which knows of no move.
        first = first_hosts(cluster)[self.replica]
        shutil.copytree(first.bundle, new.bundle, ignore=shutil.ignore_patterns("data", "durable-witness"))
        new.edit(f'"{first.witness}"', f'"{new.witness}"')
        new.edit(f'"{first.metrics}"', f'"{new.metrics}"')
        return new

    def successor(self, generation: int, address: str | None = None) -> "Host":
        """As an agent makes one, whatever has become of this host."""
        new = self._copy(address)
        new.edit(f'"{self.cluster.addresses[self.replica]}"', f'"{new.address}"\ngeneration = {generation}')
        return new

    def move_by_hand(self) -> "Host":
        new = self._copy(None)
        self.cluster.must("move", str(self.replica), "--to", new.address, "--bundle", new.bundle)
        return new

    def give_way_by_hand(self, address: str | None = None) -> "Host":
        """For a replica that runs. `move` says so if it could not reach that one, and is then run again."""
        new = self._copy(address)
        move = ("move", str(self.replica), "--to", new.address, "--bundle", new.bundle)
        until(lambda: "serves until" in self.cluster.must(*move), "the old replica to give way")
        return new

    def admit(self) -> None:
        self.cluster.must("admit", str(self.replica), "--at", self.address, "--yes")


def first_hosts(cluster: Cluster) -> list[Host]:
    return [
        Host(cluster, n, f"replica{n}", cluster.addresses[n], cluster.metrics[n], cluster.witnesses / str(n))
        for n in ALL
    ]


def list_candidates(bundle: Path, candidates: list[str]) -> None:
    """One for each replica."""
    path, each = bundle / "cluster.toml", iter(candidates)
    path.write_text(re.sub("(?m)^zone", lambda _: f'candidates = ["{next(each)}"]\nzone', path.read_text()))


class Load:
    """Updates some channels without rest, each from a thread, beside others that only have to be copied."""

    def __init__(self, cluster: Cluster, busy: int = 4, idle: int = 40) -> None:
        self.channels = [Channel(cluster) for _ in range(busy + idle)]
        self.busy = self.channels[:busy]
        self.errors: list[quorumwatch.Error] = []
        self.longest_wait = 0.0
        self._stop = threading.Event()
        self._threads = [threading.Thread(target=self._update, args=(one,), daemon=True) for one in self.busy]
        cluster.cleanup.callback(self._stop.set)
        for thread in self._threads:
            thread.start()

    def _update(self, channel: Channel) -> None:
        while not self._stop.wait(0.005):
            draft, began = channel.joint_step(4_000_000), time.monotonic()
            while not self._stop.is_set():
                try:
                    channel.save(draft)
                    break
                except quorumwatch.Error as error:
                    self.errors.append(error)
                    time.sleep(0.05)
            self.longest_wait = max(self.longest_wait, time.monotonic() - began)

    def finish(self, may_fail: bool = False) -> None:
        """Requires that updates go on, and that the cluster holds every one that it has called saved."""
        for channel, count in [(channel, len(channel.ours)) for channel in self.busy]:
            until(lambda: len(channel.ours) > count + 1, "more updates")  # noqa: B023
        self._stop.set()
        for thread in self._threads:
            thread.join()
        saved = sum(len(channel.ours) for channel in self.busy)
        print(f"{saved} updates, of which the slowest took {self.longest_wait * 1000:.0f} ms")
        require(may_fail or not self.errors, f"updates failed: {self.errors[:3]}")
        for channel in self.channels:
            seq = channel.seq
            require(resent(channel.read).seq == seq, f"channel {channel.id} was saved up to {seq}")
