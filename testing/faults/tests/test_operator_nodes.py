"""The operator's commands on a cluster with several nodes."""

import re
import shutil
from contextlib import ExitStack

from quorumwatch import pb

from faults.rig import bolt3
from faults.rig.backups import Ruin, wallet
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.pool import WAIT, Pool, run
from faults.rig.transaction import named
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within


def test_a_folder_of_backups_needs_every_node_and_an_empty_file_stops_no_recovery(cluster: Cluster) -> None:
    opened, offsite = [Channel(cluster), Channel(cluster.add_node("paris"))], cluster.folder / "offsite"
    cluster.must("backup", "save", offsite, "--node", "paris")
    require(
        "has no file for the 1 channel" in cluster.command("backup", "verify", offsite).stderr, "it passes"
    )
    cluster.must("backup", "save", offsite)
    require("every channel of the cluster" in cluster.must("backup", "verify", offsite), "it is whole")

    next(offsite.glob("*@paris")).write_text("")
    require("@paris" in cluster.command("backup", "verify", offsite).stderr, "an empty file passes")
    cluster.must("backup", "verify", offsite, "--node", "node")
    cluster.end("gateway-paris")
    shutil.rmtree(cluster.folder / "authority")
    ruin = Ruin(cluster)
    for channel in opened:
        ruin.chain.hand_to_miner(channel.theirs[-1].tx)
    ruin.chain.mine(4)
    ruin.recover("--backup", offsite)
    ruin.require_swept([it.theirs[-1].find(bolt3.to_remote_script(it.node)) for it in opened])
    ruin.chain.mine(6)
    require(
        ruin.process.wait(PATIENCE) != 0 and wallet(cluster), "it gave up the fee wallet without that file"
    )


def test_a_channel_is_shown_by_the_name_that_logs_and_alarms_give(cluster: Cluster) -> None:
    paris = cluster.add_node("paris")
    channel = Channel(paris)
    cluster.must("close", f"{channel.id:016x}", "--node", "paris")
    pattern = rf"[0-9a-f]{{16}}\.{channel.id:016x}"
    until(lambda: re.search(pattern, cluster.log("replica0")), "its line")
    name = re.findall(pattern, cluster.log("replica0"))[0]
    require(named(channel.funding) in cluster.must("channel", "show", name), "it shows another")
    assert "another node's" in cluster.command("channel", "show", name, "--node", "node").stderr


def test_the_close_of_a_nodes_channel_outlasts_an_outage(cluster: Cluster) -> None:
    channel = Channel(cluster.add_node("paris"))
    shutil.rmtree(cluster.folder / "authority")
    cluster.kill(*ALL)
    close = cluster.spawn(
        "close", "close", f"{channel.id:016x}", "--node", "paris", "--dir", cluster.bundle("operator")
    )
    until(lambda: cluster.log("close"), "its first try")
    cluster.start(*ALL)
    require(close.wait(2 * PATIENCE) == 0, cluster.log("close"))
    require(until(lambda: channel.phase, "the cluster") != pb.PHASE_OPEN, "the channel is still open")


def test_status_names_a_lone_node_that_has_gone_and_tells_a_removed_one_so(cluster: Cluster) -> None:
    Channel(cluster)
    cluster.end("gateway")
    require(
        within(PATIENCE, lambda: "No majority is reached" in cluster.command("status").stdout), "no warning"
    )

    cluster.add_node("paris")
    cluster.node_command("remove", "paris").check_returncode()
    done = run("status", "--dir", cluster.bundle("paris"))
    require("removed" in done.stderr and "Start them" not in done.stdout, done.stdout + done.stderr)


def test_recover_knows_the_nodes_of_a_pools_folder(cleanup: ExitStack) -> None:
    pool = Pool(cleanup)
    pool.init([pool.host_table(host) for host in ALL], cells=1)
    pool.must("pool", "bootstrap", "--wait", WAIT)
    pool.offline("node", "add", "paris")
    pool.power_off(*ALL)
    replica = pool.host(0) / "cells/cell0/replica0"
    said = pool.must("recover", "--cell", "cell0", "--replica", replica, "--seed-only", "--dry-run")
    require("1 added node" in said, said)
