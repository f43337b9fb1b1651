"""Any three connected replicas keep and use a fact."""

import os

import pytest
import quorumwatch

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.verdict import require


def test_a_gateway_that_a_blackout_restarted_passes_on_a_revocation(cluster: Cluster) -> None:
    channel = Channel(cluster)
    channel.save(channel.joint_step(9_000_000))
    cluster.kill(*ALL, power_cut=True)
    cluster.end("gateway")
    cluster.start(0, 2, 4)
    cluster.spawn("gateway", "gateway", "--dir", cluster.bundle(NODE), "--listen", cluster.gateway_address)
    cheat = channel.theirs[0]
    cluster.chain.hand_to_miner(cheat.tx)
    cluster.chain.mine()

    def is_punished_after_a_try() -> bool:
        with pytest.raises((quorumwatch.Unknown, quorumwatch.Refused)):
            cluster.writer.save_facts(channel.id, [os.urandom(32)], [channel.revocation(0)])
        return cluster.offers_claim(cheat.balance, 2)

    require(any(is_punished_after_a_try() for _ in range(30)), "the cheat goes unpunished")
