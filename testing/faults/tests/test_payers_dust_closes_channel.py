"""No payer can have a step refused for its fee.

An honest peer funds 1,000,000 sat at 2 sat/vB. The node opens the channel with the limits of GetSettings,
and states the peer's dust limit. A distant payer sends 50 payments just under that, and all fail. Later a
payment leaves the peer 50,000 sat, five times its reserve. The peer has signed that commitment, so it must be
saved, or else the channel must never have been opened.
"""

from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel, Fee
from faults.rig.cluster import Cluster
from faults.rig.scenes import refusal
from faults.rig.verdict import require

OURS = 100_000


def fee_proper(htlcs: int) -> int:
    return (1124 + 172 * htlcs) // 2


def receive(channel: Channel, htlcs: list[Htlc], dust_cap: int) -> None:
    """Both commitments, as BOLT 2 orders them. Only the peer's trims anything."""
    channel.move_ours(OURS, htlcs, Fee(fee_proper(len(htlcs)), own=0))
    kept = [htlc for htlc in htlcs if htlc.sat >= (channel.their_dust_limit or 0)]
    dust = sum(htlc.sat for htlc in htlcs if htlc not in kept)
    channel.move_theirs(OURS, kept, Fee(fee_proper(len(kept)) + dust, own=min(dust, dust_cap)))
    channel.peer_revokes()


def failed_payments_then_a_large_one(cluster: Cluster, dust_limit: int) -> None:
    limits, expiry = cluster.writer.settings(1_000_000).channel_limits, cluster.chain.height + 200
    channel = Channel(cluster, 1_000_000, OURS, limits=limits, their_dust_limit=dust_limit)
    receive(
        channel, [Htlc(IN, dust_limit - 1, expiry) for _ in range(limits.htlcs_each_way)], limits.dust_sat
    )
    receive(channel, [], limits.dust_sat)
    cause = refusal(lambda: receive(channel, [Htlc(IN, 850_000, expiry)], limits.dust_sat))
    require(cause is None, f"the honest peer's commitment is refused as {cause}, so the node closes by force")


def test_a_payers_dust_closes_no_channel(cluster: Cluster) -> None:
    most = 43 * cluster.writer.settings(1_000_000).channel_limits.feerate_sat_vb
    failed_payments_then_a_large_one(cluster, most)
    assert refusal(lambda: failed_payments_then_a_large_one(cluster, most + 1)) == "CAUSE_DUST_LIMIT_TOO_HIGH"
    assert refusal(lambda: failed_payments_then_a_large_one(cluster, 5_000)) == "CAUSE_DUST_LIMIT_TOO_HIGH"
