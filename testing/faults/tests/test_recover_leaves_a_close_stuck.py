"""`recover` sweeps our balance from each peer's close, and with a store it claims HTLCs.

The cluster is lost, and one current store is left. We hold the preimage of a 1,000,000 sat HTLC that
expires in 30 blocks. The peer force-closes as asked, with a commitment that pays 2 sat/vB while blocks ask
10, and adds no child. Our anchor and the whole fee wallet are free. The HTLC must be ours before it
expires.
"""

import time

import pytest

from faults.rig.backups import Ruin
from faults.rig.bolt3 import OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.scenes import owed
from faults.rig.verdict import require
from faults.rig.waiting import until, within


def play(cluster: Cluster, asked: int) -> None:
    channel, chain = Channel(cluster, we_fund=True), cluster.chain
    htlc = owed(channel, 1_000_000, 230)
    theirs = channel.theirs[-1]
    time.sleep(2)
    ruin = Ruin(cluster, survivors=[3])
    chain.ask(asked)
    chain.mine()
    ruin.recover("--store", cluster.data(3))
    until(lambda: "1 open" in cluster.log("recover"), "its report")
    chain.relay(theirs.tx)
    while chain.height < htlc.expiry and not cluster.is_ours(theirs.outpoint(htlc)):
        chain.mine()
        until(lambda: f"Block {chain.height}:" in cluster.log("recover"), "its report")
    if not cluster.is_ours(theirs.outpoint(htlc)):
        assert chain.waiting(channel.funding)
        chain.ask(1)
        chain.mine()
        chain.hand_to_miner(channel.peer_takes(theirs, htlc))
        chain.mine()
    require(
        cluster.is_ours(theirs.outpoint(htlc)),
        "the close waited until the expiry, and the peer took the HTLC back",
    )


def test_recover_adds_a_fee_to_a_peers_stuck_close(cluster: Cluster) -> None:
    play(cluster, asked=10)


@pytest.mark.parametrize("was_frozen", [False, True])
def test_so_do_salvaging_replicas(cluster: Cluster, was_frozen: bool) -> None:
    channel, chain = Channel(cluster, we_fund=True), cluster.chain
    htlc = owed(channel, 1_000_000, 230)
    # Every answer then needs the two stores that are left.
    cluster.kill(0, 1)
    channel.update(3_000_000, [htlc])
    theirs = channel.theirs[-1]
    if was_frozen:
        chain.ask(100_000, floor=100_000)
        cluster.writer.close(channel.id, 6)
        until(lambda: all("frozen" in cluster.log(f"replica{replica}") for replica in (3, 4)), "the freeze")
    Ruin(cluster, survivors=[3, 4])
    chain.ask(10)
    chain.mine(htlc.expiry - 18 - chain.height)
    chain.relay(theirs.tx)
    cluster.start(*ALL)
    outputs = [(theirs.tx.id, index) for index in range(len(theirs.tx.outputs))]
    require(within(40, lambda: any(map(chain.waiting, outputs))), "the close gets no child")
    chain.mine()
    require(cluster.offers_claim(theirs.outpoint(htlc), 40), "the HTLC is not claimed")


@pytest.mark.parametrize("is_ours", [False, True])
def test_also_for_our_own_close_or_a_heavier_one(cluster: Cluster, is_ours: bool) -> None:
    channel, chain = Channel(cluster, we_fund=True), cluster.chain
    htlc = owed(channel, 1_000_000, 230)
    cluster.kill(0, 1)
    channel.move_theirs(3_000_000, [htlc, Htlc(OUT, 2_000, 900)])
    close = channel.ours[-1] if is_ours else channel.theirs[-1]
    if not is_ours:
        chain.ask(100_000, floor=100_000)
    cluster.writer.close(channel.id, 6)
    until(lambda: all("frozen" in cluster.log(f"replica{replica}") for replica in (3, 4)), "the freeze")
    until(lambda: not is_ours or chain.waiting(channel.funding), "our close")
    # A later write puts the freeze's certificate on their disks.
    Channel(cluster)
    Ruin(cluster, survivors=[3, 4])
    chain.ask(20)
    if not is_ours:
        chain.relay(close.tx)
    chain.mine(htlc.expiry - 12 - chain.height)
    outputs = [(close.tx.id, index) for index in range(len(close.tx.outputs))]
    before = list(map(chain.waiting, outputs))
    cluster.start(*ALL)
    require(within(40, lambda: list(map(chain.waiting, outputs)) != before), "the close gets no new child")
    chain.mine()
    require(cluster.offers_claim(close.outpoint(htlc), 40), "the HTLC is not claimed")
