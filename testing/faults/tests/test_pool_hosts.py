"""A pool's hosts come, go and fail, while every cell takes updates."""

import shutil
import signal
import time
from contextlib import ExitStack

import pytest

from faults.rig.pool import REPAIR_AFTER, Pool, succeed
from faults.rig.verdict import require
from faults.rig.waiting import until


def test_new_hosts_take_their_share_and_a_drained_one_is_emptied(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=5, cells=2, keep_old_stores=3)
    pool.add_host(5)
    pool.add_host(9)
    until(lambda: pool.loads(5, 9) == [1, 1], "the spreading")
    pool.settle()
    require(sorted(pool.loads(0, 1, 5)) == [1, 1, 2] and pool.loads(4, 9) == [1, 1], "a zone is uneven")

    pool.must("pool", "drain", "host4")
    pool.settle()
    require(pool.loads(4, 9) == [0, 2], "the drained host is not empty")
    until(lambda: not list(pool.data(4).glob("*/store")), "the old stores to go")
    shares = {int(procs.read_text()) for procs in pool.memory.glob("host9/cgroup/*/cgroup.procs")}
    require(shares == {pid for host, pid in pool.slots("host", "pid") if host == "host9"}, "no own shares")
    budgets = {replica["disk"]["total_bytes"] >> 20 for replica in pool.nodes[0].cluster.status()["replicas"]}
    require(budgets == {(shutil.disk_usage(pool.folder).total >> 20) // 8}, f"budgets of {budgets} MiB")
    pool.judge()


def test_destroyed_hosts_are_made_good_with_no_operator(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=8, cells=1)
    pool.destroy(0)
    pool.destroy(2)
    until(lambda: pool.loads(0, 2) == [0, 0], "both repairs")
    pool.settle()
    require(pool.status()["cells"][0]["lacks_standby"] == ["a"], "the used standby is not reported")
    require('lacks_standby{cluster="cell0",zone="a"} 1' in pool.page("/metrics"), "nor is it a metric")
    (pool.folder / "status.json").write_text(pool.must("pool", "status", "--json"))
    pool.offline("pool", "renew", "--status", pool.folder / "status.json")
    until(lambda: not pool.status()["cells"][0]["lacks_standby"], "the new standby")
    pool.judge()


def test_hosts_that_were_given_up_retire_their_replicas_when_they_return(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=8, cells=1)
    pool.signal(0, signal.SIGSTOP)
    pool.power_off(2)
    until(lambda: pool.loads(0, 2) == [0, 0], "both repairs")
    pool.settle()
    successors = pool.slots("host", "generation", "pid")

    pool.signal(0, signal.SIGCONT)
    pool.start_agents(2)
    until(lambda: sum(host["old_stores"] for host in pool.status()["hosts"]) == 2, "both to be retired")
    pool.settle()
    require(pool.slots("host", "generation", "pid") == successors, "an old replica has unseated a new one")
    require(all(list(pool.data(host).glob("*/store/log")) for host in (0, 2)), "an old store went early")
    pool.judge()


def test_nothing_moves_while_a_zone_is_down(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=6, cells=1)
    pool.end("host4")
    until(lambda: pool.status()["zones_down"] == ["c"], "the zone to be missed")
    pool.destroy(0)
    until(lambda: pool.status()["cells"][0]["waits"] == "zone_down", "the repair to be due")
    time.sleep(REPAIR_AFTER)
    pool.serves()
    require(not list(pool.data(5).glob("cell*")), "a replica was started while a zone was down")

    pool.start_agents(4)
    until(lambda: pool.loads(0, 5) == [0, 1], "the repair")
    pool.settle()
    pool.judge()


def test_a_host_whose_disk_has_failed_is_made_good(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=6, cells=1)
    pool.end("host0")
    shutil.rmtree(pool.data(0))
    pool.data(0).touch()
    pool.start_agents(0)
    until(lambda: pool.loads(0, 5) == [0, 1], "the repair")
    assert pool.processes["host0"].poll() is None
    pool.judge()


def test_a_host_that_wakes_after_its_peers_have_all_left_retires_its_replica(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=5, cells=1)
    pool.signal(0, signal.SIGSTOP)
    for host in range(5):
        pool.add_host(5 + host)
        pool.must("pool", "drain", f"host{host}")
    until(lambda: pool.loads(0) == [0], "the repair")
    pool.offline("pool", "renew")
    pool.settle()
    assert pool.loads(*range(5)) == [0] * 5

    # A member that is still looking for a moved replica asks at its first address too, and would tell it.
    pool.nodes[0].rest()
    pool.nodes[0].cluster.end("gateway")
    time.sleep(REPAIR_AFTER)
    pool.signal(0, signal.SIGCONT)
    until(lambda: pool.status()["hosts"][0]["old_stores"], "the replica to be retired")
    pool.nodes[0].cluster.start_gateway()
    pool.nodes[0].resume()
    pool.judge()


def test_a_disk_that_was_not_mounted_after_a_blackout_still_has_its_witness(cleanup: ExitStack) -> None:
    pool = moved_and_blacked_out(cleanup)
    # The node would tell the empty replica that its generation is accepted.
    pool.nodes[0].cluster.end("gateway")
    disk = pool.data(5).rename(pool.folder / "unmounted")
    pool.start_agents(5)
    log = pool.folder / "cell0.0.1.log"
    until(lambda: "listening" in log.read_text().partition("have not accepted")[2], "a start after a refusal")

    pool.power_off(5)
    shutil.rmtree(pool.data(5))
    disk.rename(pool.data(5))
    pool.start_agents(*range(6))
    pool.settle()
    pool.nodes[0].cluster.start_gateway()
    pool.nodes[0].resume()
    pool.judge()


@pytest.mark.parametrize("store", [(), ("--old-store", "0")], ids=["empty", "old"])
def test_a_blackout_that_destroys_a_host_waits_for_the_operator(
    cleanup: ExitStack, store: tuple[str, ...]
) -> None:
    pool = moved_and_blacked_out(cleanup)
    pool.destroy(5)
    pool.start_agents(*range(5))
    until(lambda: pool.status()["cells"][0]["waits"] == "too_few_ready", "the repair to be due")
    require(not (pool.data(0) / "cell0.0.2").exists(), "a replica was started with no majority")

    advice = succeed("pool", "place", "cell0.0.2", *store, "--dir", pool.host(0))
    until(lambda: pool.command(*advice.split("`")[1].split()[1:], "--yes").returncode == 0, "admit")
    require(("channels=1" in (pool.folder / "cell0.0.2.log").read_text()) == bool(store), "the wrong store")
    until(lambda: pool.nodes[0].cluster.status()["awaiting_replace"], "the cell to ask for the word")
    pool.must("replace", "0", "--yes", "--cell", "cell0")
    pool.settle()
    pool.nodes[0].resume()
    pool.judge()


def moved_and_blacked_out(cleanup: ExitStack) -> Pool:
    pool = Pool(cleanup).start(hosts=6, cells=1)
    pool.must("pool", "move", "cell0", "0", "host5")
    pool.settle()
    pool.nodes[0].rest()
    pool.power_off(*range(6))
    return pool
