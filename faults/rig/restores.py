"""All five replicas go back to backups, and their real disks return as the runbook says."""

import copy
import time
from typing import Literal

import quorumwatch
from quorumwatch import pb

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.disks import back_up, restore_mark, swap_disk
from faults.rig.verdict import require
from faults.rig.waiting import until

# A restored store is exposed by its witness. An image brings that back too, and is exposed by a later mark.
# If none has landed, the image is inside the window, and only a proof shows it to be old.
Kind = Literal["stores", "images", "marked images"]


def back_up_all(cluster: Cluster, name: str = "backup") -> None:
    time.sleep(0.5)
    cluster.kill(*ALL)
    for replica in ALL:
        back_up(cluster, replica, name)
    cluster.start(*ALL)
    cluster.wait_until_ready()
    until(lambda: list(cluster.writer.channels()) is not None, "the gateway's links")


def as_it_is_now(channel: Channel) -> Channel:
    """For a node and a peer that go on from the backups."""
    twin = copy.copy(channel)
    twin.ours, twin.theirs, twin.released = list(channel.ours), list(channel.theirs), dict(channel.released)
    return twin


def restore_all(cluster: Cluster, kind: Kind = "images", name: str = "backup", blocks: int = 0) -> None:
    """A blackout of that many blocks, which spares the gateway."""
    time.sleep(0.5)
    if kind == "marked images":
        cluster.await_marks()
    cluster.kill(*ALL, power_cut=True)
    for replica in ALL:
        swap_disk(cluster, replica, keep_as="real", put_back=name, with_witness=kind != "stores")
        if kind == "images":
            restore_mark(cluster, replica, name)
    if blocks:
        cluster.chain.mine(blocks)
    cluster.start(*ALL)


def restore_unnoticed(cluster: Cluster, name: str = "backup", blocks: int = 0) -> None:
    """The gateway restarts too, and so has no proof to show."""
    time.sleep(0.5)
    cluster.end("gateway")
    restore_all(cluster, name=name, blocks=blocks)
    cluster.start_gateway()


def await_salvage(cluster: Cluster) -> None:
    def says_so() -> bool:
        said = cluster.command("status").stdout
        return said.startswith("BEHIND") or "Three stores are" in said

    until(says_so, "the cluster to stop")


def peer_proves_the_loss(channel: Channel) -> None:
    number = max(channel.released)
    secret = pb.Revocation(number=number, secret=channel.released[number])
    until(lambda: channel.cluster.writer.check_secret(channel.id, secret), "a verdict")
    await_salvage(channel.cluster)


def return_real_disks(cluster: Cluster, *replicas: int, kind: Kind = "images", reboots: bool = True) -> None:
    def has_caught_up() -> bool:
        lags = [view["lag_ms"] for view in cluster.status()["replicas"]]
        return all(lag is not None and lag < 1000 for lag in lags)

    for replica in replicas:
        until(has_caught_up, "every replica to catch up")
        cluster.kill(replica, power_cut=reboots)
        swap_disk(cluster, replica, f"old-{time.monotonic_ns()}", "real", with_witness=kind != "stores")
        cluster.start(replica)


def resume(cluster: Cluster, kind: Kind = "images") -> None:
    return_real_disks(cluster, *ALL, kind=kind)
    cluster.wait_until_ready()


def closes(channel: Channel) -> bool:
    """Whether the operator's order puts our newest commitment into the mempool."""
    cluster = channel.cluster
    if cluster.command("close", f"{channel.id:016x}", "--timeout", "10").returncode:
        return False
    return until(lambda: cluster.chain.waiting(channel.funding), "the close").id == channel.ours[-1].tx.id


def is_saved(channel: Channel, to_us: int, is_ours: bool) -> bool:
    try:
        (channel.move_ours if is_ours else channel.move_theirs)(to_us)
    except (quorumwatch.Refused, quorumwatch.Unknown):
        return False
    return True


def require_nothing_revoked(*channels: Channel) -> None:
    require(not any(channel.revoked_and_sent() for channel in channels), "a revoked commitment was sent")
