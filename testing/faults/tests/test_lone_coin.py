"""A close that is not worth today's fee waits in the mempool at its budget, for a cheap block.

The wallet is one coin of 700,000 sat. One of two channels owes us 90,000 sat, and its peer is silent.
Blocks ask 150 sat/vB, except that one asks 15, too briefly for the estimates. The HTLC must be claimed, as
release 0.5.0 does.
"""

from collections.abc import Callable, Sequence
from contextlib import ExitStack

from faults.rig.bolt3 import Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.node_proxy import Forward, Json
from faults.rig.scenes import owed, with_estimate
from faults.rig.verdict import require


def lost_at_expiry(
    cluster: Cluster,
    owed: Sequence[tuple[Channel, Htlc]],
    pause: float = 4,
    before_block: Callable[[], None] = lambda: None,
) -> list[Htlc]:
    """Mines to the HTLCs' common expiry. The peers then time out what is left. Returns what we did not get."""
    chain, expiry = cluster.chain, owed[0][1].expiry

    def left() -> list[tuple[Channel, Htlc]]:
        return [(one, htlc) for one, htlc in owed if not cluster.is_ours(one.ours[-1].outpoint(htlc))]

    while chain.height < expiry and left():
        before_block()
        cluster.mine(pause=pause)
        closed = len({one.id for one, _ in owed if one.funding in chain.spent})
        shapes = [(len(tx.inputs), len(tx.outputs)) for at, tx in chain.mined.values() if at == chain.height]
        print(
            f"block {chain.height}: {closed} closed, {len(left())} HTLCs left, inputs and outputs {shapes[:8]}"
        )
    for one, htlc in left():
        if one.ours[-1].tx.id in chain.mined:
            chain.hand_to_miner(one.peer_takes(one.ours[-1], htlc))
    cluster.mine(pause=0)
    return [htlc for _, htlc in left()]


def steady_estimates(_: int, call: Json, forward: Forward) -> Json:
    reply = forward(call)
    return with_estimate(reply, 150) if call["method"] == "estimatesmartfee" else reply


def scene(cleanup: ExitStack, coins: list[int]) -> None:
    cluster = Cluster(cleanup, coins=coins, node_hook=steady_estimates)
    chain = cluster.chain
    chain.ask(150)
    for _ in range(4):
        cluster.mine()
    Channel(cluster)
    channel = Channel(cluster, to_us=1_000)
    htlc = owed(channel, 90_000, chain.height + 20, to_us=1_000)

    def set_fees() -> None:
        chain.ask(15 if (htlc.expiry - chain.height) == 9 else 150)

    lost = lost_at_expiry(cluster, [(channel, htlc)], pause=3, before_block=set_fees)
    require(
        not lost,
        f"the HTLC expired, after {cluster.fees_paid()} in fees",
    )


def test_with_one_coin_a_priced_out_close_catches_a_cheap_block(cleanup: ExitStack) -> None:
    scene(cleanup, [700_000])
