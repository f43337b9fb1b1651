"""The fee limit holds, and refuses no honest step."""

import os

import pytest

from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import refusal
from faults.rig.verdict import require


def we_start(channel: Channel, to_us: int, fee: int) -> None:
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
def test_a_refused_step_leaves_no_fee_mark(cluster: Cluster, flaw: str) -> None:
    channel = Channel(cluster)
    channel.update(4_000_000)
    flawed = channel.joint_step(4_000_000, fee=5_000_000)
    if flaw == "secret":
        flawed.step.revocation.secret = os.urandom(32)
    else:
        signed_for_less = channel.our_step(4_000_000).step.holder.counterparty_signatures
        flawed.step.holder.counterparty_signatures.CopyFrom(signed_for_less)
    assert refusal(lambda: channel.save(flawed))
    channel.read()
    cause = refusal(lambda: channel.move_ours(4_000_000, [Htlc(IN, 2_000_000, 400)]))
    require(not cause, f"an ordinary payment is refused as {cause}")


def test_dust_that_is_long_settled_does_not_count_as_fee(cluster: Cluster) -> None:
    # The peer's own fee is over this channel's limit of 66,666 sat.
    fee, dust = 70_000, 400
    channel = Channel(cluster, 200_000, 100_000)
    channel.update(100_000, fee=fee)

    def pay_one_at_a_time() -> None:
        for ours in range(100_000 - dust, 20_000, -dust):
            channel.move_theirs(ours, [Htlc(OUT, dust, 900)], fee)
            channel.peer_revokes()
            channel.move_ours(ours, fee=fee + dust)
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
    channel.update(40_000, fee=fee)
    we_start(dusty, 30_000, 30_562)
    channel.move_theirs(40_000 - dust, fee=fee + dust)
    channel.peer_revokes()
    cluster.restart_gateway()
    channel.read()
    dusty.read()
    assert refusal(lambda: dusty.move_theirs(20_000, fee=40_562)) == "CAUSE_FEE_OVER_LIMIT"
    cause = refusal(lambda: channel.move_ours(40_000 - dust, fee=fee + dust))
    require(not cause, f"a commitment with {dust} sat of ours in its fee is refused as {cause}")
