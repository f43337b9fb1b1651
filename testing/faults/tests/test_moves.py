"""Replicas move to other hosts under load, by hand or as a pool's agents would move them."""

import shutil
from contextlib import ExitStack

import pytest

from faults.rig.chain import Parsed
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.disks import HUNG_MS, SlowDisk, SlowFlushes
from faults.rig.moves import REFUSED, SUPERSEDED, Host, Load, first_hosts, list_candidates
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, never, until, within


def black_out(*hosts: Host) -> None:
    # All at once: a process can take seconds to end, in which the others would replace it.
    for host in hosts:
        host.pause()
    for host in hosts:
        host.kill(power_cut=True)
    for host in hosts:
        host.start()


def stop_halfway(old: Host, new: Host, has_copied: bool = False) -> None:
    """Kills the successor once it is accepted, or once it has also disowned the old store and begun to copy.

    Only a replica that falls silent is replaced before the copying.
    """
    disk = SlowFlushes(new.cluster, new.name)
    until(new.start().slot, "the successor")
    disk.delay_flushes(1000 if has_copied else HUNG_MS)
    old.pause()
    until(lambda: new.slot()["tenancy"] == "holding", "the votes")
    old.resume()
    assert old.exit_status() == SUPERSEDED
    if has_copied:
        status = new.cluster.writer.status
        until(lambda: any(one.replica == 0 and one.open_channels for one in status().replicas), "copies")
    new.kill()
    disk.delay_flushes(0)


def test_all_five_move_by_hand_and_their_old_stores_stay_out(cluster: Cluster) -> None:
    load, old, new = Load(cluster), first_hosts(cluster), list[Host]()

    def shows_the_move() -> bool:
        done = cluster.command("status")
        return done.returncode == 0 and "has yet to happen" in done.stdout

    for host in old:
        new.append(host.give_way_by_hand())
        cluster.wait_until_ready()
        require(within(PATIENCE, shows_the_move), "status hides an unfinished move")
        new[-1].start()
        cluster.wait_until_ready()
        require(host.exit_status() == SUPERSEDED, "the old process says why it ends")
        cluster.wait_until_ready()
    for power_cut in (False, True):
        for host in old:
            host.kill(power_cut)
            require(host.start().exit_status() == SUPERSEDED, "an old store stays out")
    # Without their own notes they know only each other, and what a client tells them.
    for host in old:
        (host.bundle / "data" / "roster").unlink()
        until(host.start().slot, "an old store")
    require(never(3, lambda: len(old[4].slot()["ready"]) >= 3), "the old stores made a majority")
    for host in old:
        host.kill()
    for host in old:
        host.start()
        refusal = cluster.command("admit", str(host.replica), "--at", host.address, "--yes")
        require("nothing was changed" in refusal.stderr, refusal.stdout + refusal.stderr)
        require(host.exit_status() == SUPERSEDED, "a client passes the generations on")
    load.finish()
    shown = [replica["address"] for replica in cluster.status()["replicas"]]
    require(shown == [host.address for host in new], f"status shows {shown}")
    black_out(*new)
    cluster.restart_gateway()
    Load(cluster, idle=0).finish()


def test_a_paused_replica_that_wakes_after_it_was_given_up_exits(cluster: Cluster) -> None:
    load, hosts = Load(cluster), first_hosts(cluster)
    # The first wakes once its successor is ready, and the second as soon as its successor is accepted.
    for old, waits in ((hosts[0], True), (hosts[3], False)):
        old.pause()
        new = old.successor(1).start()
        until(lambda: new.slot()["tenancy"] == "holding", "the votes")  # noqa: B023
        if waits:
            new.wait_for_five()
        old.resume()
        require(old.exit_status() == SUPERSEDED, "the one that was given up ends")
        new.wait_for_five()
        report = new.slot()
        require(report["channels_trusted"] == report["channels"] == len(load.channels), f"{report}")
    load.finish()
    cluster.wait_until_ready()


