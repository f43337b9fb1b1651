"""Moves that many tests of claims and forwards make."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import quorumwatch
from quorumwatch import pb

from faults.rig.bolt3 import IN, OUT, Htlc, to_remote_script
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.node_proxy import Json
from faults.rig.transaction import PEER, Outpoint, Output
from faults.rig.waiting import until, within

# About 10,000 vB.
BULKY_OUTPUTS: list[Output] = [(1_000, PEER)] * 230


def channels(cluster: Cluster, count: int, sat: int = 10_000_000, to_us: int = 4_000_000) -> list[Channel]:
    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(lambda _: Channel(cluster, sat, to_us), range(count)))


def cheatable(cluster: Cluster) -> Channel:
    """The peer has revoked its commitment 0, in which it had 9,000,000 sat."""
    channel = Channel(cluster, to_us=1_000_000)
    channel.update(9_000_000)
    return channel


def cheat(channel: Channel, number: int = 0) -> Outpoint:
    """Puts a revoked commitment in the next block, and returns the cheater's balance."""
    channel.cluster.chain.hand_to_miner(channel.theirs[number].tx)
    return channel.theirs[number].balance


def owed(channel: Channel, sat: int, expiry: int, to_us: int = 4_000_000) -> Htlc:
    """An HTLC to us whose preimage the cluster holds, and which the peer never settles."""
    htlc = Htlc(IN, sat, expiry)
    channel.update(to_us, [htlc])
    channel.save_preimages(htlc)
    return htlc


def refusal(call: Callable[[], object]) -> str | None:
    """The cause for which the call was refused, if it was."""
    try:
        call()
    except quorumwatch.Refused as refused:
        return pb.Cause.Name(pb.Cause.ValueType(refused.cause))
    return None


def pay_onward(onward: Channel, htlcs: Sequence[Htlc], delta: int = 40) -> str | None:
    """Offers received HTLCs on another channel, once the cluster knows the chain. Returns any refusal."""
    offered = [Htlc(OUT, htlc.sat, htlc.expiry - delta, htlc.preimage) for htlc in htlcs]
    causes: list[str | None] = []

    def is_judged() -> bool:
        causes.append(refusal(lambda: onward.update(3_000_000, offered)))
        return causes[-1] != "CAUSE_FORWARD_CHAIN_UNKNOWN"

    until(is_judged, "the cluster to know the chain")
    return causes[-1]


def mine_until_spent(
    cluster: Cluster,
    outpoints: Sequence[Outpoint],
    blocks: int,
    pause: float = 2,
    seen_by: Sequence[int] | None = None,
) -> list[Outpoint]:
    """Mines up to `blocks`, and returns what is still unspent.

    Each block waits up to 10 s for the claims to be in the mempool, and `pause` more for their bids.
    """
    chain = cluster.chain

    def unspent() -> list[Outpoint]:
        return [outpoint for outpoint in outpoints if outpoint not in chain.spent]

    for _ in range(blocks):
        if unspent():
            within(10, lambda: all(map(chain.waiting, unspent())))
            time.sleep(pause)
            cluster.mine(pause=0, seen_by=seen_by)
    return unspent()


def claims_in_time(channel: Channel, htlc: Htlc, seen_by: Sequence[int] | None = None) -> bool:
    """Mines until the peer could time the HTLC out, and tells whether the cluster took it first."""
    cluster, outpoint = channel.cluster, channel.ours[-1].outpoint(htlc)
    while cluster.chain.height < htlc.expiry and not cluster.is_ours(outpoint):
        cluster.mine(pause=2 if htlc.expiry - cluster.chain.height <= 19 else 0, seen_by=seen_by)
    return cluster.is_ours(outpoint)


def highest_fee_offered(cluster: Cluster) -> int:
    """In any transaction that a replica has sent. An input that is still unconfirmed counts as nothing."""
    values = cluster.chain.values
    return max(
        (
            sum(values.get(outpoint, 0) for outpoint in tx.spends) - sum(sat for sat, _ in tx.outputs)
            for tx in cluster.chain.submitted()
        ),
        default=0,
    )


def with_estimate(reply: Json, sat_vb: float) -> Json:
    """Replaces the rate in a reply to `estimatesmartfee`."""
    return reply | {"result": {"blocks": reply["result"]["blocks"], "feerate": round(sat_vb / 1e5, 8)}}


def peer_closes(channel: Channel) -> Outpoint:
    """Returns our balance."""
    channel.cluster.chain.hand_to_miner(channel.theirs[-1].tx)
    return channel.theirs[-1].find(to_remote_script(channel.node))
