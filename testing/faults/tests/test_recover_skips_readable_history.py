""" "Keep each store that is left, however old or damaged".

One store is left, with one flipped bit in its history's manifest. Every row is still readable, and storage
§ Damage says that they come back. A peer cheats with a commitment that has an HTLC of 3,000,000 sat.
`recover` must take it, as it does from an undamaged store, and as a salvaging replica does from the damaged
one.
"""

from faults.rig.backups import Ruin
from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.scenes import cheat, cheatable, mine_until_spent
from faults.rig.verdict import require
from faults.rig.waiting import until


def play(cluster: Cluster, is_damaged: bool, salvages: bool = False) -> None:
    channel, other, htlc = Channel(cluster), cheatable(cluster), Htlc(IN, 3_000_000, 600)
    for htlcs in ([htlc], [], [], []):
        channel.update(4_000_000, htlcs)
    manifest, records = cluster.data(4) / "history/current", cluster.data(4) / "records/current"
    # Pruning another channel brings on a checkpoint, which takes the rows out of the log.
    before, punished = records.read_bytes(), cheat(other)
    cluster.chain.mine()
    assert not mine_until_spent(cluster, [punished], 3)
    cluster.mine(101, pause=0)
    until(lambda: records.read_bytes() != before, "a checkpoint")

    ruin = Ruin(cluster, survivors=[4])
    if is_damaged:
        content = bytearray(manifest.read_bytes())
        content[len(content) // 2] ^= 1
        manifest.write_bytes(content)
    balance = cheat(channel, 1)
    cluster.chain.mine()
    if salvages:
        cluster.start(*ALL)
    else:
        ruin.recover("--store", cluster.data(4))
    until(lambda: cluster.chain.waiting(balance), "the penalty for the balance")
    cluster.chain.mine()
    stolen = channel.theirs[1].outpoint(htlc)
    require(
        cluster.is_ours(stolen) or cluster.offers_claim(stolen), "no penalty for the HTLC of 3,000,000 sat"
    )


def test_a_damaged_manifest_costs_recover_no_penalty(cluster: Cluster) -> None:
    play(cluster, is_damaged=True)
