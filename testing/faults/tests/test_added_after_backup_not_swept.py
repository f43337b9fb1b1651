"""A cluster on restored stores still sweeps our balance from a peer's close, also of a channel that it
never knew.

All five stores are backed up. Paris is added afterwards, and it and the first node each open a channel. The
stores are restored, Paris stays connected to all five replicas, and both peers force-close. Both balances
must be swept.
"""

import time

import pytest

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.restores import Kind, await_salvage, back_up_all, restore_all
from faults.rig.scenes import peer_closes
from faults.rig.verdict import require
from faults.rig.waiting import until, within
from faults.tests.test_nodes import reached


def scene(cluster: Cluster, kind: Kind, is_added_after_backup: bool) -> None:
    Channel(cluster)
    if is_added_after_backup:
        back_up_all(cluster)
    paris = cluster.add_node("paris")
    if not is_added_after_backup:
        back_up_all(cluster)
        until(lambda: list(paris.writer.channels()) is not None, "its links")
    opened = [Channel(cluster), Channel(paris)]
    for channel in opened:
        channel.update(3_000_000)

    restore_all(cluster, kind)
    await_salvage(cluster)
    until(lambda: reached(cluster).get("paris") == list(ALL), "Paris's links")
    time.sleep(5)
    balances = of_first_node, of_paris = [peer_closes(channel) for channel in opened]
    cluster.chain.mine(5)
    for blocks in (1, 150, 1):
        within(15, lambda: all(cluster.is_ours(one) or cluster.chain.waiting(one) for one in balances))
        cluster.chain.mine(blocks)
    assert cluster.is_ours(of_first_node)
    require(
        cluster.is_ours(of_paris),
        "Paris's 3,000,000 sat are unspent after 157 blocks, and the first node's are swept",
    )


@pytest.mark.parametrize("kind", ["stores", "images", "marked images"])
def test_restored_stores_sweep_for_a_node_that_they_lack(cluster: Cluster, kind: Kind) -> None:
    scene(cluster, kind, is_added_after_backup=True)
