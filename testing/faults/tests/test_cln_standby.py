"""A guarded Core Lightning on two hosts that share a synchronously replicated database.

CLN_KILLS and CLN_SEED make a longer or another run. With CLN_FAILOVER_SECONDS, no failover may take longer.
"""

import os
import random
import shutil
import time
from contextlib import ExitStack

import pytest

from faults.rig.cln.network import CLOSE_TO, BareCluster, Network, needs_lightningd
from faults.rig.cln.node import Node
from faults.rig.cln.postgres import Postgres, needs_postgres
from faults.rig.cln.traffic import Traffic
from faults.rig.cluster import NODE
from faults.rig.verdict import expect_failure, require
from faults.rig.waiting import until

pytestmark = [needs_lightningd, needs_postgres]
KILLS = int(os.environ.get("CLN_KILLS", "4"))
SEED = int(os.environ.get("CLN_SEED", "1"))
MOST_SECONDS = float(os.environ.get("CLN_FAILOVER_SECONDS", "inf"))


class Hosts:
    """They have one address, which goes to whichever runs."""

    def __init__(self, cleanup: ExitStack, bundle: str = NODE, has_unguarded: bool = False) -> None:
        self.cln = cln = Network(BareCluster(cleanup), is_guarded=False, holds=False)
        self.bundle, self.database = bundle, Postgres(cln.cluster)
        if bundle != NODE:
            cln.cluster.node_command("add", bundle).check_returncode()
        cln.router.lines = [self.database.wallet]
        if has_unguarded:
            cln.open_one_before_guarding()
        else:
            cln.router.guard(bundle)
            cln.open_both()
        until(self.is_announced, "the announcements")
        self.secret = (cln.router.home / "hsm_secret").read_bytes()
        self.standby = Node(cln.cluster, "standby", holds=False)
        self.standby.address = cln.router.address
        self.rebuild(self.standby)

    def is_announced(self) -> bool:
        router = self.cln.router
        return sum(one["public"] for one in router.rpc("listchannels", source=router.id)["channels"]) == 2

    def rebuild(self, host: Node) -> None:
        """From the secret and the bundle alone."""
        shutil.rmtree(host.home)
        host.home.mkdir()
        (host.home / "hsm_secret").write_bytes(self.secret)
        host.lines = [self.database.wallet]
        host.guard(self.bundle, "--standby")
        host.launch()
        until(lambda: "standing by" in host.said(), f"{host.name} to stand by")

    def await_takeover(self) -> None:
        cln, hosts = self.cln, [self.cln.router, self.standby]
        winner = until(
            lambda: next((one for one in hosts if one.is_running() and "Server started" in one.said()), None),
            "a takeover",
        )
        winner.id = cln.router.id
        hosts.remove(winner)
        cln.router, self.standby = winner, hosts[0]
        cln.nodes[1] = winner
        cln.path = tuple(cln.nodes)


@pytest.mark.parametrize("kind", ["added node", "unguarded channel"])
def test_lost_hosts_close_no_channel_and_the_books_are_exact(cleanup: ExitStack, kind: str) -> None:
    hosts = Hosts(cleanup, "second" if kind == "added node" else NODE, kind == "unguarded channel")
    cln, dice = hosts.cln, random.Random(SEED)
    traffic, waits = Traffic(cln, dice), []
    for kill in range(KILLS):
        due = len(traffic.done) + dice.randrange(10, 60)
        until(lambda: len(traffic.done) >= due, "payments")  # noqa: B023
        require(hosts.is_announced(), "the node has lost its channels from its graph")
        require(hosts.standby.is_running() and "taken over" not in hosts.standby.said(), "both hosts run")
        lost, died = cln.router, time.monotonic()
        lost.kill()
        if kill % 4 == 3:
            hosts.database.lose_primary()
        # Then the two race.
        is_back_at_once = kill % 2 == 1
        if is_back_at_once:
            hosts.rebuild(lost)
        hosts.await_takeover()
        if not is_back_at_once:
            hosts.rebuild(lost)
        ends = until(lambda: [end for began, end in traffic.done if began > died], "a forward")  # noqa: B023
        waits.append(min(ends) - died)
        print(f"kill {kill + 1}: {cln.router.name} forwards after {waits[-1]:.1f} s", flush=True)
    traffic.end_and_check_books()
    require(not any(cln.chain.waiting(it) or it in cln.chain.spent for it in (cln.up, cln.down)), "a close")
    waits.sort()
    print(
        f"{len(traffic.done)} payments; least, median and most wait: {waits[0], waits[KILLS // 2], waits[-1]}"
    )
    require(waits[-1] <= MOST_SECONDS, f"a failover took {waits[-1]:.1f} s")


def test_a_host_that_was_frozen_and_is_restarted_does_not_harm_its_successor(cleanup: ExitStack) -> None:
    """That host has no mark."""
    hosts = Hosts(cleanup, has_unguarded=True)
    cln, old = hosts.cln, hosts.cln.router
    # The frozen one keeps its port.
    hosts.standby.kill()
    hosts.standby.address = cln.cluster.free_address()
    hosts.rebuild(hosts.standby)
    traffic = Traffic(cln, random.Random(SEED))
    until(lambda: len(traffic.done) > 20, "payments")
    with old.paused():
        until(lambda: "Server started" in hosts.standby.said(), "a takeover")
    until(lambda: not old.is_running(), "the replaced node to stop")
    hosts.await_takeover()
    old.kill()
    require("the cluster has another writer" in old.refusal(), "the replaced node starts")
    cln.resume(cln.payer, cln.payee)
    due = len(traffic.done) + 20
    until(lambda: len(traffic.done) > due, "payments")
    traffic.end_and_check_books()


def test_a_standby_refuses_a_bad_descriptor_before_it_stands_by(cleanup: ExitStack) -> None:
    hosts = Hosts(cleanup)
    standby = hosts.standby
    standby.kill()
    standby.lines.append(CLOSE_TO.replace("/0/*", "/0/*h"))
    standby.launch()
    until(lambda: not standby.is_running() or "standing by" in standby.said(), "the standby's start")
    hosts.cln.router.kill()
    until(lambda: not standby.is_running(), "the standby's end")
    assert "cannot use quorumwatch-close-to" in standby.said()
    has_stood_by = "standing by" in standby.said()
    expect_failure("cln-standby-hides-a-bad-descriptor", has_stood_by, right=False, today=True)
