"""An alarm is sent to the node, and shown by `status` while it lasts.

The fee wallet is empty. Paris orders a close within one block, which misses its deadline for want of a
coin, and the replicas raise that alarm. It names no channel. Paris must learn of it, by an event or in its
status, also when the first node has a channel.
"""

from contextlib import ExitStack

from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.events import Listener
from faults.rig.verdict import require
from faults.rig.waiting import until, within

SHORT = "waiting for fee coins"


def scene(cleanup: ExitStack, has_neighbour: bool) -> None:
    cluster = Cluster(cleanup, coins=())
    paris = cluster.add_node("paris")
    channel, listener = Channel(paris), Listener(paris.writer)
    if has_neighbour:
        Channel(cluster)
    cluster.chain.ask(50)
    paris.writer.close(channel.id, 1)
    for _ in range(3):
        cluster.mine()
    until(lambda: SHORT in cluster.command("status").stdout, "the alarm in the operator's status", 40)

    def told() -> set[str]:
        return paris.alarms() | {event.alarm.text for event in listener.of_kind("alarm")}

    require(within(20, told), "Paris's own close is late, and it has no alarm in its events or its status")


def test_an_added_node_hears_of_its_own_late_close(cleanup: ExitStack) -> None:
    scene(cleanup, has_neighbour=True)