def test_a_wrong_map_evicts_no_replica(cluster: Cluster) -> None:
    load, hosts = Load(cluster), first_hosts(cluster)
    unwanted = [host.successor(7) for host in hosts[:3]]
    hosts[3].drain()
    hosts[4].drain()
    unreachable = hosts[4].successor(1)
    unreachable.edit("generation = 1", f'generation = 1\nlisten = "{cluster.free_address()}"')
    successors = [new.start() for new in (*unwanted, hosts[3].successor(2**63 - 1), unreachable)]
    statuses = [new.exit_status() for new in successors]
    require(statuses == [REFUSED] * 5, f"the successors ended with {statuses}")
    require(all(host.is_running() for host in hosts), "a replica was evicted")
    # The refused generation has left no trace, and of two rivals one wins.
    hosts[0].drain()
    rivals = [hosts[0].successor(1).start() for _ in range(2)]
    loser = until(lambda: next((one for one in rivals if not one.is_running()), None), "one rival to end")
    require((loser.exit_status(), hosts[0].exit_status()) == (SUPERSEDED, SUPERSEDED), "both know why")
    next(one for one in rivals if one is not loser).wait_for_five()
    load.finish()


def test_five_drains_at_once_take_turns_and_a_client_that_slept_finds_them(cluster: Cluster) -> None:
    load, old = Load(cluster), first_hosts(cluster)
    new = [host.successor(1) for host in old]
    for member in (NODE, "operator"):
        list_candidates(cluster.bundle(member), [host.address for host in new])
    for host, successor in zip(old, new, strict=True):
        host.drain()
        successor.start()

    def have_moved() -> bool:
        for successor in new:
            if not successor.is_running():
                assert successor.exit_status() == REFUSED
                successor.start()
        return not any(host.is_running() for host in old)

    until(have_moved, "five moves")
    new[0].wait_for_five()
    load.finish()

    states = [(replica["state"], replica["address"]) for replica in cluster.status()["replicas"]]
    require(states == [("trusted", host.address) for host in new], f"the first status shows {states}")
    cluster.end("gateway")
    (cluster.bundle(NODE) / "roster").unlink()
    cluster.start_gateway()
    Load(cluster, idle=0).finish()


def test_a_roster_that_no_replica_made_shuts_nobody_out(cleanup: ExitStack) -> None:
    def forge(cluster: Cluster) -> None:
        lines = "".join(f"replica{n} 9 {cluster.addresses[n]} {'00' * 32}\n" for n in ALL)
        (cluster.bundle(NODE) / "roster").write_text(lines)
        (cluster.bundle("operator") / "roster").write_text("replica7 many")
        cluster.data(0).mkdir(mode=0o700)
        (cluster.data(0) / "roster").write_text(lines)

    cluster = Cluster(cleanup, edit=forge)
    Load(cluster, idle=0).finish()
    cluster.wait_until_ready()


@pytest.mark.parametrize("phase", ["waiting", "accepted", "copying", "ready"])
def test_a_blackout_during_a_move_loses_nothing(cluster: Cluster, phase: str) -> None:
    load, (old, *others) = Load(cluster), first_hosts(cluster)
    new = old.successor(1)
    if phase in ("accepted", "copying"):
        stop_halfway(old, new, has_copied=phase == "copying")
    elif phase == "ready":
        old.drain()
        new.start().wait_for_five()
    else:
        until(new.start().slot, "the successor")
    black_out(old, new, *others)
    if phase != "waiting":
        require(old.exit_status() == SUPERSEDED, "the old store stays out")
    if phase == "accepted":
        until(lambda: cluster.status()["awaiting_replace"] == [0], "the call for the operator")
        require(not cluster.status()["serving"], "an empty store counted without the operator's word")
        cluster.must("replace", "0", "--yes")
    if phase == "copying":
        until(lambda: (shown := cluster.status())["serving"] or shown["awaiting_replace"], "the verdict")
        if cluster.status()["awaiting_replace"]:
            cluster.must("replace", "0", "--yes")
    cluster.wait_until_ready()
    load.finish(may_fail=True)


