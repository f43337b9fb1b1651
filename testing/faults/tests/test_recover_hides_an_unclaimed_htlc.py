"""`recover` says what it has left, so that the operator goes on looking for a store that can claim it.

The cluster is lost. We fund a channel in which the peer has no balance yet, and it closes with our first
payment of 3,000,000 sat pending, and overdue. `recover`, with the static backup alone, sweeps our balance
and cannot claim the HTLC. It must not end as if nothing were left. A store that turns up afterwards shows
that the HTLC was ours to take.
"""

import time
from collections.abc import Sequence

from quorumwatch import pb

from faults.rig import bolt3
from faults.rig.backups import Ruin, backup_of
from faults.rig.bolt3 import OUT, Commitment, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.verdict import require
from faults.rig.waiting import until

SAT, FEE = 10_000_000, 1_000


class Trimming(Channel):
    """Leaves out a balance of nothing. Both anchors stay while there is an HTLC."""

    def _build(self, is_ours: bool, terms: pb.Commitment, point: bytes, htlcs: Sequence[Htlc]) -> Commitment:
        built = super()._build(is_ours, terms, point, htlcs)
        if built.tx.outputs[0][0] == 0:
            del built.tx.outputs[0]
            built.htlcs = {htlc: (index - 1, script) for htlc, (index, script) in built.htlcs.items()}
        return built


def scene(cluster: Cluster, to_peer: int) -> None:
    chain, channel = cluster.chain, Trimming(cluster, SAT, to_us=9_990_000, we_fund=True)
    htlc = Htlc(OUT, 3_000_000, chain.height + 40)
    channel.update(SAT - htlc.sat - FEE - 2 * bolt3.ANCHOR_SAT - to_peer, [htlc], FEE)
    until(lambda: f"{channel.id:016x}" in backup_of(cluster).read_text(), "the static backup")
    time.sleep(1)
    ruin, close = Ruin(cluster, survivors=[1]), channel.theirs[-1]
    chain.hand_to_miner(close.tx)
    chain.mine(50)
    ruin.recover("--backup", backup_of(cluster))
    for _ in range(60):
        if ruin.process.poll() is None:
            time.sleep(1)
            chain.mine()
    assert ruin.process.poll() is not None and cluster.is_ours(
        close.find(bolt3.to_remote_script(channel.node))
    )
    code, said = ruin.process.returncode, cluster.log("recover")
    assert close.outpoint(htlc) not in chain.spent

    ruin.recover("--store", cluster.data(1))
    assert cluster.offers_claim(close.outpoint(htlc), 60)
    require(
        code != 0 or "Left:" in said, f"3,000,000 sat of ours are unclaimed, and it ended with: {said[-400:]}"
    )


def test_recover_names_an_htlc_beside_a_lone_balance(cluster: Cluster) -> None:
    scene(cluster, to_peer=0)
