"""A dead host is made good beside other trouble in its cell."""

import json
import os
import shutil
import signal
import time
from contextlib import ExitStack

from faults.rig.pool import Pool, succeed
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within


def configure(pool: Pool, host: int, line: str) -> None:
    path, name = pool.home / "pool.toml", f'name = "host{host}"'
    path.write_text(path.read_text().replace(name, f"{name}\n{line}"))
    pool.offline("pool", "renew")


def test_a_successor_with_no_bitcoin_node_holds_up_no_repair_and_counts_for_one(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=10, cells=1)
    configure(pool, 5, f'chain.url = "http://127.0.0.1:{pool.free_port()}"')
    pool.must("pool", "drain", "host0")
    first = pool.nodes[0].cluster.status
    until(lambda: pool.loads(5) == [1] and first()["replicas"][0]["state"] == "trusted", "the rebuild")
    pool.destroy(2)
    pool.destroy(4)
    require(within(PATIENCE, lambda: pool.loads(2, 4) == [0, 0]), "the dead hosts are not made good")
    pool.serves()


def test_a_standby_that_its_peers_cannot_reach_gives_way_to_another(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=7, cells=1)
    configure(pool, 5, f'listen = "{pool.network}.200"')
    pool.destroy(0)
    until(lambda: pool.status()["cells"][0]["move"], "the first try")
    pool.offline("pool", "renew")
    require(within(PATIENCE, lambda: pool.loads(0, 6) == [0, 1]), "the other standby is not tried")
    pool.judge()


def test_a_successor_that_was_never_admitted_holds_up_no_repair(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=8, cells=1)
    pool.must("pool", "move", "cell0", "0", "host5")
    until(lambda: pool.status()["hosts"][0]["old_stores"], "the old store")
    pool.settle()
    succeed("pool", "place", "cell0.0.2", "--old-store", "0", "--dir", pool.host(0))
    until(lambda: not pool.status()["settled"], "the successor")
    pool.destroy(2)
    require(within(PATIENCE, lambda: pool.loads(2) == [0]), "the dead host is not made good")

    pool.must("pool", "drain", "host1")
    until(lambda: pool.status()["cells"][0]["waits"] == "other_successor", "the reason for the wait")
    for folder in (pool.data(0), pool.memory / "host0", pool.folder / "host0" / "durable-witness"):
        shutil.rmtree(folder / "cell0.0.2")
    os.kill(int((pool.memory / "host0" / "cell0.0.2.run" / "pid").read_text()), signal.SIGKILL)
    pool.settle()
    pool.judge()


def test_a_repair_that_etcd_kept_through_an_outage_waits_again(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=6, cells=1)
    pool.end("placer0", "host5")
    kept = json.loads(pool.etcdctl("get", "quorumwatch/map", "--print-value-only"))
    repair = {"slot": 0, "from": "host0", "to": {"host": "host5", "generation": 1}, "reason": "repair"}
    kept["cells"]["cell0"]["work"] = {"move": repair}
    pool.etcdctl("put", "quorumwatch/map", json.dumps(kept))
    pool.etcdctl("del", "quorumwatch/reports/host5")
    pool.start_agents(5)
    until(lambda: pool.etcdctl("get", "quorumwatch/reports/host5"), "the agent")
    time.sleep(0.5)
    pool.start_placer()
    pool.settle()
    require(not (pool.folder / "cell0.0.1.log").exists(), "a successor was started on the old order")
