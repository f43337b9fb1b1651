"""All five replicas go back to backups, and their real disks return as the runbook says."""

import copy
import itertools
import shutil
import time
from typing import Literal

import quorumwatch
from quorumwatch import pb

from faults.rig.backups import Ruin
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.disks import back_up, restore_mark, swap_disk
from faults.rig.scenes import peer_closes
from faults.rig.verdict import require
from faults.rig.waiting import never, until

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
    """What each replica ran on meanwhile is kept as `old`."""
    for replica in replicas:
        cluster.kill(replica, power_cut=reboots)
        shutil.rmtree(cluster.data(replica).with_name("old"), ignore_errors=True)
        swap_disk(cluster, replica, "old", "real", with_witness=kind != "stores")
        cluster.start(replica)
        until(lambda: all(view["marks"] for view in cluster.status()["replicas"]), "the real disk's start")


def resume(cluster: Cluster, kind: Kind) -> None:
    return_real_disks(cluster, *ALL, kind=kind)
    cluster.wait_until_ready()


def require_refusal(cluster: Cluster, *channels: Channel) -> None:
    """No word of the operator's ends it."""
    await_salvage(cluster)
    for word, replica in itertools.product(("attest", "replace"), ALL):
        cluster.command(word, str(replica), "--yes")
    require(never(3, lambda: cluster.status()["serving"]), "one of two histories goes on")
    close = cluster.command("close", *(f"{channel.id:016x}" for channel in channels), "--timeout", "2")
    is_closed = any(channel.funding in tx.spends for channel in channels for tx in cluster.chain.submitted())
    require(close.returncode and not is_closed, "a channel was closed from one of two histories")
    require(cluster.running() == list(ALL), "a replica has crashed")
    require_nothing_revoked(*channels)


def require_recovery(cluster: Cluster, *channels: Channel) -> None:
    """From the stores of both histories, `recover` sweeps each peer's newest commitment."""
    ruin = Ruin(cluster, survivors=ALL)
    stores = [cluster.data(replica).with_name(name) for replica in ALL for name in ("data", "old")]
    ruin.recover(*(word for store in stores if store.exists() for word in ("--store", store)))
    balances = [peer_closes(channel) for channel in channels]
    cluster.chain.mine(2)
    ruin.require_swept(balances, blocks=2)
    require_nothing_revoked(*channels)


def require_end(cluster: Cluster, *channels: Channel) -> None:
    """After images from the window have served."""
    return_real_disks(cluster, *ALL)
    require_refusal(cluster, *channels)
    require_recovery(cluster, *channels)


def require_closes_or_end(cluster: Cluster, kind: Kind, *channels: Channel) -> None:
    """The real disks return. They resume, unless what ran meanwhile has served."""
    if kind == "images":
        return require_end(cluster, *channels)
    resume(cluster, kind)
    require(all(map(closes, channels)), "a channel does not close at its newest state")
    require_nothing_revoked(*channels)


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
