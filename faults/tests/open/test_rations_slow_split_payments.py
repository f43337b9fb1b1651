"""A channel on which one payment in eight succeeds is never slowed.

Rations are in force. Payments come in four parts each, which share a hash, and one payment in four
succeeds. The node saves the preimage for each part that it settles. No step may be refused.
"""

from functools import partial

from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.rations import fill_disks_by_half
from faults.rig.scenes import refusal
from faults.rig.verdict import expect_wrong, require


def traffic(cluster: Cluster, parts: int) -> None:
    fill_disks_by_half(cluster)
    channel = Channel(cluster, limits=cluster.writer.settings(10_000_000).channel_limits)
    ours, expiry = 4_000_000, cluster.chain.height + 200
    for done in range(60):
        payments = [Htlc(IN, 1_000, expiry) for _ in range(48 // parts)]
        htlcs = [Htlc(IN, 1_000 + part, expiry, one.preimage) for one in payments for part in range(parts)]
        cause = refusal(partial(channel.update, ours, htlcs))
        require(not cause, f"refused as {cause} after {48 * done} HTLCs, of which a quarter succeeded")
        channel.save_preimages(*htlcs[:12])
        ours += sum(htlc.sat for htlc in htlcs[:12])
        channel.update(ours)


def test_payments_in_parts_earn_their_rations(cluster: Cluster) -> None:
    with expect_wrong("rations-slow-split-payments", today="refused as CAUSE_DISKS_FULL"):
        traffic(cluster, parts=4)
