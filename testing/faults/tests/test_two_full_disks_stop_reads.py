"""Where full disks leave no room for a veto, a read still brings the preimages, and is marked undecided.

A channel has an HTLC and its preimage. One replica is down, two of the other four disks are full, and the
gateway restarts. Four trusted replicas answer it, and updates are refused as `DisksFull`.

The node's read must bring the preimage.
"""

import os
from contextlib import ExitStack

from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import owed, refusal
from faults.rig.verdict import require
from faults.rig.waiting import until, within


def scene(cleanup: ExitStack, full: int) -> None:
    def edit(cluster: Cluster) -> None:
        for path in cluster.folder.glob("*/cluster.toml"):
            path.write_text(
                path.read_text().replace("[[replica]]\n", "[[replica]]\ndisk_budget_mib = 1000\n")
            )

    cluster = Cluster(cleanup, edit=edit)
    channel, probe = Channel(cluster), Channel(cluster)
    htlc = owed(channel, 100_000, 1_000)
    cluster.kill(4)
    # Each link to the file counts against the budget.
    (cluster.folder / "ballast").write_bytes(os.urandom(10 << 20))
    for replica in range(full):
        for n in range(100):
            os.link(cluster.folder / "ballast", cluster.data(replica) / f"ballast{n}")
    until(
        lambda: (
            sum(bool(view["disk"] and view["disk"]["is_full"]) for view in cluster.status()["replicas"][:4])
            == full
        ),
        "the full disks",
    )
    cluster.restart_gateway()
    until(lambda: refusal(lambda: probe.move_ours(3_000_000)) == "CAUSE_DISKS_FULL", "the gateway to know")

    shown = within(25, channel.read)
    require(
        shown and htlc.preimage in shown.preimages, f"no read brings the preimage: {refusal(channel.read)}"
    )


def test_a_read_brings_the_preimages_beside_two_full_disks(cleanup: ExitStack) -> None:
    scene(cleanup, full=2)
