"""Two nodes of one cluster, whose closes pay the same sweep address."""

from contextlib import ExitStack

from faults.rig.cln.network import BareCluster, Network, needs_lightningd
from faults.rig.verdict import expect_failure, require
from faults.rig.waiting import until

pytestmark = needs_lightningd


def test_their_channel_closes_cooperatively(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup))
    _, funder, other = cln.path
    cln.cluster.node_command("add", "second").check_returncode()
    other.guard("second")
    cln.start()
    cln.open((funder, other))
    cln.pay([other, funder], 1_000_000)
    until(lambda: not funder.channel(other)["htlcs"] and not other.channel(funder)["htlcs"], "the payment")
    kind = funder.rpc("close", other.id, 10)["type"]
    require("takes from the holder's balance" not in funder.log(), "the cluster refuses fair terms")
    expect_failure("cln-two-nodes-close-is-forced", kind, right="mutual", today="unilateral")
