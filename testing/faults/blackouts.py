"""Blackouts and rollbacks of a loaded cluster, whose disks are images that lose what was not flushed. It needs root.

PYTHONPATH=testing python -m faults.blackouts --blackouts 100 --restores 100
"""

import argparse
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

import quorumwatch
from quorumwatch import pb

from faults.rig.bucket import Bucket, Server
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.mounts import Disk, sh
from faults.rig.restores import as_it_is_now, require_nothing_revoked
from faults.rig.verdict import require
from faults.rig.waiting import resent, until

BUSY_CHANNELS = 4


class Load:
    """Each channel saves one update after another, and sends a step again until it is saved, as a node must.

    A step follows the last, so one that the cluster has lost gets the next refused.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.channels = [Channel(cluster) for _ in range(BUSY_CHANNELS)]
        # When the newest step that is saved was first sent.
        self.newest = 0.0
        self.stop = threading.Event()
        pool = cluster.cleanup.enter_context(ThreadPoolExecutor(BUSY_CHANNELS))
        self._runs: list[Future[None]] = [pool.submit(self._run, channel) for channel in self.channels]

    def _run(self, channel: Channel) -> None:
        def send(call: Callable[[], object]) -> None:
            resent(lambda: self.stop.is_set() or call())

        while not self.stop.is_set():
            sent = time.monotonic()
            send(partial(channel.save, channel.joint_step(4_000_000 + len(channel.ours))))
            self.newest = max(self.newest, sent)
            send(channel.peer_revokes)

    def updates(self) -> list[int]:
        for run in filter(Future.done, self._runs):
            require(False, f"a channel cannot go on: {run.exception()!r}")
        return [len(channel.ours) for channel in self.channels]

    def require_progress(self) -> None:
        before = self.updates()
        until(
            lambda: all(now > then + 2 for now, then in zip(self.updates(), before, strict=True)), "updates"
        )


class Drill:
    def __init__(self, cleanup: ExitStack, seed: int, in_bucket: bool) -> None:
        self.dice, self.disks = random.Random(seed), list[tuple[Disk, Disk]]()

        def install(cluster: Cluster) -> None:
            for replica in ALL:
                witness = Disk(cleanup, cluster.durable_witness(replica), mib=8)
                self.disks.append((Disk(cleanup, cluster.data(replica)), witness))
            if in_bucket:
                Bucket(cleanup, Server(cleanup)).give_to(cluster)

        self.cluster = Cluster(cleanup, edit=install)
        self.load = Load(self.cluster)

    def shuffled(self, count: int = len(ALL)) -> list[int]:
        return self.dice.sample(ALL, count)

    def cut_power(self, *replicas: int) -> None:
        for replica in replicas:
            self.cluster.processes[f"replica{replica}"].kill()
        self.cluster.kill(*replicas, power_cut=True)
        disks = [disk for replica in replicas for disk in self.disks[replica]]
        for disk in disks:
            disk.cut_power()
        for disk in disks:
            disk.unmount()

    def boot(self, *replicas: int) -> None:
        for replica in replicas:
            for disk in self.disks[replica]:
                disk.mount()
            self.cluster.start(replica)
            time.sleep(self.dice.uniform(0, 0.1))

    def black_out(self) -> str:
        """At any moment of a mark's period. Half of the cuts take the gateway too, and so its proofs."""
        time.sleep(self.dice.uniform(0, 1))
        self.cut_power(*ALL)
        if self.dice.random() < 0.5:
            return "spares the gateway"
        cluster = self.cluster
        cluster.end("gateway")
        cluster.spawn(
            "gateway", "gateway", "--dir", cluster.bundle(NODE), "--listen", cluster.gateway_address
        )
        return "takes the gateway"

    def take_image(self, replica: int) -> None:
        """Of both disks at one instant, as of a virtual machine."""
        process = self.cluster.processes[f"replica{replica}"]
        process.send_signal(signal.SIGSTOP)
        with ExitStack() as frozen:
            frozen.callback(process.send_signal, signal.SIGCONT)
            for disk in self.disks[replica]:
                sh("fsfreeze", "--freeze", disk.at)
                frozen.callback(sh, "fsfreeze", "--unfreeze", disk.at)
            for disk in self.disks[replica]:
                sh("cp", "--sparse=always", disk.image, other(disk))

    def swap_disks(self, replica: int) -> None:
        for disk in self.disks[replica]:
            disk.image = other(disk)

    def require_service(self) -> None:
        """With no word from an operator."""
        self.cluster.wait_until_ready()
        self.load.require_progress()
        spent = {outpoint for tx in self.cluster.chain.submitted() for outpoint in tx.spends}
        require(
            not any(channel.funding in spent for channel in self.load.channels), "a busy channel was closed"
        )

    def require_no_step(self, channel: Channel) -> None:
        """A gateway that is dead, or has yet to reach the images, saves nothing either. So it must refuse."""
        cluster, step = self.cluster, channel.joint_step(3_000_000).step

        def is_reached(address: str) -> bool:
            with build_opener(ProxyHandler({})).open(f"http://{address}/metrics", timeout=10) as page:
                return b"\nquorumwatch_node_connected 1" in page.read()

        until(lambda: all(map(is_reached, cluster.metrics)), "the gateway to reach all five")
        with quorumwatch.connect(cluster.gateway_address, cluster.bundle(NODE)) as connection:
            writer = quorumwatch.Writer(connection)

            def is_refused() -> bool:
                try:
                    writer.update(channel.id, step, follows=channel.seq)
                except quorumwatch.Refused as refusal:
                    return refusal.cause in (pb.CAUSE_NO_MAJORITY, pb.CAUSE_CLUSTER_BEHIND)
                require(False, "images saved a step")
                return False

            until(is_refused, "the gateway to refuse a step")

    def blackout(self) -> str:
        how = self.black_out()
        self.boot(*self.shuffled())
        self.require_service()
        return f"it {how}"

    def restore(self) -> str:
        cluster, restored = self.cluster, self.shuffled(self.dice.randint(3, 5))
        bait = Channel(cluster)
        for replica in restored:
            self.take_image(replica)
        as_imaged = as_it_is_now(bait)
        resent(partial(bait.save, bait.joint_step(5_000_000)))
        cluster.await_marks()
        how = self.black_out()
        cut_at = time.monotonic()
        for replica in restored:
            self.swap_disks(replica)
        self.boot(*self.shuffled())

        def is_judged() -> bool:
            status = cluster.status()
            require(not status["serving"], "images serve")
            marks = [view["marks"] for view in status["replicas"]]
            return all(marks) and bool(status["exposed"] or status["awaiting_attest"])

        until(is_judged, "the verdict on the images")
        self.require_no_step(as_imaged)
        require(
            cluster.command("close", f"{bait.id:016x}", "--timeout", "1").returncode,
            "images closed a channel",
        )
        require(self.load.newest < cut_at and is_judged(), "images saved an update")

        order = self.dice.sample(restored, len(restored))
        for replica in order:
            self.cut_power(replica)
            self.swap_disks(replica)
            self.boot(replica)
        self.require_service()
        require(resent(partial(cluster.writer.read, bait.id)).seq == bait.seq, "an update is lost")
        require_nothing_revoked(bait)
        return f"it {how}, and the real disks return as {order}"


def other(disk: Disk) -> Path:
    return disk.image.with_name("snapshot" if disk.image.name == "image" else "image")


def run(blackouts: int, restores: int, seed: int) -> None:
    """Marks go to SeaweedFS if it is on the PATH, and else to a folder."""
    with ExitStack() as cleanup:
        drill = Drill(cleanup, seed, in_bucket=bool(shutil.which("weed")))
        cleanup.callback(drill.load.stop.set)
        rounds = [drill.blackout] * blackouts + [drill.restore] * restores
        drill.dice.shuffle(rounds)
        for number, play in enumerate(rounds, 1):
            began, story = time.monotonic(), play()
            took, saved = time.monotonic() - began, sum(drill.load.updates())
            print(
                f"{number}: {play.__name__} passed in {took:.1f} s; {story}; {saved} updates so far",
                flush=True,
            )
    print(f"{blackouts} blackouts resumed unaided, and {restores} restores were refused, with seed {seed}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for option in ("--blackouts", "--restores", "--seed"):
        parser.add_argument(option, type=int, default=1)
    run(**vars(parser.parse_args()))
