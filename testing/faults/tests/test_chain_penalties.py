"""A cheat is punished within 3 blocks, whatever else the chain, the nodes and the cluster are doing."""

import json
import threading
import time
from contextlib import ExitStack

from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.node_proxy import Forward, HttpFailure, Json
from faults.rig.scenes import BULKY_OUTPUTS, channels, cheat, cheatable, mine_until_spent
from faults.rig.transaction import ANYONE, PEER, Tx, named
from faults.rig.verdict import require
from faults.rig.waiting import until


def test_nodes_that_are_known_to_be_stuck_hold_no_bid_down(cleanup: ExitStack) -> None:
    is_stuck, last = threading.Event(), dict[str, Json]()

    def hook(replica: int, call: Json, forward: Forward) -> Json:
        reply, method = forward(call), call["method"]
        key = json.dumps([replica, method, call["params"]])
        if replica > 2 or method not in (
            "getblockchaininfo",
            "estimatesmartfee",
            "getmempoolinfo",
            "getindexinfo",
        ):
            return reply
        if not is_stuck.is_set():
            last[key] = reply["result"]
        heard_of = {"headers": reply["result"]["headers"]} if method == "getblockchaininfo" else {}
        return reply | {"result": {**last.get(key, {}), **heard_of} or reply["result"]}

    cluster, well = Cluster(cleanup, node_hook=hook), (3, 4)
    channel = cheatable(cluster)
    cluster.mine(3, pause=3)
    is_stuck.set()
    cluster.mine(5, seen_by=well)
    until(lambda: any("unfit" in alarm for alarm in cluster.alarms()), "the stuck nodes to be noticed")
    cluster.chain.ask(30)
    for _ in range(4):
        cluster.mine(seen_by=well)
    balance = cheat(channel)
    cluster.mine(seen_by=well)
    require(not mine_until_spent(cluster, [balance], 3, seen_by=well), "the penalty is late")


def test_cheap_parents_do_not_set_a_blocks_rate(cluster: Cluster) -> None:
    chain = cluster.chain

    def others_close() -> None:
        """Parents at 1 sat/vB, with children that bring each pair to 60."""
        for _ in range(12):
            parent = chain.strangers_payment([(1_000_000, PEER), *BULKY_OUTPUTS], 10_000)
            chain.relay(parent)
            chain.relay(Tx([((parent.id, 0), 0)], [(404_000, PEER)], witness={0: [ANYONE]}))

    chain.set_node(estimate_lag=6)
    channel = cheatable(cluster)
    cluster.mine(7)
    chain.ask(40)
    balance = cheat(channel)
    others_close()
    cluster.mine()
    for _ in range(3):
        others_close()
        mine_until_spent(cluster, [balance], 1)
    require(cluster.is_ours(balance), "the penalty is late")


def test_a_penalty_that_is_worth_its_fee_goes_ahead_of_our_closes(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, coins=[250_000] * 12_000)
    cheater = Channel(cluster, 20_000_000)
    cheater.update(4_000_000, [Htlc(IN, 22_000, 900) for _ in range(230)])
    cheater.update(4_000_000)
    # They fill five blocks, and each is smaller than the penalty, which so cannot slip in beside them.
    crowd, htlcs = (
        channels(cluster, 470, 200_000_000, 100_000_000),
        [Htlc(IN, 10_000, 900) for _ in range(240)],
    )
    for channel in crowd:
        channel.move_ours(100_000_000, htlcs)
    cluster.chain.ask(120)
    cluster.mine(3)
    for channel in crowd:
        cluster.writer.close(channel.id, 6)
    until(
        lambda: sum(bool(cluster.chain.waiting(each.funding)) for each in crowd) >= 180,
        "two blocks of closes",
    )
    cheat(cheater, 1)
    cluster.mine(pause=3)
    revoked = cheater.theirs[1]
    late = mine_until_spent(cluster, [revoked.outpoint(htlc) for htlc in revoked.htlcs], 3, pause=5)
    require(not late, f"{len(late)} revoked HTLCs are left after 3 blocks")


