"""Core Lightning refuses to start with the connector, and says why."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

from faults.rig.cln.network import BareCluster, Network, needs_lightningd
from faults.rig.cln.node import CONNECTOR, Node
from faults.rig.cluster import NODE
from faults.rig.verdict import require
from faults.rig.waiting import within

pytestmark = needs_lightningd


def test_each_refusal_names_its_cause(cleanup: ExitStack) -> None:
    node = Node(BareCluster(cleanup), "router")
    node.guard()
    settings, lines, folder = node.settings, node.lines, node.home / "quorumwatch"

    def refuses(cause: str) -> None:
        said = node.refusal()
        require(cause in said and "Server started" not in said, f"{cause!r} is not in {said}")
        node.settings, node.lines = settings, lines

    for name, value in {
        "cltv-delta": 34,
        "cltv-final": 18,
        "watchtime-blocks": 71,
        "max-concurrent-htlcs": 51,
    }.items():
        node.settings = settings | {name: value}
        refuses(f"{name} is {value}, and must be")
    node.lines = [*lines, "experimental-dual-fund"]
    refuses("experimental-dual-fund is set")
    node.lines = [line for line in lines if "onchaind" not in line]
    refuses("lightning_onchaind is missing")
    node.lines = [line for line in lines if "hsmd" not in line]
    refuses("the signer is not running")

    (folder / "journal").rename(folder / "aside")
    refuses('journal" is missing')
    (folder / "aside").rename(folder / "journal")
    node.start()
    require("stop the node first" in node.connector("recover").stderr, "a running node is told to recover")
    node.kill()
    for home, member, cause in [
        (node.home, "operator", "operator's bundle"),
        (node.folder, NODE, "hsm_secret"),
    ]:
        command: list[str | Path] = [CONNECTOR, "setup", home, "--dir", node.cluster.bundle(member)]
        done = subprocess.run(command, check=False, capture_output=True, text=True)
        require(done.returncode and cause in done.stderr, f"setup has taken {home} and the {member}'s bundle")

    (folder / "stock").unlink()
    (folder / "stock").mkdir()
    for daemon in ("hsmd", "channeld", "onchaind"):
        (folder / "stock" / f"lightning_{daemon}").write_text("#!/bin/sh\necho v26.06.6\n")
        (folder / "stock" / f"lightning_{daemon}").chmod(0o755)
    refuses("Core Lightning v26.06.6 is untested")


def test_a_node_with_another_nodes_bundle_does_not_start(cln: Network) -> None:
    router = cln.router
    cln.pay(cln.path, 1_000_000)
    router.kill()
    cln.cluster.node_command("add", "other").check_returncode()
    router.must("setup", "--dir", cln.cluster.bundle("other"))
    router.launch()
    has_stopped = within(15, lambda: not router.is_running())
    states = [peer.channel(router)["state"] for peer in (cln.payer, cln.payee)]
    require(has_stopped and "another bundle" in router.said(), f"it runs, and its channels are {states}")
    router.kill()
    router.must("setup", "--dir", cln.cluster.bundle(NODE))
    router.start()
    cln.resume(cln.payer, cln.payee)
    cln.pay(cln.path, 1_000_000)
