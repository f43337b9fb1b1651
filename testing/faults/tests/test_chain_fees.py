"""No claim pays a fee that a wrong node or our own bids have set, or more than it can save."""

import threading
import time
from contextlib import ExitStack

from quorumwatch import pb

from faults.rig.bolt3 import OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, SWEEP, Cluster
from faults.rig.node_proxy import Forward, Json
from faults.rig.scenes import (
    BULKY_OUTPUTS,
    channels,
    cheat,
    cheatable,
    highest_fee_offered,
    mine_until_spent,
    owed,
    with_estimate,
)
from faults.rig.transaction import PEER
from faults.rig.verdict import require
from faults.rig.waiting import until, within

# A commitment with no HTLCs, and its child.
CLOSE_VB = 461


def test_closes_that_overflow_small_mempools_do_not_outbid_each_other(cleanup: ExitStack) -> None:
    cluster, rate = Cluster(cleanup, coins=[250_000] * 400), 20
    cluster.chain.set_node(mempool_vb=50_000)
    closing = channels(cluster, 300)
    cluster.chain.ask(rate)
    cluster.mine()
    for channel in closing:
        cluster.writer.close(channel.id, 6)
    for _ in range(15):
        time.sleep(2)
        fee = highest_fee_offered(cluster)
        require(fee <= 4 * rate * CLOSE_VB, f"with no block mined, a close offers {fee} sat")
    late = mine_until_spent(cluster, [channel.funding for channel in closing], 6)
    require(not late, f"{len(late)} closes are late")


def test_one_nodes_high_floor_raises_no_bid(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup)
    chain = cluster.chain
    chain.set_node()
    chain.set_node(4, mempool_vb=100_000)
    closed = channels(cluster, 5)
    htlcs = [
        channel.theirs[-1].outpoint(htlc) for channel in closed for htlc in [owed(channel, 2_000_000, 900)]
    ]
    for _ in range(12):
        chain.relay(chain.strangers_payment(BULKY_OUTPUTS, 400 * 10_000))
    for _ in range(4):
        cluster.mine()
    start = chain.height
    for channel in closed:
        chain.hand_to_miner(channel.theirs[-1].tx)
    # Long enough for the turn of each of the five.
    cluster.mine(pause=9)
    assert not mine_until_spent(cluster, htlcs, 6)
    ours = [tx for height, tx in chain.mined.values() if height > start and tx.paid_to(SWEEP)]
    rate = max(chain.fee(tx) / tx.vsize for tx in ours)
    require(rate <= 9, f"blocks ask 2 sat/vB, and a claim paid {rate:.0f}")


def test_two_wild_estimates_among_three_set_no_fee(cleanup: ExitStack) -> None:
    is_wild, misled = threading.Event(), set[int]()

    def hook(replica: int, call: Json, forward: Forward) -> Json:
        if is_wild.is_set() and replica < 2 and call["method"] == "estimatesmartfee":
            misled.add(replica)
            return with_estimate(forward(call), 1_500)
        return forward(call)

    cluster = Cluster(cleanup, node_hook=hook)
    channel = cheatable(cluster)
    cluster.mine(3)
    cluster.kill(3, 4)
    is_wild.set()
    cluster.mine()
    until(lambda: len(misled) == 2, "the wild estimates")
    # Until the quotes of the two that are down have lapsed.
    within(20, lambda: cluster.status()["chain"]["feerate_sat_vb"] > 50)
    balance = cheat(channel)
    cluster.mine()
    assert not mine_until_spent(cluster, [balance], 6)
    penalty = cluster.chain.spent[balance]
    rate = cluster.chain.fee(penalty) / penalty.vsize
    require(rate <= 50, f"blocks ask 2 sat/vB, and the penalty paid {rate:.0f}")


def test_a_close_that_nobody_ordered_pays_no_more_than_it_saves(cluster: Cluster) -> None:
    ours = 1_000
    channel = Channel(cluster, 1_000_000, ours)
    cluster.chain.ask(1.5)
    close = pb.CloseCooperativelyRequest(
        channel=channel.id,
        to_holder_sat=ours,
        to_counterparty_sat=channel.sat - ours - 900,
        holder_script=SWEEP,
        counterparty_script=PEER,
        within_blocks=3,
    )
    cluster.mine()
    cluster.writer.close_cooperatively(close)
    cluster.mine(3)
    until(lambda: cluster.chain.waiting(channel.funding), "the late close to be forced")
    cluster.chain.ask(100)
    for _ in range(15):
        cluster.mine()
        require(
            highest_fee_offered(cluster) <= ours, f"{highest_fee_offered(cluster)} sat are offered for {ours}"
        )


