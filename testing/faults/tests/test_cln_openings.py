"""Openings with ordinary peers and plugins, where their closes pay, and what the operator sees of the node."""

import os
import shutil
import signal
import subprocess
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from faults.rig.cln.network import (
    CLOSE_TO,
    FUNDING_SAT,
    BareCluster,
    Network,
    allowing_close_scripts,
    needs_lightningd,
)
from faults.rig.cln.node import CONNECTOR
from faults.rig.cluster import ALL, SWEEP_ADDRESS
from faults.rig.transaction import script_of
from faults.rig.verdict import require
from faults.rig.waiting import until

pytestmark = needs_lightningd

ELSEWHERE = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"
ACCEPTOR = """#!/usr/bin/env python3
import json, sys
for call in map(json.loads, filter(str.strip, sys.stdin)):
    manifest = {"options": [], "rpcmethods": [], "hooks": ["openchannel"], "nonnumericids": True}
    result = manifest if call["method"] == "getmanifest" else {"result": "continue"}
    print(json.dumps({"jsonrpc": "2.0", "id": call["id"], "result": result}), end="\\n\\n", flush=True)
"""


def paid_to(cln: Network, script: bytes) -> int:
    return sum(tx.paid_to(script) for _, tx in cln.chain.mined.values())


def test_fresh_addresses_outlast_a_restart_and_a_new_sweep_address(cleanup: ExitStack) -> None:
    """Neither peer knows upfront scripts, and the router has a channel acceptor."""
    cln = Network(BareCluster(cleanup, edit=allowing_close_scripts("node")))
    payer, router, payee = cln.path
    acceptor = cln.cluster.folder / "acceptor.py"
    acceptor.write_text(ACCEPTOR)
    acceptor.chmod(0o755)
    router.lines += [f"plugin={acceptor}", CLOSE_TO]
    for peer in (payer, payee):
        peer.lines.append("dev-force-features=-5")
    cln.open_both()
    cln.pay(cln.path, 5_000_000)
    cln.await_rest()
    addresses = [router.channel(peer)["close_to_addr"] for peer in (payer, payee)]
    require(len({*addresses, SWEEP_ADDRESS}) == 3, f"they close to {addresses}")

    ends = [router.channel(peer) for peer in (payer, payee)]
    until(lambda: all(cln.shown(end) for end in ends), "the short ids")
    router.kill()
    for end, address in zip(ends, addresses, strict=True):
        shown = cln.shown(end)
        require((shown["peer"], shown["close_to"]) == (end["peer_id"], address), f"{shown}")
        rows = [row.split()[-2:] for row in cln.cluster.must("channel", "list").splitlines()]
        require([end["short_channel_id"], end["peer_id"]] in rows, f"{rows}")
    for replica in ALL:
        path = cln.cluster.bundle(replica) / "cluster.toml"
        path.write_text(path.read_text().replace(SWEEP_ADDRESS, ELSEWHERE))
        cln.cluster.kill(replica)
        cln.cluster.start(replica)
        cln.cluster.wait_until_ready()
    router.start()
    cln.resume(payer, payee)

    kinds = [payer.rpc("close", router.id)["type"], router.rpc("close", payee.id)["type"]]
    require(kinds == ["mutual"] * 2, f"the closes are {kinds}")
    # The command returns before its broadcast.
    until(lambda: len(cln.chain.rpc("getrawmempool")) == 2, "the broadcast")
    cln.mine(2)
    for end, address in zip(ends, addresses, strict=True):
        sat = paid_to(cln, script_of(address))
        require(0 <= end["to_us_msat"] // 1000 - sat < 30_000, f"{address} has {sat} sat")
        until(lambda: cln.shown(end)["chain"]["swept_sat"] == sat, "the close")  # noqa: B023
    require(not cln.cluster.alarms(), f"{cln.cluster.alarms()}")
    third = router.rpc("fundchannel_start", payee.id, FUNDING_SAT)["close_to"]
    require(bytes.fromhex(third) not in map(script_of, addresses), "an address is used twice")


def test_a_named_address_gets_the_cooperative_close_and_no_forced_one(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup, edit=allowing_close_scripts("node")))
    payer, router, payee = cln.path
    cln.start()
    cln.open((router, payer), (router, payee), close_to=ELSEWHERE)
    require(router.rpc("close", payer.id)["type"] == "mutual", "the close is forced")
    until(lambda: cln.shown(router.channel(payee)), "the short id")
    cln.cluster.must("close", router.channel(payee)["short_channel_id"])
    half = FUNDING_SAT // 2
    # Both commands return before their broadcast. A close that misses the first step is swept in the tenth.
    until(lambda: len(cln.chain.rpc("getrawmempool")) >= 2, "the broadcasts")
    require(cln.mine_until(lambda: cln.has_swept(half), blocks=90, step=10), f"{cln.swept()} sat are swept")
    require(half - 30_000 < paid_to(cln, script_of(ELSEWHERE)) < half, "the named address has another sum")


def test_an_upgrade_into_another_folder_needs_no_setup(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup), is_guarded=False)
    old = cln.cluster.folder / "old"
    shutil.copytree(Path(shutil.which("lightningd") or "").resolve().parents[1] / "libexec/c-lightning", old)
    (old / "lightningd").touch()
    cln.router.guard("node", "--lightningd", str(old / "lightningd"))
    shutil.rmtree(old)
    said = subprocess.run([CONNECTOR, "check"], check=True, capture_output=True, text=True).stdout
    require("passes" in said, said)
    cln.open_both()
    cln.pay(cln.path, 5_000_000)


def test_a_hung_node_and_a_lost_majority_are_seen(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup))
    router, address = cln.router, cln.cluster.free_address()
    router.lines.append(f"quorumwatch-metrics={address}")
    router.start()

    def metrics() -> str:
        with urllib.request.urlopen(f"http://{address}/metrics") as page:
            return str(page.read().decode())

    assert router.process
    os.kill(router.process.pid, signal.SIGSTOP)
    until(lambda: any("is hung" in line for line in cln.cluster.status()["warnings"]), "the warning")
    require("hung" in cln.cluster.must("node", "list"), "the list shows a healthy node")
    os.kill(router.process.pid, signal.SIGCONT)
    require("quorumwatch_cln_has_majority 1" in metrics(), metrics())
    cln.cluster.kill(0, 1, 2)
    until(lambda: "quorumwatch_cln_has_majority 0" in metrics(), "the metric")
    for words in ("the node is hung", "no majority"):
        until(lambda: any("UNUSUAL" in it and words in it for it in router.notable()), words)  # noqa: B023
