"""No payer can have a step refused for its fee.

An honest peer funds 1,000,000 sat at 2 sat/vB, with a dust limit of 5,000 sat. The node opens the channel
with the limits of GetSettings, and takes the manual's first way of keeping to D: it pays onward at most D
of trimmed HTLCs, and fails the others back. A distant payer sends 50 payments of 4,999 sat, and all fail.
Later a payment leaves the peer 50,000 sat, five times its reserve. The peer has signed that commitment, so
it must be saved.
"""

from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel, Fee
from faults.rig.cluster import Cluster
from faults.rig.scenes import refusal
from faults.rig.verdict import expect_wrong, require

PEERS_DUST_LIMIT, OURS = 5_000, 100_000


def fee_proper(htlcs: int) -> int:
    return (1124 + 172 * htlcs) // 2


def receive(channel: Channel, htlcs: list[Htlc], dust_cap: int) -> None:
    """Both commitments, as BOLT 2 orders them. Only the peer's trims anything."""
    channel.move_ours(OURS, htlcs, Fee(fee_proper(len(htlcs)), own=0))
    kept = [htlc for htlc in htlcs if htlc.sat >= PEERS_DUST_LIMIT]
    dust = sum(htlc.sat for htlc in htlcs if htlc not in kept)
    channel.move_theirs(OURS, kept, Fee(fee_proper(len(kept)) + dust, own=min(dust, dust_cap)))
    channel.peer_revokes()


def failed_payments_then_a_large_one(cluster: Cluster, each_sat: int) -> None:
    limits, expiry = cluster.writer.settings(1_000_000).channel_limits, cluster.chain.height + 200
    channel = Channel(cluster, 1_000_000, OURS, limits=limits)
    receive(channel, [Htlc(IN, each_sat, expiry) for _ in range(limits.htlcs_each_way)], limits.dust_sat)
    receive(channel, [], limits.dust_sat)
    cause = refusal(lambda: receive(channel, [Htlc(IN, 850_000, expiry)], limits.dust_sat))
    require(cause is None, f"the honest peer's commitment is refused as {cause}, so the node closes by force")


def test_a_payers_dust_closes_no_channel(cluster: Cluster) -> None:
    with expect_wrong("payers-dust-closes-channel", today="refused as CAUSE_FEE_OVER_LIMIT"):
        failed_payments_then_a_large_one(cluster, PEERS_DUST_LIMIT - 1)