def test_a_restart_does_not_refill_a_channels_budget(cleanup: ExitStack) -> None:
    def hook(_: int, call: Json, forward: Forward) -> Json:
        """Blocks pass us over for a reason that the nodes cannot see."""
        reply = forward(call)
        if call["method"] == "getblockstats" and reply.get("result"):
            reply["result"]["feerate_percentiles"] = [20] * 5
        return with_estimate(reply, 20) if call["method"] == "estimatesmartfee" else reply

    cluster = Cluster(cleanup, node_hook=hook)
    channel = Channel(cluster, to_us=10_000)
    htlc = owed(channel, 1_000_000, 226, to_us=10_000)

    def pass_over_until(height: int) -> None:
        cluster.chain.ask(1_000_000)
        while cluster.chain.height < height:
            cluster.mine(pause=2)
        cluster.chain.ask(20)
        cluster.chain.mine()

    pass_over_until(htlc.expiry - 10)
    cluster.chain.ask(1_000_000)
    cluster.kill(2)
    cluster.start(2)
    cluster.wait_until_ready()
    pass_over_until(htlc.expiry - 1)
    require(cluster.is_ours(channel.ours[-1].outpoint(htlc)), "the HTLC is unclaimed")
    require(cluster.fees_paid() <= 905_000, f"{cluster.fees_paid()} sat were paid to save 1,010,000")


def test_replicas_that_start_bid_what_the_last_blocks_asked(cluster: Cluster) -> None:
    cluster.chain.set_node(estimate_lag=6)
    channel = Channel(cluster)
    cluster.mine(8)
    cluster.chain.ask(120)
    cluster.mine()
    cluster.mine()
    cluster.kill(*ALL, power_cut=True)
    cluster.start(*ALL)
    cluster.wait_until_ready()
    until(lambda: cluster.writer.close(channel.id, 1), "the freeze")
    require(not mine_until_spent(cluster, [channel.funding], 1, pause=8), "the close missed its one block")


def test_a_high_floor_sets_no_fee_where_its_node_has_the_only_estimate(cluster: Cluster) -> None:
    chain = cluster.chain
    chain.set_node(estimate_percent=0)
    chain.set_node(0, mempool_vb=100_000)
    closing = channels(cluster, 10)
    for _ in range(12):
        chain.relay(chain.strangers_payment(BULKY_OUTPUTS, 400 * 10_000))
    time.sleep(1)
    for _ in range(4):
        cluster.mine()
    for channel in closing:
        cluster.writer.close(channel.id, 6)
    # Long enough for the turn of each of the five.
    time.sleep(12)
    fee = highest_fee_offered(cluster)
    require(fee <= 50 * CLOSE_VB, f"blocks ask 2 sat/vB, and a close offers {fee} sat")


def test_replicas_that_start_do_not_take_a_block_of_our_penalties_for_the_market(cluster: Cluster) -> None:
    cluster.chain.ask(10)
    cheated, htlcs = (
        channels(cluster, 25, 100_000_000, 50_000_000),
        [Htlc(OUT, 100_000, 900) for _ in range(400)],
    )
    for channel in cheated:
        channel.update(5_000_000, htlcs)
        channel.update(50_000_000)
        cheat(channel, 1)
    cluster.mine()
    revoked = [channel.theirs[1].outpoint(htlc) for channel in cheated for htlc in htlcs[::40]]
    until(lambda: all(map(cluster.chain.waiting, revoked)), "a block of penalties")
    cluster.kill(*ALL)
    cluster.chain.mine()
    cluster.start(*ALL)
    cluster.wait_until_ready()
    time.sleep(3)
    assert cluster.status()["chain"]["feerate_sat_vb"] < 15


def test_replicas_that_start_do_not_bid_blind_while_they_read_the_last_blocks(cleanup: ExitStack) -> None:
    def hook(_: int, call: Json, forward: Forward) -> Json:
        if call["method"] == "getblockstats":
            time.sleep(0.6)
        return forward(call)

    cluster = Cluster(cleanup, node_hook=hook)
    chain = cluster.chain
    chain.set_node(estimate_percent=0)
    chain.ask(5)
    channel = Channel(cluster, 20_000_000)
    htlc = owed(channel, 5_000_000, chain.height + 20)
    outpoint = channel.theirs[-1].outpoint(htlc)
    cluster.kill(*ALL)
    chain.mine(10)
    chain.hand_to_miner(channel.theirs[-1].tx)
    chain.mine()
    cluster.start(*ALL)
    assert not mine_until_spent(cluster, [outpoint], 6, pause=6)
    claim = chain.spent[outpoint]
    require(
        chain.fee(claim) < 25 * claim.vsize, f"blocks ask 5 sat/vB, and a claim paid {chain.fee(claim)} sat"
    )
