"""Bitcoin nodes that are stuck, slow to relay or on a chain that changed cost no money."""

import threading
from collections import Counter
from contextlib import ExitStack

import quorumwatch

from faults.rig.bolt3 import OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.node_proxy import Forward, Json, failure, success
from faults.rig.scenes import channels, cheat, cheatable, claims_in_time, owed
from faults.rig.transaction import ANYONE, PEER, Outpoint, Tx, decode
from faults.rig.verdict import require
from faults.rig.waiting import until, within


def as_of(tip: Json, call: Json, reply: Json) -> Json:
    """The reply of a node that has heard of no block since `tip`, with a block for every ten minutes."""
    method, height = call["method"], tip["blocks"]
    if method == "getblockchaininfo":
        age = 600 * (reply["result"]["blocks"] - height)
        return success(call, tip | {key: tip[key] - age for key in ("time", "mediantime") if key in tip})
    if method == "getblockhash" and call["params"][0] >= height:
        is_tip = call["params"][0] == height
        return (
            success(call, tip["bestblockhash"]) if is_tip else failure(call, -8, "Block height out of range")
        )
    if method == "getblockheader" and isinstance(header := reply.get("result"), dict):
        if header["height"] >= height and call["params"][0] != tip["bestblockhash"]:
            return failure(call, -5, "Block not found")
        header["confirmations"] = height - header["height"] + 1
    return reply


def test_nodes_that_stopped_on_a_stale_block_do_not_outvote_more_work(cleanup: ExitStack) -> None:
    stuck_at: Json = {}

    def hook(replica: int, call: Json, forward: Forward) -> Json:
        reply = forward(call)
        return as_of(stuck_at, call, reply) if stuck_at and replica < 3 else reply

    cluster = Cluster(cleanup, node_hook=hook)
    channel = Channel(cluster)
    htlc = owed(channel, 3_000_000, 223)
    # Past the grace that a new preimage has.
    cluster.mine(3, pause=12)
    stuck_at.update(cluster.chain.rpc("getblockchaininfo"))
    cluster.chain.reorg(1)
    require(claims_in_time(channel, htlc, seen_by=[]), "the HTLC is unclaimed at its expiry")


def test_a_funding_that_a_deep_reorg_undoes_is_noticed(cluster: Cluster) -> None:
    chain, fundings = cluster.chain, list[Tx]()

    def fund(sat: int, script: bytes) -> Outpoint:
        fundings.append(chain.strangers_payment([(sat, script)], 1_000))
        return fundings[0].id, 0

    def is_in_alarm() -> bool:
        return any("fund" in alarm for alarm in cluster.alarms())

    channel = Channel(cluster, to_us=1_000, fund=fund)
    chain.relay(fundings[0])
    for _ in range(6):
        cluster.mine(pause=0.5)
    channel.update(2_000)
    # Deep enough for every replica to have looked again.
    cluster.mine(3, pause=5)
    chain.reorg(9)
    chain.hand_to_miner(Tx(fundings[0].inputs, [(channel.sat, PEER)], witness={0: [ANYONE]}))
    for _ in range(12):
        cluster.mine(pause=0.5)
    assert chain.rpc("gettxout", fundings[0].id[::-1].hex(), 0, True) is None
    try:
        channel.update(9_000_000)
    except (quorumwatch.Refused, quorumwatch.Closing):
        return
    require(within(10, is_in_alarm), "9,000,000 sat were credited in silence, in a channel with no funding")


def test_a_claim_that_is_slow_to_come_back_is_not_made_anew(cleanup: ExitStack) -> None:
    queued: list[Tx] = []

    def hook(_: int, call: Json, forward: Forward) -> Json:
        """With `-privatebroadcast`, the mempool gets a transaction only from the network."""
        if call["method"] != "sendrawtransaction":
            return forward(call)
        queued.append(tx := decode(call["params"][0]))
        return success(call, tx.id[::-1].hex())

    def most_made() -> int:
        return max(Counter({tx.id: tx.spends[0] for tx in queued}.values()).values())

    cluster = Cluster(cleanup, node_hook=hook)
    cheat(cheatable(cluster))
    cluster.mine(pause=0)
    until(lambda: queued, "the penalty")
    within(20, lambda: most_made() > 5)
    require(most_made() <= 5, f"{most_made()} different transactions were made for one output")


def test_a_node_whose_broadcasts_hang_holds_up_no_close(cleanup: ExitStack) -> None:
    is_over = threading.Event()

    def hook(replica: int, call: Json, forward: Forward) -> Json:
        if replica == 0 and call["method"] in ("sendrawtransaction", "submitpackage"):
            is_over.wait()
        return forward(call)

    cluster = Cluster(cleanup, node_hook=hook)
    cleanup.callback(is_over.set)
    closing = channels(cluster, 30)
    cluster.chain.ask(20)
    cluster.mine()
    for channel in closing:
        cluster.writer.close(channel.id, 6)
    is_out = within(60, lambda: all(cluster.chain.waiting(channel.funding) for channel in closing))
    require(bool(is_out), "some closes are not sent before the next block")


def test_a_claim_that_is_evicted_before_its_broadcast_is_answered_comes_back(cleanup: ExitStack) -> None:
    evictions: list[tuple[Tx, Tx]] = []
    one_at_a_time = threading.Lock()

    def hook(_: int, call: Json, forward: Forward) -> Json:
        if call["method"] != "sendrawtransaction" or outpoint not in decode(call["params"][0]).spends:
            return forward(call)
        with one_at_a_time:
            reply = forward(call)
            for tx in evictions.pop() if evictions else ():
                cluster.chain.relay(tx)
            return reply

    cluster = Cluster(cleanup, node_hook=hook)
    channel, htlc = Channel(cluster), Htlc(OUT, 2_000_000, 900)
    channel.update(2_000_000, [htlc])
    channel.update(4_000_000)
    outpoint = channel.theirs[1].outpoint(htlc)
    for _ in range(8):
        rival = channel.peer_takes(channel.theirs[1], htlc, fee=20_000)
        evictions.append((rival, Tx([(rival.spends[1], 0)], [(5_000, PEER)], witness={0: [ANYONE]})))
    cheat(channel, 1)
    cluster.mine(pause=0)
    is_back = within(60, lambda: not evictions and cluster.chain.waiting(outpoint))
    require(bool(is_back), "the penalty stays out of the mempool")
