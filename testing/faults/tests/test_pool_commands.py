"""The operator adds a cell, upgrades, adopts a cluster and tries a pool out."""

import json
import re
import shutil
import signal
import subprocess
import urllib.request
from contextlib import ExitStack

from faults.rig.cluster import ALL, PROGRAM, Cluster
from faults.rig.pool import WAIT, Cell, Node, Pool, end_group, run, succeed
from faults.rig.verdict import expect_wrong, require
from faults.rig.waiting import PATIENCE, until


def test_a_new_cell_takes_nodes_only_once_every_replica_lists_it(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=5, cells=1)
    pool.must("pool", "pause")
    pool.offline("pool", "cell", "add")
    for early in (("pool", "bootstrap"), ("bootstrap", "--cell", "cell1")):
        require("do not know of every cell" in pool.command(*early, "--wait", "2").stderr, "born too early")
    by_path = run("bootstrap", "--dir", pool.home / "cells" / "cell1" / "operator", "--wait", "2")
    require("do not know of every cell" in by_path.stderr, "born too early from the cell's own folder")
    by_folder = run("pool", "bootstrap", "--dir", pool.home, "--wait", "2")
    require("do not know of every cell" in by_folder.stderr, f"from the pool's folder: {by_folder.stdout}")
    require("cell0" in pool.offline("node", "add", "alice"), "a node went to the unborn cell")

    pool.must("pool", "pause", "--cancel")
    pool.must("pool", "bootstrap", "--wait", WAIT)
    require(pool.slots("siblings") == [(2,)] * 10, "a replica lacks the sibling")
    require("cell1" in pool.offline("node", "add", "bob"), "the emptier cell was passed over")
    require("has a node of that name" in run("node", "add", "bob", "--dir", pool.home).stderr, "named twice")
    require("give --cell" in pool.command("status").stderr, "no advice to name a cell")
    pool.must("status", "--cell", "cell1", "--wait", WAIT)

    targets = json.loads(pool.page("/targets"))
    require([group["labels"]["cluster"] for group in targets] == ["cell0"] * 5 + ["cell1"] * 5, str(targets))
    for group in targets:
        with urllib.request.urlopen(f"http://{group['targets'][0]}/metrics") as page:
            require(b"quorumwatch_trusted 1" in page.read(), f"{group} is no replica")
    pool.judge()


def test_a_backup_from_before_the_bootstrap_makes_no_second_cell_of_one_seed(cleanup: ExitStack) -> None:
    pool = Pool(cleanup)
    pool.init([pool.host_table(host) for host in ALL], cells=1)
    backup = shutil.copytree(pool.home, pool.folder / "backup", symlinks=True)
    pool.must("pool", "bootstrap", "--wait", WAIT)
    pool.settle()
    pool.offline("pool", "cell", "add")
    pool.end("etcd0")
    again = run("pool", "cell", "add", "--dir", backup)
    require("nothing was changed" in again.stderr, f"cell1 was made again: {again.stdout}")
    require(not (backup / "cells" / "cell1").exists(), "its seed was written")


def test_an_upgrade_restarts_one_replica_at_a_time_and_none_for_a_broken_program(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=5, cells=1)
    before, program = pool.slots("pid"), (pool.folder / "server").read_text()
    pool.install("exit 1")
    require("stalled" in pool.command("pool", "upgrade", "--wait", "3").stderr, "a broken upgrade succeeded")
    require(pool.slots("pid") == before, "a replica was stopped for a program that cannot start")

    # Each start notes how many replicas serve at that moment.
    status = f"'{PROGRAM}' status --json --cell cell0 --dir {pool.home}/operator >>{pool.folder}/starts"
    pool.install(f'case "$*" in *--check) ;; *) {status} ;; esac\n{program}')
    pool.must("pool", "upgrade", "--wait", WAIT)
    starts = [json.loads(line)["replicas"] for line in (pool.folder / "starts").read_text().splitlines()]
    trusted = [sum(replica["state"] == "trusted" for replica in replicas) for replicas in starts]
    require(trusted == [4] * 5, f"the starts saw {trusted} trusted replicas")
    pool.judge()


