"""The fee limit holds, and refuses no honest step."""

import os

import pytest
from quorumwatch import pb

from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel, Fee
from faults.rig.cluster import Cluster
from faults.rig.scenes import refusal
from faults.rig.verdict import require


def we_start(channel: Channel, to_us: int, fee: int | Fee) -> None:
    channel.move_theirs(to_us, fee=fee)
    channel.peer_revokes()
    channel.move_ours(to_us, fee=fee)


@pytest.mark.parametrize("we_fund", [False, True])
def test_a_settled_htlc_hides_no_money_of_ours_in_the_fee(cluster: Cluster, we_fund: bool) -> None:
    each, limit, ours, first_fee = 200_000, 240_500, 4_000_000, 1_000
    channel = Channel(cluster, we_fund=we_fund)

    def settle_into_the_fee_twice() -> None:
        for fee in (first_fee, first_fee + each):
            paid = Htlc(IN, each, 900)
            channel.move_ours(ours, [paid], fee)
            channel.move_theirs(ours, [paid], fee)
            channel.peer_revokes()
            channel.save_preimages(paid)
            we_start(channel, ours, fee + each)

    cause = refusal(settle_into_the_fee_twice)
    assert cause in (None, "CAUSE_FEE_OVER_LIMIT")
    burnt = cluster.chain.fee(channel.theirs[-1].tx) - first_fee
    require(each <= burnt <= limit, f"the peer holds a commitment that gives a miner {burnt} sat of ours")


@pytest.mark.parametrize("flaw", ["secret", "signature"])
def test_a_refused_fee_rise_bounds_no_later_payment(cluster: Cluster, flaw: str) -> None:
    channel = Channel(cluster)
    channel.update(4_000_000)
    flawed = channel.joint_step(4_000_000, fee=Fee(5_000_000, own=0))
    if flaw == "secret":
        flawed.step.revocation.secret = os.urandom(32)
    else:
        signed_for_less = channel.our_step(4_000_000).step.holder.counterparty_signatures
        flawed.step.holder.counterparty_signatures.CopyFrom(signed_for_less)
    assert refusal(lambda: channel.save(flawed)) not in (None, "CAUSE_FEE_OVER_LIMIT")
    valid = Channel(cluster)
    valid.update(4_000_000, fee=Fee(5_000_000, own=0))
    cluster.restart_gateway()
    valid.read()
    assert refusal(lambda: valid.move_ours(4_000_000, [Htlc(IN, 2_000_000, 400)])) == "CAUSE_FEE_OVER_LIMIT"
    channel.read()
    cause = refusal(lambda: channel.move_ours(4_000_000, [Htlc(IN, 2_000_000, 400)]))
    require(not cause, f"an ordinary payment is refused as {cause}")


def test_dust_that_is_long_settled_does_not_count_as_fee(cluster: Cluster) -> None:
    # The peer's own fee is over this channel's limit of 66,666 sat.
    fee, dust = Fee(70_000, own=0), 400
    channel = Channel(cluster, 200_000, 100_000)
    channel.update(100_000, fee=fee)

    def pay_one_at_a_time() -> None:
        for ours in range(100_000 - dust, 20_000, -dust):
            channel.move_theirs(ours, [Htlc(OUT, dust, 900)], fee)
            channel.peer_revokes()
            channel.move_ours(ours, fee=Fee(fee.sat + dust, own=dust))
            channel.move_ours(ours, fee=fee)
            channel.move_theirs(ours, fee=fee)
            channel.peer_revokes()

    cause = refusal(pay_one_at_a_time)
    assert cause in (None, "CAUSE_FEE_OVER_LIMIT")
    require(not cause, f"a step is refused with {dust} sat of ours in its fee")


def test_a_restart_of_the_gateway_does_not_count_the_peers_fee_as_ours(cluster: Cluster) -> None:
    # The limit of these channels is 33,333 sat.
    fee, dust = 33_000, 340
    channel, dusty = Channel(cluster, 100_000, 40_000), Channel(cluster, 100_000, 60_000)
    channel.update(40_000, fee=Fee(fee, own=0))
    we_start(dusty, 30_000, Fee(30_562, own=30_000))
    channel.move_theirs(40_000 - dust, fee=Fee(fee + dust, own=dust))
    channel.peer_revokes()
    cluster.restart_gateway()
    channel.read()
    dusty.read()
    assert refusal(lambda: dusty.move_theirs(20_000, fee=Fee(40_562, own=40_000))) == "CAUSE_FEE_OVER_LIMIT"
    cause = refusal(lambda: channel.move_ours(40_000 - dust, fee=Fee(fee + dust, own=dust)))
    require(not cause, f"a commitment with {dust} sat of ours in its fee is refused as {cause}")


def hold_small_htlcs(channel: Channel, each_way: tuple[int, int], sat: int, sat_vb: int) -> None:
    """A payer adds them over ten commitments, and then drains a channel that has limits of its own."""
    htlcs = [
        Htlc(way, sat, 900) for way, count in zip((IN, OUT), each_way, strict=True) for _ in range(count)
    ]
    for tenths in range(1, 11):
        held = htlcs[: len(htlcs) * tenths // 10]
        listed, dust = ([], sat * len(held)) if sat < 354 else (held, 0)
        channel.update(channel.sat // 10, listed, Fee(sat_vb * (281 + 43 * len(listed)) + dust, own=dust))
    if channel.limits:
        channel.update(channel.sat - 1_600)


def test_a_payers_small_htlcs_at_the_peers_cost_end_no_channel(cluster: Cluster) -> None:
    for sat, each_way in [(1_000_000, (483, 0)), (150_000, (50, 50)), (1_000_000, (50, 50))]:
        hold_small_htlcs(Channel(cluster, sat, sat // 10), each_way, 400, 12)
    # The node fails this dust back, so none of it is ours.
    Channel(cluster, 100_000, 10_000).update(10_000, fee=Fee(12 * 281 + 100 * 353, own=0))


@pytest.mark.parametrize("sat", [50_000, 100_000, 1_000_000])
def test_no_payer_trips_the_limits_that_the_gateway_gives_a_channel(cluster: Cluster, sat: int) -> None:
    limits = cluster.writer.settings(funding_sat=sat).channel_limits
    slots = limits.htlcs_each_way
    for htlc_sat in (353, 400):
        channel = Channel(cluster, sat, sat // 10, limits=limits)
        hold_small_htlcs(channel, (slots, slots), htlc_sat, limits.feerate_sat_vb)
    assert channel.read().params.limits == limits
    crowd = [Htlc(IN, 400, 900) for _ in range(slots + 1)]
    assert refusal(lambda: channel.update(sat // 10, crowd)) == "CAUSE_SLOTS_OVER_LIMIT"
    wide = pb.ChannelLimits(feerate_sat_vb=25, htlcs_each_way=483)
    assert refusal(lambda: Channel(cluster, sat, sat // 10, limits=wide)) == "CAUSE_LIMITS_TOO_HIGH"
