"""A channel's fee limit is the most that a peer can burn of ours, since what it paid beyond must stay on
its side.

The peer funds the channel, sets a fee of 100,000 sat over the limit, lowers it again and revokes that
commitment. It then pays us all that the cluster lets it, and also sends 50 trimmed HTLCs of 1,000 sat. The
node declares those as its own, and pays them onward. The peer then has the revoked commitment mined. Either
that last step is refused, or what the commitment leaves for the penalty is at most the fee limit short of
what is ours.
"""

from faults.rig.bolt3 import ANCHOR_SAT, IN, Htlc
from faults.rig.channel import Channel, Fee
from faults.rig.cluster import Cluster
from faults.rig.scenes import cheat, mine_until_spent, refusal
from faults.rig.verdict import expect_wrong, require

EXCESS = 100_000


def burn(cluster: Cluster, is_trimmed: bool) -> None:
    limits = cluster.writer.settings(1_000_000).channel_limits
    limit = limits.feerate_sat_vb * (281 + 86 * limits.htlcs_each_way) + limits.dust_sat
    channel = Channel(cluster, 1_000_000, 10_000, limits=limits)
    channel.update(10_000, fee=Fee(limit + EXCESS, own=0))
    channel.update(10_000, fee=Fee(562, own=0))
    ours = channel.sat - EXCESS - 2 * ANCHOR_SAT
    channel.update(ours, fee=Fee(562, own=0))
    htlcs = [Htlc(IN, 1_000, cluster.chain.height + 200) for _ in range(50)]
    if is_trimmed:
        cause = refusal(lambda: channel.update(ours, fee=Fee(562 + 50_000, own=50_000)))
    else:
        cause = refusal(lambda: channel.update(ours, htlcs, Fee(4_862, own=0)))
    assert cause in (None, "CAUSE_FEE_OVER_LIMIT")
    ours += 0 if cause else 50_000

    balance = cheat(channel, 1)
    cluster.mine()
    assert not mine_until_spent(cluster, [balance], 3) and cluster.is_ours(balance)
    lost = ours - sum(sat for sat, _ in channel.theirs[1].tx.outputs)
    require(lost <= limit, f"the peer burned {lost} sat of ours, on a channel whose fee limit is {limit}")


def test_a_peer_burns_no_more_than_the_fee_limit(cluster: Cluster) -> None:
    with expect_wrong("dust-counts-as-the-peers", today="burned 213865 sat"):
        burn(cluster, is_trimmed=True)
