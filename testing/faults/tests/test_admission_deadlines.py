"""The grace before a close for an HTLC loses no HTLC, and lets no payer close a channel."""

import time

import quorumwatch

from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import owed
from faults.rig.verdict import require


def test_no_grace_runs_into_the_blocks_that_a_claim_needs(cluster: Cluster) -> None:
    channel, htlc = Channel(cluster), Htlc(IN, 3_000_000, 222)
    channel.update(4_000_000, [htlc])
    cluster.mine(20, pause=12)
    # That leaves one block for the commitment and one for the claim.
    channel.save_preimages(htlc)
    require(cluster.offers_claim(channel.funding, 5), "a block after 5 s would find the channel still open")


def test_twins_close_no_channel_when_a_replica_restarts(cluster: Cluster) -> None:
    channel = Channel(cluster)
    paid = owed(channel, 1_000, 700)
    try:
        # Each twin is failed within 0.2 s, but by then the next has come.
        for sent in range(150):
            channel.update(4_001_000, [Htlc(IN, 1_000, 210, paid.preimage)])
            if sent == 10:
                cluster.kill(2)
                cluster.start(2)
            time.sleep(0.2)
    except quorumwatch.Closing:
        require(False, "the channel was closed, though no HTLC was pending for a second")
