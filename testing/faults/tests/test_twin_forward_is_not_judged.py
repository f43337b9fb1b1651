"""A forward is refused if its incoming channel is frozen or spent.

A payer sends two equal parts of one payment. The node forwards the first, and the next peer fails it. The
second's channel has closed on chain meanwhile. The node's next commitment for that peer drops the first
part and offers the second. That is a new forward from a closed channel, and must be refused, as it is if
the parts differ by one satoshi.
"""

from quorumwatch import pb

from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import refusal
from faults.rig.verdict import require
from faults.rig.waiting import until


def second_part(cluster: Cluster, more_sat: int) -> None:
    one, other, onward = Channel(cluster), Channel(cluster), Channel(cluster)
    first = Htlc(OUT, 1_000_000, cluster.chain.height + 100)
    second = Htlc(OUT, first.sat + more_sat, first.expiry, first.preimage)
    for incoming, part in ((one, first), (other, second)):
        incoming.update(4_000_000, [Htlc(IN, part.sat, part.expiry + 72, part.preimage)])
    until(lambda: refusal(lambda: onward.update(3_000_000, [first])) is None, "the first part's forward")
    cluster.chain.hand_to_miner(other.theirs[-1].tx)
    cluster.mine()
    until(lambda: other.phase == pb.PHASE_FROZEN, "the freeze")
    closed = "CAUSE_FORWARD_INCOMING_CLOSED"
    until(
        lambda: refusal(lambda: cluster.writer.may_forward([second.listed()])) == closed, "the writer to know"
    )

    onward.move_ours(4_000_000)
    cause = refusal(lambda: onward.move_theirs(4_000_000 - second.sat, [second]))
    require(cause, f"a new forward of {second.sat} sat from a spent channel was signed")


def test_a_forward_that_replaces_its_twin_is_judged(cluster: Cluster) -> None:
    second_part(cluster, more_sat=0)
