"""Two nodes of one cluster, with a channel between them."""

from contextlib import ExitStack

import pytest

from faults.rig.cln.network import (
    CLOSE_TO,
    FUNDING_SAT,
    BareCluster,
    Network,
    allowing_close_scripts,
    needs_lightningd,
)
from faults.rig.verdict import require
from faults.rig.waiting import until

pytestmark = needs_lightningd


@pytest.mark.parametrize("with_descriptor", ["funder", "fundee", "both", "neither"])
def test_their_channel_closes_cooperatively(cleanup: ExitStack, with_descriptor: str) -> None:
    is_plain = with_descriptor == "neither"
    cln = Network(BareCluster(cleanup, edit=None if is_plain else allowing_close_scripts("node", "second")))
    _, funder, other = cln.path
    cln.cluster.node_command("add", "second").check_returncode()
    other.guard("second")
    for node in {"funder": [funder], "fundee": [other], "both": [funder, other]}.get(with_descriptor, []):
        node.lines.append(CLOSE_TO)
    cln.start()
    cln.open((funder, other))
    cln.pay([other, funder], 1_000_000)
    until(lambda: not funder.channel(other)["htlcs"] and not other.channel(funder)["htlcs"], "the payment")
    if is_plain:
        require("ignorefeelimits" in funder.said(), "the operator is not warned")
        funder.rpc("setchannel", id=other.id, ignorefeelimits=True)
    require(funder.rpc("close", other.id, 10)["type"] == "mutual", "the close is forced")
    # The command returns before its broadcast.
    until(lambda: len(cln.chain.rpc("getrawmempool")) == 1, "the broadcast")
    cln.mine(2)

    ends = {"node": funder.channel(other), "second": other.channel(funder)}
    for name, end in ends.items():
        until(lambda: cln.shown(end, name)["chain"]["swept_sat"], "the close")  # noqa: B023
    ours, theirs = (cln.shown(end, name)["chain"]["swept_sat"] for name, end in ends.items())
    require(theirs == FUNDING_SAT // 2 - 1_000 and ours > theirs, f"they are shown {ours} and {theirs} sat")
    require(not cln.cluster.alarms(), f"{cln.cluster.alarms()}")
