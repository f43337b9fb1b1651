"""What only the node knows reaches the writer: its new offers, and its own tip."""

import signal
import time

from quorumwatch import Unknown

from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel, Draft
from faults.rig.cluster import ALL, Cluster
from faults.rig.scenes import refusal
from faults.rig.waiting import resent, until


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


def signs(channel: Channel, draft: Draft) -> bool:
    try:
        return channel.cluster.writer.update(channel.id, draft.step).HasField("signatures")
    except Unknown:
        return False


def test_beside_replicas_that_have_restarted_blind_an_offer_goes_by_the_nodes_tip(cluster: Cluster) -> None:
    channel, height = Channel(cluster), cluster.chain.height
    draft = channel.their_step(3_900_000, [Htlc(OUT, 100_000, height + 30)])
    cluster.processes["chain"].send_signal(signal.SIGSTOP)
    cluster.cleanup.callback(cluster.processes["chain"].send_signal, signal.SIGCONT)
    cluster.kill(*ALL)
    cluster.start(*ALL)
    cluster.restart_gateway()
    resent(channel.read)
    until(lambda: not signs(channel, draft) and channel.read().seq == 1, "the step to be saved")
    assert not signs(channel, draft), "nobody has a tip"
    cluster.writer.set_tip(height, int(time.time()))
    until(lambda: signs(channel, draft), "the signatures")
    cluster.writer.set_tip(height, int(time.time()) - 3 * 3600)
    assert not signs(channel, draft), "that block may be five hours old"
    assert refusal(lambda: cluster.writer.set_tip(0, int(time.time()))) == "CAUSE_BAD_REQUEST"
    assert refusal(lambda: cluster.writer.set_tip(height, 0)) == "CAUSE_BAD_REQUEST"
