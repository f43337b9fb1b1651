"""Make the new cluster with a new seed, and run `recover` again if a peer closes later.

The cluster is lost. While a peer takes its time, the operator makes the new one from the same layout, with
a new seed. The peer then closes. `recover` must sweep that and empty the old fee wallet, which the new
cluster cannot spend.
"""

import subprocess

from faults.rig.backups import Ruin, backup_of, wallet
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, Cluster
from faults.rig.scenes import peer_closes
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until


def play(cluster: Cluster, new_cluster_runs: bool) -> None:
    channel = Channel(cluster)
    until(lambda: "channel " in backup_of(cluster).read_text(), "the backup")
    ruin = Ruin(cluster)
    if new_cluster_runs:
        new = cluster.folder / "new"
        subprocess.run([PROGRAM, "init", new, "--layout", cluster.folder / "layout.toml"], check=True)
        for replica in ALL:
            cluster.spawn(f"new{replica}", "replica", "--dir", new / f"replica{replica}")
        subprocess.run([PROGRAM, "bootstrap", "--dir", new / "operator"], check=True)

    balance = peer_closes(channel)
    ruin.chain.mine()
    ruin.recover("--backup", backup_of(cluster))
    until(lambda: ruin.chain.waiting(balance), "the sweep")
    ruin.chain.mine(7)
    ruin.process.wait(PATIENCE)
    require(
        not wallet(cluster),
        f"{len(wallet(cluster))} coins are left: {cluster.log('recover').splitlines()[-1]}",
    )


def test_recover_empties_the_wallet_beside_a_cluster_of_another_seed(cluster: Cluster) -> None:
    play(cluster, new_cluster_runs=True)
