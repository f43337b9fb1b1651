"""A payment that failed for one node stays failed when it succeeds for another.

Paris forwards a payment to a silent peer. The cluster times the HTLC out on chain and tells Paris that it
has failed. Paris refunds the payer, who revokes every commitment that had it. The payer then tries again
through the first node, and succeeds. Paris's HTLC must still read as failed, and Paris must not be told
that it was paid.
"""

import os
import time

from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.events import Listener
from faults.rig.scenes import pay_onward
from faults.rig.verdict import expect_wrong, require
from faults.rig.waiting import until


def scene(cluster: Cluster, is_same_payment: bool) -> None:
    paris = cluster.add_node("paris")
    listener = Listener(paris.writer)
    incoming, onward, of_first_node = Channel(paris), Channel(paris), Channel(cluster)
    htlc = Htlc(IN, 500_000, cluster.chain.height + 80)
    incoming.update(4_000_000, [htlc])
    assert pay_onward(onward, [htlc], 72) is None
    while not listener.of_kind("htlc_failed"):
        assert cluster.chain.height < htlc.expiry - 30
        cluster.mine()
    assert cluster.is_ours(onward.ours[-1].outpoint(Htlc(OUT, htlc.sat, htlc.expiry - 72, htlc.preimage)))
    incoming.update(4_000_000)
    until(lambda: onward.read().failed_htlcs, "the failure in a read")

    preimage = htlc.preimage if is_same_payment else os.urandom(32)
    again = Htlc(IN, 500_000, cluster.chain.height + 80, preimage)
    of_first_node.update(4_000_000, [again])
    of_first_node.save_preimages(again)
    of_first_node.update(4_500_000)
    time.sleep(5)

    shown, told = onward.read(), [event.WhichOneof("kind") for event in listener.events]
    failed = [failure.payment_hash for failure in shown.failed_htlcs]
    require(
        failed == [htlc.hash] and not shown.preimages and "preimage_seen" not in told,
        f"Paris's refunded HTLC now reads with {len(failed)} failures and {len(shown.preimages)} preimages, "
        f"and its events are {told}",
    )


def test_a_refunded_forward_stays_failed(cluster: Cluster) -> None:
    with expect_wrong("failed-payment-turns-paid", today="0 failures and 1 preimages", is_race=True):
        scene(cluster, is_same_payment=True)
