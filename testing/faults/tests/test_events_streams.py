"""An open stream of events carries every failure, or ends so that the node reads again."""

import time
from contextlib import ExitStack

import pytest
from quorumwatch import pb

from faults.rig.bolt3 import OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import NODE, Cluster
from faults.rig.events import Listener
from faults.rig.node_proxy import Forward, HttpFailure, Json
from faults.rig.verdict import require
from faults.rig.waiting import until, within


@pytest.mark.parametrize("was_heard", [True, False])
def test_a_replica_that_only_copied_a_tombstone_hides_no_gap(cleanup: ExitStack, was_heard: bool) -> None:
    cluster = Cluster(cleanup, linked=True)
    if not was_heard:
        cluster.kill(4)
        cluster.restart_gateway()
    channel, listener = Channel(cluster), Listener(cluster.writer)
    channel.update(3_000_000, [Htlc(OUT, 1_000_000, 203)])
    time.sleep(2)
    cluster.kill(4)
    cluster.split(NODE)
    cluster.chain.hand_to_miner(channel.theirs[-1].tx)
    while not cluster.command("channel", "list", "--phase", "closed", "--ids").stdout.strip():
        assert cluster.chain.height < 2_000, "the channel is never pruned"
        cluster.chain.mine(10)
        time.sleep(0.5)
    time.sleep(2)
    for replica in (4, 0, 1, 2, 3) if was_heard else (4, 0, 1, 2, 3, 4):
        cluster.kill(replica)
        cluster.start(replica)
        cluster.wait_until_ready()
    cluster.links[NODE, 4].is_cut = False
    time.sleep(3)
    cluster.split()
    is_told = within(15, lambda: listener.has_ended or listener.of_kind("htlc_failed"))
    require(is_told, "the stream is open, and has skipped the HTLC's failure")


def test_a_read_that_shows_a_final_close_has_its_preimages(cleanup: ExitStack) -> None:
    are_nodes_down = False

    def hook(replica: int, call: Json, forward: Forward) -> Json:
        if are_nodes_down:
            raise HttpFailure
        return forward(call)

    cluster = Cluster(cleanup, node_hook=hook)
    channel, htlc = Channel(cluster), Htlc(OUT, 1_000_000, 260)
    channel.update(3_000_000, [htlc])
    cluster.writer.close(channel.id)
    until(lambda: cluster.chain.waiting(channel.funding), "the close")
    are_nodes_down = True
    cluster.chain.mine()
    cluster.chain.hand_to_miner(channel.peer_takes(channel.ours[-1], htlc))
    cluster.chain.mine(7)
    time.sleep(4)
    are_nodes_down = False

    def final_read() -> pb.Channel | None:
        read = cluster.writer.read(channel.id)
        return read if read.is_close_final and not read.is_chain_unknown else None

    require(htlc.preimage in until(final_read, "a final close").preimages, "the read lacks the preimage")
