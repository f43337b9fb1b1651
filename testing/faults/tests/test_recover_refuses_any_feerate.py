"""If emptying the wallet does not confirm, run it again "with a `--feerate`".

`recover` runs beside a freshly synced Bitcoin node, which has no fee estimates yet. Blocks ask 10 sat/vB,
and the operator names 12. The fee wallet must be emptied.
"""

from faults.rig.backups import Ruin
from faults.rig.cluster import SWEEP, Cluster
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE


def play(cluster: Cluster, estimate_percent: int) -> None:
    ruin = Ruin(cluster)
    ruin.chain.ask(10)
    ruin.chain.set_node(estimate_percent=estimate_percent)
    ruin.chain.mine(6)
    ruin.recover("--seed-only", "--feerate", "12")
    ruin.process.wait(PATIENCE)
    ruin.chain.mine(2)
    require(
        any(tx.paid_to(SWEEP) for _, tx in ruin.chain.mined.values()), cluster.log("recover").splitlines()[-1]
    )


def test_recover_takes_the_operators_rate_without_an_estimate(cluster: Cluster) -> None:
    play(cluster, estimate_percent=0)
