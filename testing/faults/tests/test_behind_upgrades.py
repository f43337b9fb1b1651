"""Stores on which release 0.4.0 had a setback."""

import hashlib
from contextlib import ExitStack
from pathlib import Path

from quorumwatch import pb

from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.restores import await_salvage, back_up_all, restore_all
from faults.rig.scenes import refusal
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE
from faults.tests.test_releases import Upgraded

SETBACKS = Path(__file__).parents[1] / "releases/setbacks"


class Unstarted(Upgraded):
    def _first_start(self) -> None: ...
    def wait_until_ready(self) -> None: ...
    def start_gateway(self) -> None: ...


def contents(cluster: Cluster) -> dict[Path, bytes]:
    files = filter(Path.is_file, cluster.data(0).rglob("*"))
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in files}


def test_a_store_with_an_open_setback_is_refused_untouched(cleanup: ExitStack) -> None:
    cluster = Unstarted(cleanup, SETBACKS / "open.tar.xz")
    before = contents(cluster)
    cluster.start(0)
    require(cluster.processes["replica0"].wait(PATIENCE), "the replica has not failed")
    require("under release 0.4.0" in cluster.log("replica0"), "the operator is not told what to do")
    require(contents(cluster) == before, "the store was changed")


def test_a_late_proof_of_an_accepted_loss_stops_only_its_channel(cleanup: ExitStack) -> None:
    cluster = Upgraded(cleanup, SETBACKS / "accepted.tar.xz")
    for lost in cluster.scene["lost"]:
        cluster.writer.check_secret(lost["channel"], pb.Revocation(secret=bytes.fromhex(lost["secret"])))
        cause = refusal(lambda: cluster.writer.close(lost["channel"]))  # noqa: B023
        require(cause == "CAUSE_CLUSTER_BEHIND", "a channel that has lost updates was closed")
    require(cluster.never_shows("behind", 1), "a late proof has ended the cluster")
    cluster.writer.close(cluster.scene["spared"])

    opened_since = Channel(cluster)
    back_up_all(cluster)
    opened_since.update(4_100_000)
    restore_all(cluster)
    await_salvage(cluster)
