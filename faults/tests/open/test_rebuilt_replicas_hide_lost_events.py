"""The stream of events ends if any event may have been lost.

The node is cut off while its peer closes a channel, an offered HTLC times out, and the channel is pruned.
Before the node is back, each replica in turn gets a new disk and is rebuilt. The node must then get
`HtlcFailed`, or its stream must end so that it reads again.
"""

import shutil
import time
from contextlib import ExitStack

from faults.rig.bolt3 import OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.events import Listener
from faults.rig.verdict import expect_wrong, require
from faults.rig.waiting import until, within


def scene(cleanup: ExitStack, gets_new_disks: bool) -> None:
    cluster = Cluster(cleanup, linked=True)
    channel, listener = Channel(cluster), Listener(cluster.writer)
    channel.update(3_000_000, [Htlc(OUT, 1_000_000, 203)])
    time.sleep(2)
    cluster.split(NODE)
    cluster.chain.hand_to_miner(channel.theirs[-1].tx)
    while not cluster.command("channel", "list", "--phase", "closed", "--ids").stdout.strip():
        assert cluster.chain.height < 2_000, "the channel is never pruned"
        cluster.chain.mine(10)
        time.sleep(0.5)
    time.sleep(2)
    for replica in ALL:
        cluster.kill(replica)
        if gets_new_disks:
            shutil.rmtree(cluster.data(replica))
        cluster.start(replica)
        cluster.wait_until_ready()
    cluster.split()
    until(lambda: len(cluster.writer.status().replicas) == len(ALL), "the node's links")
    is_told = within(30, lambda: listener.has_ended or listener.of_kind("htlc_failed"))
    require(is_told, f"the stream is open, and has skipped the HTLC's failure: {len(listener.events)} events")


def test_a_stream_ends_if_rebuilt_replicas_lack_its_events(cleanup: ExitStack) -> None:
    with expect_wrong("rebuilt-replicas-hide-lost-events", today="has skipped", is_race=True):
        scene(cleanup, gets_new_disks=True)
