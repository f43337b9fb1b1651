"""`recover` sweeps our balance from each peer's close, and with a store it claims HTLCs.

The cluster is lost, and one current store is left. We hold the preimage of a 1,000,000 sat HTLC that
expires in 30 blocks. The peer force-closes as asked, with a commitment that pays 2 sat/vB while blocks ask
10, and adds no child. Our anchor and the whole fee wallet are free. The HTLC must be ours before it
expires.
"""

import time

from faults.rig.backups import Ruin
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import owed
from faults.rig.verdict import require
from faults.rig.waiting import until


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
