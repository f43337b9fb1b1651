"""The rig's own parts work on a sound cluster, so an expected failure is not the rig's."""

from contextlib import ExitStack

from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.disks import HUNG_MS, SlowDisk
from faults.rig.events import Listener
from faults.rig.waiting import until


def test_a_cheat_is_punished_through_proxies_with_two_replicas_failing(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, node_hook=lambda _, call, forward: forward(call), linked=True)
    SlowDisk(cluster, 4).delay_flushes(HUNG_MS)
    cluster.split(3)
    channel, htlc = Channel(cluster, we_fund=True), Htlc(IN, 500_000, 900)
    channel.update(4_000_000, [htlc])
    channel.update(4_000_000)
    cheat = channel.theirs[1]
    cluster.chain.hand_to_miner(cheat.tx)
    cluster.chain.mine()
    for outpoint in (cheat.balance, cheat.outpoint(htlc)):
        assert cluster.offers_claim(outpoint, 120)
    cluster.chain.mine()
    assert cluster.is_ours(cheat.balance) and cluster.is_ours(cheat.outpoint(htlc))


def test_the_node_hears_of_a_preimage_that_the_peer_shows(cluster: Cluster) -> None:
    channel, htlc, listener = Channel(cluster), Htlc(OUT, 500_000, 900), Listener(cluster.writer)
    channel.move_theirs(3_500_000, [htlc])
    channel.peer_revokes()
    channel.move_ours(3_500_000, [htlc])
    cluster.chain.hand_to_miner(channel.theirs[-1].tx)
    cluster.mine()
    cluster.chain.hand_to_miner(channel.peer_takes(channel.theirs[-1], htlc))
    cluster.mine()
    seen = until(lambda: listener.of_kind("preimage_seen"), "the preimage")
    assert seen[0].preimage_seen.preimage == htlc.preimage