def test_replicas_that_start_look_for_cheats_before_routine_work(cleanup: ExitStack) -> None:
    is_busy, nodes = threading.Event(), [threading.Lock() for _ in ALL]

    def hook(replica: int, call: Json, forward: Forward) -> Json:
        """A pass over all the fundings takes 40 s, as it does with many more channels on a busy machine."""
        if is_busy.is_set() and call["method"] in ("gettxspendingprevout", "gettxout"):
            with nodes[replica]:
                time.sleep(0.04 * (len(call["params"][0]) if call["method"] == "gettxspendingprevout" else 1))
        return forward(call)

    cluster = Cluster(cleanup, node_hook=hook)
    channels(cluster, 1_000)
    cheated = [cheatable(cluster) for _ in range(10)]
    cluster.mine(7, pause=3)
    cluster.kill(*ALL)
    balances = [cheat(channel) for channel in cheated]
    cluster.chain.mine()
    is_busy.set()
    cluster.start(*ALL)
    for _ in range(3):
        time.sleep(5)
        cluster.chain.mine()
    late = [balance for balance in balances if not cluster.is_ours(balance)]
    require(not late, f"{len(late)} of 10 penalties are late")


def test_one_stale_index_entry_hides_no_other_cheat(cleanup: ExitStack) -> None:
    stale_blocks: dict[str, str] = {}

    def hook(replica: int, call: Json, forward: Forward) -> Json:
        if stale_blocks and replica != 0:
            raise HttpFailure
        reply = forward(call)
        for item in reply["result"] if call["method"] == "gettxspendingprevout" else []:
            if "blockhash" in item:
                item["blockhash"] = stale_blocks.get(f"{item['txid']}:{item['vout']}", item["blockhash"])
        return reply

    cluster = Cluster(cleanup, node_hook=hook)
    honest, cheated = Channel(cluster), [cheatable(cluster) for _ in range(20)]
    cluster.kill(*ALL)
    cluster.chain.hand_to_miner(honest.theirs[0].tx)
    cluster.chain.mine()
    stale_blocks[named(honest.funding)] = cluster.chain.rpc("getblockhash", cluster.chain.height)
    cluster.chain.reorg(1)
    balances = [cheat(channel) for channel in cheated]
    cluster.chain.mine()
    assert honest.funding in cluster.chain.spent
    cluster.start(*ALL)
    late = mine_until_spent(cluster, balances, 3, pause=0, seen_by=[0])
    require(not late, f"{len(late)} of 20 cheats are unpunished")


def test_a_pin_at_the_miners_does_not_pass_for_a_rise_in_fees(cluster: Cluster) -> None:
    chain = cluster.chain

    def others_pay_more() -> None:
        """For three tenths of a block."""
        for _ in range(7):
            chain.relay(chain.strangers_payment([(1_000, PEER)] * 1_000, 43_060 * 60))

    chain.set_node()
    chain.ask(10)
    channel, htlcs = Channel(cluster, 30_000_000, 10_000_000), [Htlc(OUT, 6_000, 900) for _ in range(8)]
    # The peer has next to no balance, so nothing else of the channel confirms in the first block.
    channel.update(29_945_940, htlcs, fee=5_000)
    channel.update(10_000_000)
    revoked = channel.theirs[1]
    pinned = htlcs[0]
    for _ in range(3):
        others_pay_more()
        cluster.mine()
    cheat(channel, 1)
    # Our nodes get the penalty long before the pin, and so never take the pin.
    chain.set_node(relay_ms=15_000)
    others_pay_more()
    chain.mine()
    chain.relay(channel.peer_takes(revoked, pinned, fee=8 * 86_300, padding=2_000))
    time.sleep(17)
    chain.set_node(relay_ms=100)
    others_pay_more()
    cluster.mine(pause=6)
    assert cluster.status()["chain"]["feerate_sat_vb"] < 20
