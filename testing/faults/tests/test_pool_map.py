"""etcd stops, forgets, goes back and lies, and no replica that counts is stopped."""

import json
import os
import shutil
import signal
import time
from contextlib import ExitStack

from faults.rig.pool import Pool
from faults.rig.verdict import require
from faults.rig.waiting import until

PROCESSES = ("host", "generation", "pid")


def test_agents_and_replicas_restart_without_etcd(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=6, cells=1)
    pool.must("pool", "move", "cell0", "0", "host5")
    pool.settle()
    before = pool.slots(*PROCESSES)
    assert before[0][:2] == ("host5", 1)
    pool.end("etcd0", "placer0")
    require("cannot reach etcd" in pool.command("pool", "status").stderr, "the cause is not named")

    # One agent dies alone, and another with its machine.
    os.kill(pool.processes["host1"].pid, signal.SIGKILL)
    pool.power_off(5)
    pool.serves()
    pool.start_agents(1, 5)
    pool.nodes[0].cluster.wait_until_ready()

    pool.start_etcd()
    pool.start_placer()
    until(lambda: pool.slots("pid")[0] not in ((None,), before[0][2:]), "the new report")
    pool.settle()
    after = pool.slots(*PROCESSES)
    require(after[0][:2] == before[0][:2] and after[1:] == before[1:], f"{before} became {after}")
    pool.judge()


def test_a_restored_or_emptied_map_is_made_again(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=6, cells=1, keep_old_stores=0)
    data, backup = pool.folder / "etcd0", pool.folder / "backup"
    pool.end("etcd0")
    shutil.copytree(data, backup)
    pool.start_etcd()
    pool.settle()
    pool.must("pool", "drain", "host0")
    pool.settle()
    before = pool.slots(*PROCESSES)

    for is_restored in (True, False):
        pool.end("etcd0")
        shutil.rmtree(data)
        if is_restored:
            shutil.copytree(backup, data)
        pool.start_etcd()
        until(lambda: pool.status()["hosts"][0]["draining"], "the order to be put back")
        until(lambda: '"generation":1' in pool.etcdctl("get", "quorumwatch/map"), "the map")
        pool.settle()
        require(pool.slots(*PROCESSES) == before, "a replica was stopped or moved")
    pool.judge()


def test_a_corrupt_or_wrong_map_stops_and_deletes_nothing(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=10, cells=1, keep_old_stores=0)
    before = pool.slots(*PROCESSES)
    pool.end("placer0")

    def wrong(hosts: tuple[int, ...], generation: int, work: object = None) -> str:
        slots = [{"host": f"host{host}", "generation": generation} for host in hosts]
        cell = {"slots": slots, "work": work, "waits": None, "drops_old_stores": True}
        return json.dumps({"hosts": {}, "cells": {"cell0": cell}})

    standby = int(pool.status()["cells"][0]["standbys"][0].removeprefix("host"))
    to = {"host": f"host{standby}", "generation": 1}
    maps = [
        "\x7f{not json",
        wrong((0, 1, 2, 3, 4), 0).replace("cell0", "../.."),
        *(wrong((0, 1, 2, 3, 4), 0, {"restart": {"slot": slot}}) for slot in (0, 9)),
        wrong((1, 0, 3, 2, 9), 0),
        wrong((1, 0, 3, 2, 4), 7),
        wrong((0, 1, 2, 3, 4), 0, {"move": {"slot": 0, "from": "host0", "to": to, "reason": "repair"}}),
        wrong((5, 6, 7, 8, 4), 1),
        wrong((5, 6, 7, 8, 9), 2**64 - 1),
    ]
    for text in maps:
        pool.etcdctl("put", "quorumwatch/map", text)
        time.sleep(1.5)
        pool.serves()
    until(lambda: len(list(pool.folder.glob("host[5-9]/data/cell*"))) == 3, "three false successors")

    for key in ("orders", "placer", "reports/host0", "reports/stranger"):
        pool.etcdctl("put", f"quorumwatch/{key}", '"control7"')
    pool.start_placer()
    until(lambda: not list(pool.folder.glob("host[5-9]/data/cell*")), "the false successors to go")
    pool.settle()
    require(pool.slots(*PROCESSES) == before, "a replica was stopped or moved")
    pool.judge()


def test_another_placer_takes_over_and_repairs(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=6, cells=1, controls=3)
    first = pool.status()["placer"].removeprefix("control")
    pool.end(f"placer{first}", f"etcd{first}")
    pool.destroy(1)
    until(lambda: pool.loads(1, 5) == [0, 1], "the repair")
    pool.settle()
    pool.judge()


def test_reports_whose_leases_etcd_has_renewed_pass_for_no_life(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=5, cells=1)
    for command in (("status", "--wait", "1"), ("upgrade", "--wait", "1"), ("status",)):
        pool.end("etcd0", "placer0", *(f"host{host}" for host in range(5)))
        pool.start_etcd()
        until(lambda: pool.command("pool", "pause", "--cancel").returncode == 0, "etcd")
        require(pool.command("pool", *command).returncode != 0, f"{command} succeeds, and nothing runs")
