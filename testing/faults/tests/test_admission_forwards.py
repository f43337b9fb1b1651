"""A forward is admitted if, and only if, the cluster can defend it."""

import time
from contextlib import ExitStack

from quorumwatch import pb

from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import SWEEP, Cluster
from faults.rig.scenes import channels, claims_in_time, pay_onward, refusal
from faults.rig.transaction import PEER
from faults.rig.verdict import require
from faults.rig.waiting import until, within


def test_a_forward_from_a_padded_commitment_is_refused_or_defended(cluster: Cluster) -> None:
    cluster.chain.ask(50)
    incoming, htlc = Channel(cluster, to_us=10_000), Htlc(IN, 1_000_000, 245)
    incoming.update(10_000, [htlc, *(Htlc(IN, 354, 600) for _ in range(480))])
    cluster.mine(pause=3)
    if cause := pay_onward(Channel(cluster), [htlc]):
        require(cause == "CAUSE_FORWARD_INCOMING_PADDED", f"the forward is refused as {cause}")
        plain = Htlc(IN, htlc.sat, htlc.expiry)
        Channel(cluster).update(4_000_000, [plain])
        require(not pay_onward(Channel(cluster), [plain]), "a forward from a plain channel is refused too")
    else:
        incoming.save_preimages(htlc)
        require(claims_in_time(incoming, htlc), "the HTLC was paid onward, and is unclaimed at its expiry")


def forward_all(incoming: list[Channel], onward: Channel) -> int:
    """Fills each channel with payments that the peer then leaves pending. Returns how many channels' were made."""
    made = 0
    for channel in incoming:
        htlcs = [Htlc(IN, 100_000, channel.cluster.chain.height + 21) for _ in range(130)]
        channel.update(4_000_000, htlcs)
        if pay_onward(onward, htlcs, delta=5):
            channel.update(4_000_000)
        else:
            channel.save_preimages(*htlcs)
            onward.update(4_000_000)
            made += 1
    return made


def test_coins_that_are_being_withdrawn_back_no_forward(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, coins=[250_000] * 107 + [100_000_000])
    surplus = max(cluster.chain.values, key=lambda coin: cluster.chain.values[coin])
    cluster.chain.ask(50)
    onward, *incoming = channels(cluster, 7, 100_000_000)
    cluster.mine(pause=2)
    cluster.must("fee-wallet", "withdraw", "--replica", cluster.bundle(0), "--yes")
    until(lambda: cluster.chain.waiting(surplus), "the withdrawal")
    time.sleep(5)
    # At the insured rate, the coins that stay win one padded channel's HTLCs, and the whole wallet those of all.
    made = forward_all(incoming, onward)
    require(1 <= made <= 2, f"the forwards of {made} of 6 channels were admitted")


def lost_in_a_rise(cleanup: ExitStack, coins: int, rate: int, sat: int = 100_000) -> tuple[int, int]:
    """How many of 483 forwards are made in a calm, and how many of those are unclaimed at this rate.

    The payer fills the slots that they leave.
    """
    cluster = Cluster(cleanup, coins=[250_000] * coins)
    onward, incoming = channels(cluster, 2, 300_000_000)
    cluster.mine()
    expiry = cluster.chain.height + 21
    made: list[Htlc] = []
    while len(made) < 483:
        more = [Htlc(IN, sat, expiry) for _ in range(21)]
        incoming.update(4_000_000, made + more)
        if cause := pay_onward(onward, more, delta=5):
            assert cause == "CAUSE_FORWARD_FEE_WALLET", cause
            incoming.update(4_000_000, made)
            break
        incoming.save_preimages(*more)
        onward.update(4_000_000)
        made += more
    incoming.update(4_000_000, made + [Htlc(IN, 400, 600) for _ in range(483 - len(made))])
    cluster.chain.ask(rate)
    while cluster.chain.height < expiry:
        cluster.mine(pause=1.5)
    return len(made), sum(not cluster.is_ours(incoming.ours[-1].outpoint(htlc)) for htlc in made)


def test_forwards_of_a_calm_are_declined_or_claimed_at_the_insured_rate(cleanup: ExitStack) -> None:
    made, lost = lost_in_a_rise(cleanup, 56, 200)
    # The fourth 21 need 11,700,000 sat of the 13,240,000 that the coins are worth, and the fifth 14,100,000.
    require(84 <= made <= 105, f"a wallet of 14,000,000 sat admitted {made} forwards")
    require(not lost, f"{lost} HTLCs that are worth their fee are unclaimed at their expiry")


def test_a_wallet_that_fees_have_outgrown_loses_only_what_it_cannot_pay_for(cleanup: ExitStack) -> None:
    coins, rate = 190, 450
    made, lost = lost_in_a_rise(cleanup, coins, rate, sat=300_000)
    assert made == 483 and lost
    # Each coin's input takes 68 vB, the close 461 and 43 for each HTLC, and each claim 166.
    payable = (coins * (250_000 // rate - 68) - 461 - made * 43) // 166
    require(
        made - lost >= payable * 0.9, f"{made - lost} HTLCs are claimed, and the wallet pays for {payable}"
    )


def test_a_refused_close_stops_no_forward(cluster: Cluster) -> None:
    incoming, onward, htlc = Channel(cluster), Channel(cluster), Htlc(IN, 100_000, 400)
    incoming.update(4_000_000, [htlc])
    close = pb.CloseCooperativelyRequest(
        channel=incoming.id,
        to_holder_sat=4_000_000,
        to_counterparty_sat=5_999_000,
        holder_script=SWEEP,
        counterparty_script=PEER,
        within_blocks=6,
    )
    assert refusal(lambda: cluster.writer.close_cooperatively(close)) == "CAUSE_CLOSING_PENDING_HTLCS"
    cause = pay_onward(onward, [htlc])
    require(not cause, f"a forward from an open channel is refused as {cause}")


def test_a_pruned_channel_blocks_no_forward(cluster: Cluster) -> None:
    (closed, incoming, onward), first = channels(cluster, 3), Htlc(IN, 100_000, 240)
    closed.update(4_000_000, [first])
    cluster.chain.hand_to_miner(closed.theirs[-1].tx)
    cluster.mine()
    again = Htlc(IN, first.sat, 2_000, first.preimage)
    offered = Htlc(OUT, first.sat, 300, first.preimage).listed()
    until(
        lambda: refusal(lambda: cluster.writer.may_forward([offered])) == "CAUSE_FORWARD_INCOMING_CLOSED",
        "the close to be known",
    )
    cluster.mine(first.expiry - cluster.chain.height)
    cluster.chain.hand_to_miner(closed.peer_takes(closed.theirs[-1], first))
    while closed.phase != pb.PHASE_CLOSED:
        assert cluster.chain.height < 1_500, "the channel is never pruned"
        cluster.mine(20)
    incoming.update(4_000_000, [again])
    require(within(10, lambda: not pay_onward(onward, [again])), "a forward from an open channel is refused")
