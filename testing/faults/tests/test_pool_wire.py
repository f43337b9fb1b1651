"""A pool that 0.6.0 has founded changes its wire version. QUORUMWATCH_0_6 names that release's `quorumwatch`, beside
which lies its server."""

import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig import pool as pools
from faults.rig.cluster import ALL, PROGRAM
from faults.rig.pool import WAIT, Pool
from faults.rig.verdict import require
from faults.rig.waiting import until

OLD = os.environ.get("QUORUMWATCH_0_6", "")
pytestmark = pytest.mark.skipif(not OLD, reason="QUORUMWATCH_0_6 is not set")


def install(pool: Pool, program: str, before: str = "") -> None:
    server = f'"{Path(OLD).with_name("quorumwatch-server")}"' if program == OLD else f'"{program}" replica'
    pool.install(f'{before}\nexec {server} "$@"')


def awaiting_its_upgrade(cleanup: ExitStack, before: str) -> Pool:
    """The server's wrapper first runs `before`, in which $F is the pool's folder."""
    pool = Pool(cleanup)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(pools, "PROGRAM", OLD)
        install(pool, OLD)
        pool.init([pool.host_table(host) for host in ALL], cells=1)
        pool.must("pool", "bootstrap", "--wait", WAIT)
        pool.settle()
    install(pool, PROGRAM, f"F='{pool.folder}'\n{before}")
    pool.end("placer0")
    pool.stop_agents(*ALL)
    pool.start_agents(*ALL)
    pool.start_placer()
    until(lambda: pool.status()["cells"][0]["may_restart_all"], "the checks")
    return pool


def test_a_check_that_has_passed_before_the_command_decides_nothing(cleanup: ExitStack) -> None:
    pool = awaiting_its_upgrade(cleanup, 'case "$*" in *replica3*--check) [ ! -e $F/unfit ] || exit 1;; esac')
    before = pool.slots("pid", "other_wire")
    (pool.folder / "unfit").touch()
    refused = pool.command("pool", "upgrade", "--wait", "5")
    require("is stopped" in refused.stderr and "host3" in refused.stdout, refused.stdout + refused.stderr)
    (pool.folder / "unfit").unlink()
    until(lambda: pool.status()["cells"][0]["may_restart_all"], "the next check")
    require(pool.slots("pid", "other_wire") == before, "the upgrade has happened after it was stopped")
    require(not pool.status()["cells"][0]["is_on_this_wire"], "it has been decided")
    pool.must("pool", "upgrade", "--wait", WAIT)
    require(pool.slots("other_wire", "ready") == [(False, True)] * 5, "the upgrade is not whole")
