"""What only the node knows reaches the writer: its new offers."""

from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import refusal
from faults.rig.waiting import resent


def test_a_stated_offer_is_judged_in_its_twins_place(cluster: Cluster) -> None:
    incoming, onward = Channel(cluster), Channel(cluster)
    received = Htlc(IN, 100_000, cluster.chain.height + 400)
    offered = Htlc(OUT, 100_000, cluster.chain.height + 300, received.preimage)
    incoming.update(4_000_000, [received])
    resent(lambda: onward.update(3_900_000, [offered]))
    cluster.writer.close(incoming.id)
    draft = onward.joint_step(3_900_000, [offered])
    draft.new_offers = [offered]
    assert refusal(lambda: onward.save(draft)) == "CAUSE_FORWARD_INCOMING_CLOSED"
    draft.new_offers = []
    onward.save(draft)
