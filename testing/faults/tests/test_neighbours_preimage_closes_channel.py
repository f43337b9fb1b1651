"""Whether an HTLC sets a deadline depends "on its own node alone".

Paris receives an HTLC, forwards nothing, and fails it: it signs the peer's commitment without it. The peer
goes away before it answers. The same hash is then paid through the first node. Paris has nothing to defend,
so its channel must stay open.
"""

import os

from quorumwatch import pb

from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.verdict import require


def scene(cluster: Cluster, is_same_hash: bool) -> None:
    of_paris, of_first_node = Channel(cluster.add_node("paris")), Channel(cluster)
    failed = Htlc(IN, 500_000, cluster.chain.height + 40)
    of_paris.update(4_000_000, [failed])
    of_paris.move_theirs(4_000_000)

    paid = Htlc(IN, 500_000, failed.expiry, failed.preimage if is_same_hash else os.urandom(32))
    of_first_node.update(4_000_000, [paid])
    of_first_node.save_preimages(paid)
    of_first_node.update(4_500_000)
    for block in range(27):
        cluster.mine(pause=0 if block < 20 else 2)

    is_taken = cluster.is_ours(of_paris.ours[-1].outpoint(failed))
    require(
        of_paris.phase == pb.PHASE_OPEN,
        "Paris's channel was force-closed"
        + (", and the HTLC that it had failed was claimed" if is_taken else ""),
    )


def test_a_neighbours_preimage_closes_no_channel(cluster: Cluster) -> None:
    scene(cluster, is_same_hash=True)