def test_an_adopted_cluster_keeps_its_stores_and_its_node_follows_a_move(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup)
    pool = Pool(cleanup, cluster.chain)
    pool.nodes = [Node(cluster)]
    hosts = [
        pool.host_table(host).replace(
            "address =", f'first_port = {9800 + 10 * host}\naddress = "127.0.0.1"\nlisten ='
        )
        for host in ALL
    ]
    pool.init([*hosts, pool.host_table(5)], cells=0)
    pool.settle()
    succeed("certificates", "add", "alice", "--dir", cluster.folder)
    pool.offline("pool", "adopt", cluster.folder, "--installed", cluster.folder)
    for replica in ALL:
        cluster.kill(replica)
        cluster.wait_until_ready()
    pool.settle()
    require(not list(pool.folder.glob("host*/data/*/store")), "a store was made anew")
    require("is cell0 already" in run("pool", "adopt", cluster.folder, "--dir", pool.home).stderr, "twice")

    pool.must("pool", "drain", "host0")
    pool.settle()
    require(pool.slots("host", "generation")[0] == ("host5", 1), "the adopted replica has not moved")
    succeed("status", "--dir", pool.home / "cells" / "cell0" / "alice", "--wait", WAIT)
    pool.judge()


def test_one_command_starts_a_pool_and_its_advice_works(cleanup: ExitStack) -> None:
    command = [PROGRAM, "pool", "up", "--hosts", "6", "--cells", "1"]
    up = subprocess.Popen(command, stdout=subprocess.PIPE, process_group=0)
    cleanup.callback(end_group, up)
    assert up.stdout
    said = ""
    while "Ctrl-C" not in said:
        line = up.stdout.readline().decode()
        assert line, said
        said += line
    drain, status, cell_status, _ = (
        line.split() for line in re.findall(r"^  quorumwatch (.*)", said, re.MULTILINE)
    )
    succeed(*cell_status)
    succeed(*drain)
    until(lambda: re.search(r"host0 +a +drained", succeed(*status)), "the drain")
    up.send_signal(signal.SIGINT)
    require(up.wait(PATIENCE) == 0 and "cannot read" in run(*status).stderr, "it has not cleaned up")


def test_a_stolen_bundle_of_the_pools_operator_is_shut_out_of_the_cell_and_of_etcd(
    cleanup: ExitStack,
) -> None:
    pool = Pool(cleanup).start(hosts=5, cells=1)
    stolen = shutil.copytree(pool.home / "operator", pool.folder / "stolen")
    pool.offline("certificates", "revoke", "operator", "--cell", "cell0")
    require("is revoked" in run("status", "--cell", "cell0", "--dir", stolen).stdout, "the cell admits it")
    succeed("pool", "pause", "--dir", stolen)

    pool.offline("pool", "renew", "--new-etcd-authority")
    pool.end("etcd0", "placer0")
    shutil.rmtree(pool.folder / "etcd0")
    pool.start_etcd()
    pool.start_placer()
    pool.stop_agents(*ALL)
    pool.start_agents(*ALL)
    pool.settle()
    shutil.copy(pool.home / "operator" / "trusted.pem", stolen)
    require(run("pool", "pause", "--dir", stolen).returncode != 0, "etcd admits it")
    require("stored on 5" in pool.must("certificates", "list", "--cell", "cell0"), "it is not listed")
    pool.judge()


def test_a_revocation_finds_a_cell_whose_replicas_have_all_moved(cleanup: ExitStack) -> None:
    pool = Pool(cleanup)
    pool.init([pool.host_table(host) for host in range(10)], cells=1)
    pool.must("pool", "bootstrap", "--wait", WAIT)
    pool.settle()
    pool.offline("certificates", "add", "alice", "--cell", "cell0")
    first = {host for (host,) in pool.slots("host")}
    for host in sorted(first):
        pool.must("pool", "drain", host)
        until(lambda: (host,) not in pool.slots("host"), "the move")  # noqa: B023
        pool.settle()
        pool.offline("pool", "renew")
    # An old replica that has not yet ended could name its successor.
    for host in first:
        pool.power_off(int(host.removeprefix("host")))

    done = run("certificates", "revoke", "alice", "--cell", "cell0", "--dir", pool.home)
    with expect_wrong("revoke-finds-no-moved-replica", today="only 0 of the replicas"):
        require(done.returncode == 0, done.stderr)


def test_a_host_withdraws_with_the_bitcoin_password_of_its_own_bundle(cleanup: ExitStack) -> None:
    pool = Pool(cleanup)
    password = 'chain.password_file = "chain-password"\n'
    pool.create([pool.host_table(host) for host in ALL], cells=1, slot=password)
    for host in ALL:
        (pool.host(host) / "chain-password").touch(0o600)
    pool.boot(len(ALL))
    pool.must("pool", "bootstrap", "--wait", WAIT)
    Cell(pool, "cell0")
    pool.settle()

    replica = pool.host(0) / "cells" / "cell0" / "replica0"
    done = pool.command("fee-wallet", "withdraw", "--cell", "cell0", "--replica", replica, "--yes")
    with expect_wrong("pool-host-cannot-withdraw", today="replica0/chain-password: No such file"):
        require(done.returncode == 0 and "Sent" in done.stdout, done.stdout + done.stderr)