def test_an_old_store_returns_under_a_new_generation_only_on_the_operators_word(cluster: Cluster) -> None:
    load, (old, *others) = Load(cluster), first_hosts(cluster)
    stop_halfway(old, old.successor(1))
    move = ("move", "0", "--to", old.address, "--bundle", old.bundle)
    require("a successor starts empty" in cluster.command(*move).stderr, "a store moved unasked")
    cluster.must(*move, "--old-store")
    old.start()
    require(never(6, lambda: old.slot()["tenancy"] != "waiting"), "the peers voted for an old store")
    black_out(old, *others)
    refusal = cluster.command("admit", "0", "--at", old.address).stderr
    require("--yes" in refusal, f"it does not ask first: {refusal}")
    old.admit()
    cluster.wait_until_ready()
    load.finish(may_fail=True)


def test_a_move_with_no_majority_waits_for_the_operators_word(cluster: Cluster) -> None:
    load, (old, *others) = Load(cluster), first_hosts(cluster)
    early = old.successor(1).start()
    refusal = cluster.command("admit", "0", "--at", early.address, "--yes").stderr
    require("still running" in refusal, f"a live replica was shut out: {refusal}")
    early.kill()
    old.kill()
    black_out(*others)
    new = old.move_by_hand().start()
    require(never(6, lambda: new.slot()["tenancy"] != "waiting"), "doubted replicas voted")
    new.admit()
    until(lambda: cluster.status()["awaiting_replace"] == [0], "the call for `replace`")
    cluster.must("replace", "0", "--yes")
    cluster.wait_until_ready()
    require(old.start().exit_status() == SUPERSEDED, "the old store stays out")
    load.finish(may_fail=True)


def test_a_zone_that_reboots_during_a_drain_comes_back_by_itself(cluster: Cluster) -> None:
    load, hosts = Load(cluster), first_hosts(cluster)
    new = hosts[0].successor(1)
    disk = SlowFlushes(cluster, new.name)
    until(new.start().slot, "the successor")
    disk.delay_flushes(HUNG_MS)
    hosts[0].drain()
    within(8, lambda: not hosts[0].is_running())
    new.kill()
    black_out(hosts[2], hosts[3])
    disk.delay_flushes(0)
    until(lambda: cluster.status()["serving"] or not hosts[0].is_running(), "the verdict")
    require(hosts[0].is_running(), "the old replica left before its successor had a copy")
    cluster.wait_until_ready()
    new.take_over_from(hosts[0])
    load.finish(may_fail=True)


def test_a_replica_whose_disk_hangs_gives_way_unasked(cluster: Cluster) -> None:
    disk, old = SlowDisk(cluster, 0), first_hosts(cluster)[0]
    load = Load(cluster)
    disk.delay_flushes(HUNG_MS)
    new = old.successor(1)
    until(lambda: new.keep_running().slot()["tenancy"] == "holding", "the votes")
    new.wait_for_five()
    disk.delay_flushes(0)
    require(old.exit_status() == SUPERSEDED, "the hung replica ends once it can")
    load.finish(may_fail=True)


def test_a_zone_that_reboots_before_a_successor_has_rejoined_comes_back_by_itself(cluster: Cluster) -> None:
    load, hosts = Load(cluster), first_hosts(cluster)
    new = hosts[0].successor(1)
    stop_halfway(hosts[0], new)
    black_out(hosts[2], hosts[3])
    new.start()

    def verdict() -> Parsed | None:
        shown = cluster.status()
        return shown if shown["serving"] or shown["awaiting_replace"] else None

    require(not until(verdict, "the verdict")["awaiting_replace"], "the cluster waits for the operator")
    cluster.wait_until_ready()
    load.finish(may_fail=True)


def test_two_moves_that_no_replica_answers_give_two_generations(cluster: Cluster) -> None:
    backup = shutil.copytree(
        cluster.bundle(4), cluster.folder / "copy", ignore=shutil.ignore_patterns("data")
    )
    cluster.kill(*ALL)
    for generation in (1, 2):
        said = cluster.must("move", "4", "--to", cluster.free_address(), "--bundle", str(backup))
        assert f"generation {generation} of" in said
        assert "No majority answers" in said
