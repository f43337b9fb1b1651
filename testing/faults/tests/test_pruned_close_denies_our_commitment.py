"""A close's answer names the commitment that the channel is frozen at.

The node closes a channel at our commitment 2, and is away until it is swept and pruned. It then repeats the
close. The proto says that `holder_number` is "absent if the holder never had one", so the answer must be 2
again, or an error.
"""

import quorumwatch
from quorumwatch import pb

from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import mine_until_spent
from faults.rig.verdict import require
from faults.rig.waiting import until


def scene(cluster: Cluster, is_pruned: bool) -> None:
    channel = Channel(cluster)
    channel.update(4_100_000)
    channel.update(4_200_000)
    assert cluster.writer.close(channel.id).holder_number == 2
    assert not mine_until_spent(cluster, [channel.funding], 3)
    cluster.mine(144)
    assert not mine_until_spent(cluster, [channel.ours[-1].balance], 3)
    cluster.mine(101 if is_pruned else 50, pause=3)
    if is_pruned:
        until(lambda: channel.phase == pb.PHASE_CLOSED, "the pruning")
    try:
        answer = cluster.writer.close(channel.id)
    except quorumwatch.Error:
        return
    require(
        answer.holder_number == 2,
        "the answer says that we never had a commitment, though number 2 is on chain",
    )


def test_a_close_names_our_commitment_after_pruning(cluster: Cluster) -> None:
    scene(cluster, is_pruned=True)
