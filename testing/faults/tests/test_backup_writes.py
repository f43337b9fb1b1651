"""The static backup while its disk is busy or hangs."""

import fcntl
import os

from faults.rig.backups import backup_of
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within


def held_up_opening(cluster: Cluster) -> tuple[Channel, int]:
    """Also returns the folder's lock, which a reader of a large backup or a paused standby holds like this."""
    Channel(cluster)
    until(lambda: "\nchannel " in backup_of(cluster).read_text(), "the backup")
    folder = os.open(backup_of(cluster).parent, os.O_RDONLY)
    cluster.cleanup.callback(os.close, folder)
    fcntl.flock(folder, fcntl.LOCK_EX)
    return Channel(cluster), folder


def test_a_gateway_that_is_stopped_first_writes_what_it_owes(cluster: Cluster) -> None:
    (channel, folder), gateway = held_up_opening(cluster), cluster.processes["gateway"]
    cluster.writer.name_peer(channel.id, "bob@example.org")
    gateway.terminate()
    within(3, lambda: gateway.poll() is not None)
    fcntl.flock(folder, fcntl.LOCK_UN)
    assert gateway.wait(PATIENCE) == 0
    text = backup_of(cluster).read_text()
    require("bob@example.org" in text and text.count("\nchannel ") == 2, "the last lines are lost")


def test_a_backup_that_has_stopped_growing_is_reported(cluster: Cluster) -> None:
    _, folder = held_up_opening(cluster)
    require(within(PATIENCE, lambda: "cannot keep the backup" in cluster.log("gateway")), "nothing is said")
    fcntl.flock(folder, fcntl.LOCK_UN)
    require(within(PATIENCE, lambda: "can be written again" in cluster.log("gateway")), "the alarm stays")
