"""A node that 0.6.0 has guarded moves to this release. QUORUMWATCH_0_6 names that release's `quorumwatch`, beside
which lie its other two programs."""

import os
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig import cluster as clusters
from faults.rig.cln import node as nodes
from faults.rig.cln.network import BareCluster, Network, needs_lightningd
from faults.rig.cluster import ALL
from faults.rig.verdict import require
from faults.rig.waiting import until

OLD = os.environ.get("QUORUMWATCH_0_6", "")
pytestmark = [needs_lightningd, pytest.mark.skipif(not OLD, reason="QUORUMWATCH_0_6 is not set")]


class Upgradable(BareCluster):
    def spawn(self, name: str, *arguments: str | Path, program: str = "") -> subprocess.Popen[bytes]:
        return super().spawn(name, *arguments, program=program or clusters.PROGRAM)


def test_a_pending_forward_goes_through_the_migration_and_the_loss_of_the_folder(cleanup: ExitStack) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(clusters, "PROGRAM", OLD)
        patch.setattr(nodes, "CONNECTOR", OLD + "-cln")
        cln = Network(Upgradable(cleanup), is_guarded=False)
        cln.open_one_before_guarding(is_up_guarded=True)
        payer, router, payee = cln.path
        cln.pay(cln.path, 5_000_000)
        held = cln.hold(cln.path, 500_000)
        router.kill()
        cln.cluster.kill(*ALL)
    cln.cluster.start(*ALL)
    cln.cluster.wait_until_ready()

    def start_and_pay() -> None:
        router.start()
        cln.resume(payer, payee)
        cln.pay(cln.path, 5_000_000)
        router.kill()

    router.lines = []
    router.guard()
    start_and_pay()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(nodes, "CONNECTOR", OLD + "-cln")
        router.lines = []
        router.guard()
        require("cannot read the journal" in router.refusal(), "0.6.0 starts again")
    shutil.rmtree(router.home / "quorumwatch")
    router.lines = []
    router.guard()
    router.must("takeover")
    start_and_pay()

    lines, router.lines = router.lines, []
    require("Invalid mnemonic" in router.refusal(), "it starts without the connector")
    router.lines = lines
    router.start()
    cln.resume(payer, payee)
    held.settle()
    until(lambda: payer.outcome(held.hash) == "complete", "the payment")
    guarded = {one["peer_id"]: one["guarded"] for one in router.rpc("quorumwatch-channels")["channels"]}
    require(guarded == {payer.id: True, payee.id: False}, f"the channels are {guarded}")
