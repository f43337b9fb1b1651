"""Rations only make a step wait for the next block, which is "enough to add an HTLC and remove it, whatever
its expiry".

History takes more than is free, so rations are in force. A distant payer sends about 1,000 payments that
fail through an honest peer, and among the last pays an invoice of the node's, with the usual 18 blocks to
live. The node saves the preimage and settles at once. That step must also sign for the payer's next HTLC,
so it is refused as `DisksFull`, and the node sends it again until it passes. The honest channel must stay
open.
"""

from contextlib import suppress

import quorumwatch
from quorumwatch import pb

from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.rations import fill_disks_by_half
from faults.rig.scenes import refusal
from faults.rig.verdict import expect_wrong, require
from faults.rig.waiting import within


def pay_after_failures(cluster: Cluster, rounds: int) -> None:
    fill_disks_by_half(cluster)
    height = cluster.chain.height
    channel = Channel(cluster, limits=cluster.writer.settings(10_000_000).channel_limits)

    def failing(count: int) -> list[Htlc]:
        return [Htlc(IN, 1_000, height + 200) for _ in range(count)]

    for _ in range(rounds):
        channel.update(4_000_000, failing(50))
        channel.update(4_000_000)
    invoice, others = Htlc(IN, 100_000, height + 18), failing(41)
    channel.update(4_000_000, [invoice, *others[1:]])
    channel.move_ours(4_000_000, [invoice, *others])
    channel.save_preimages(invoice)

    settling, causes = channel.their_step(4_100_000, others), set()

    def passes() -> bool:
        causes.add(cause := refusal(lambda: channel.save(settling)))
        return cause is None

    # The next block comes after only half a minute.
    has_passed = within(30, passes)
    cluster.mine()
    with suppress(quorumwatch.Closing):
        if has_passed or within(10, passes):
            channel.peer_revokes()
            channel.move_ours(4_100_000, others)
    assert all(replica.takes_updates for replica in cluster.writer.status().replicas)
    is_closed = within(15, lambda: channel.phase != pb.PHASE_OPEN)
    require(
        not is_closed,
        f"the cluster refused the settling step as {causes}, and closed the channel for that HTLC",
    )


def test_rations_never_hold_up_a_settlement(cluster: Cluster) -> None:
    with expect_wrong("rations-close-a-channel", today="CAUSE_DISKS_FULL", is_race=True):
        pay_after_failures(cluster, rounds=19)
