"""Nodes that share a cluster keep their own channels, writers and money through its faults."""

import json
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import quorumwatch

from faults.rig.backups import Ruin
from faults.rig.bolt3 import OUT, Htlc
from faults.rig.both_ends import BothEnds
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, SWEEP, Cluster
from faults.rig.events import Listener
from faults.rig.restores import back_up_all, restore_all
from faults.rig.scenes import channels, cheat, cheatable, peer_closes
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within


def reached(cluster: Cluster) -> dict[str, list[int]]:
    nodes = map(json.loads, cluster.node_command("list", "--json").stdout.splitlines())
    return {node["name"]: node["reaches"] for node in nodes}


def test_busy_nodes_close_at_their_last_states_after_a_lost_disk_and_a_blackout(cluster: Cluster) -> None:
    nodes, restless = [cluster, *map(cluster.add_node, ["paris", "lyon"])], cluster.add_node("nice")
    opened, done = [channel for node in nodes for channel in channels(node, 2)], threading.Event()

    def keep_updating(channel: Channel) -> None:
        while not done.is_set():
            draft = channel.joint_step(4_000_000 + len(channel.ours))
            until(lambda: channel.save(draft), "an update")  # noqa: B023

    def all_get_on() -> None:
        counts = [len(channel.ours) for channel in opened]
        is_met = lambda: all(len(it.ours) > 5 + count for it, count in zip(opened, counts, strict=True))
        require(within(PATIENCE, is_met), "a node has stopped")

    with ThreadPoolExecutor(len(opened)) as pool:
        running = [pool.submit(keep_updating, channel) for channel in opened]
        try:
            all_get_on()
            cluster.kill(0, 1, power_cut=True)
            shutil.rmtree(cluster.data(0))
            restless.restart_gateway()
            all_get_on()
            cluster.start(0, 1)
            cluster.wait_until_ready()
            cluster.kill(3, 4)
            restless.restart_gateway()
            all_get_on()
            cluster.kill(*ALL, power_cut=True)
            cluster.start(*ALL)
            all_get_on()
        finally:
            done.set()
        for task in running:
            task.result()

    listeners = [Listener(node.writer) for node in nodes]
    for channel in opened:
        channel.cluster.writer.close(channel.id, 6)
    for channel in opened:
        require(cluster.offers_claim(channel.funding), "a close was not sent")
        require(not channel.revoked_and_sent(), "a revoked commitment was sent")
    cost = cluster.command("close", "--dry-run", f"{Channel(cluster).id:016x}").stderr
    require("6 closes under way" in cost, f"the other nodes' closes are not counted: {cost}")
    for node, listener in zip(nodes, listeners, strict=True):
        own = {channel.id for channel in opened if channel.cluster is node}
        within(PATIENCE, lambda: len(listener.of_kind("frozen")) >= 2)  # noqa: B023
        require({event.channel for event in listener.of_kind("frozen")} == own, "these are not its events")


def test_a_removed_node_stays_out_and_its_channel_stays_guarded(cluster: Cluster) -> None:
    paris, ours = cluster.add_node("paris"), Channel(cluster)
    theirs = cheatable(paris)
    cluster.kill(3, 4)
    cluster.node_command("remove", "paris", "--yes").check_returncode()
    cluster.kill(0, 1, 2)
    cluster.start(2, 3, 4)
    cluster.end(paris.gateway)
    gateway = cluster.spawn(
        "again", "gateway", "--dir", cluster.bundle("paris"), "--listen", paris.gateway_address
    )
    require(within(PATIENCE, gateway.poll), "its gateway goes on")
    require("has removed this node" in cluster.log("again"), "it is not told why")
    draft = ours.joint_step(1_000_000)
    until(lambda: ours.save(draft), "the other node's update")
    stolen = cheat(theirs)
    cluster.chain.mine()
    require(cluster.offers_claim(stolen), "the cheat is not punished")
    cluster.kill(2)
    cluster.node_command("add", "lyon").check_returncode()
    require(cluster.node_command("remove", "lyon").returncode != 0, "two replicas confirmed a removal")


def test_a_gateway_serves_only_its_own_node_also_after_a_rotation(cluster: Cluster) -> None:
    paris = cluster.add_node("paris")
    channel = Channel(paris)
    for _ in range(3):
        subprocess.run([PROGRAM, "certificates", "rotate", "--dir", cluster.folder], check=True)
    paris.restart_gateway()
    channel.read()
    channel.update(1_000_000)
    until(lambda: reached(cluster)["paris"] == list(ALL), "its links")
    shutil.copy(cluster.bundle("paris") / "gateway-name", cluster.bundle("node"))
    with quorumwatch.connect(paris.gateway_address, cluster.bundle("node")) as connection:
        stranger = quorumwatch.Writer(connection)
        with pytest.raises(quorumwatch.Error, match="may not"):
            stranger.read(channel.id)


def backup_with(node: Cluster, count: int) -> Path:
    def file() -> Path | None:
        files = (node.bundle(node.node) / "backup").glob("channels-*")
        return next((it for it in files if it.read_text().count("\nchannel ") == count), None)

    return until(file, "the backup")


def test_recover_gets_every_nodes_money_back(cluster: Cluster) -> None:
    paris, lyon, nice = map(cluster.add_node, ["paris", "lyon", "nice"])
    opened = [Channel(node) for node in (cluster, paris, lyon, nice)]
    offsite = cluster.folder / "offsite"
    cluster.must("backup", "save", offsite)
    cluster.must("backup", "save", offsite, "--node", "paris")
    cluster.must("backup", "verify", backup_with(paris, 1), "--replica", cluster.bundle(0))
    opened.append(Channel(paris))
    [stale] = offsite.glob("*@paris")
    require("lacks 1 channel" in cluster.command("backup", "verify", stale).stderr, "an old backup passes")
    for channel in opened:
        channel.update(1_000_000)

    # Paris is known by a backup that lacks a channel, Lyon by the authority's list, and Nice by the operator.
    ruin = Ruin(cluster)
    for name in ("paris", "nice"):
        (cluster.folder / "authority" / "nodes" / name).unlink()
    balances = [peer_closes(channel) for channel in opened]
    ruin.chain.mine(10)
    ruin.recover("--backup", offsite, "--node", "nice")
    ruin.require_swept(balances)
    ruin.finish(*opened)


def test_recover_sweeps_a_channel_between_two_nodes_once_the_cluster_is_lost(cluster: Cluster) -> None:
    paris = cluster.add_node("paris")
    between, outside = BothEnds(cluster, paris), Channel(paris)
    offsite = cluster.folder / "offsite"
    cluster.must("backup", "save", offsite)
    cluster.must("backup", "save", offsite, "--node", "paris")
    between.update(3_000_000, [Htlc(OUT, 500_000, cluster.chain.height + 100)])
    cluster.command("recover", "--replica", cluster.bundle(0), "--backup", offsite, "--yes", "--leave-open")
    require(not cluster.chain.waiting(between.funding), "a channel of a cluster that serves is closed")

    ruin = Ruin(cluster)
    ruin.recover("--backup", offsite, "--leave-open")
    require(cluster.offers_claim(between.funding, 40), "each end waits for the other to close")
    ruin.require_swept([between.funding])
    swept = ruin.chain.spent[between.funding].paid_to(SWEEP)
    require(swept > between.sat - 10_000, f"only {swept} sat came back")
    ruin.finish(outside)


def test_restored_stores_sweep_an_added_nodes_channel_that_they_never_knew(cluster: Cluster) -> None:
    paris = cluster.add_node("paris")
    back_up_all(cluster)
    until(paris.writer.new_channel, "its links")
    early, late = channels(paris, 2)
    cluster.kill(*ALL)
    found_by_scan = peer_closes(early)
    restore_all(cluster, blocks=200)
    until(lambda: cluster.status()["behind"], "the added node's proof of the loss")
    require(cluster.offers_claim(found_by_scan), "a balance from before the start is not swept")
    found_in_block = peer_closes(late)
    cluster.chain.mine(5)
    require(cluster.offers_claim(found_in_block), "a later balance is not swept")


def test_a_removed_node_is_told_so_by_its_gateway_and_by_each_command(cluster: Cluster) -> None:
    paris = cluster.add_node("paris")
    channel = Channel(paris)
    cluster.node_command("remove", "paris", "--yes").check_returncode()
    until(lambda: "has been removed" in paris.log(paris.gateway), "the gateway to learn it")
    with pytest.raises(quorumwatch.Fenced, match="removed"):
        channel.update(1_000_000)
    # Which answer comes first is a race.
    for words in [["node", "list"], ["close", f"{channel.id:016x}"]] * 10:
        command = [PROGRAM, *words, "--dir", str(cluster.bundle("paris"))]
        done = subprocess.run(command, check=False, capture_output=True, text=True, timeout=PATIENCE)
        assert "removed" in done.stdout + done.stderr


def test_recover_counts_what_is_left_between_two_nodes_once(cluster: Cluster) -> None:
    paris = cluster.add_node("paris")
    ends = BothEnds(paris, cluster)
    until(lambda: cluster.writer.may_forward() is None and paris.writer.may_forward() is None, "the chain")
    ends.update(2_000_000, [Htlc(OUT, 200_000, 900), Htlc(OUT, 150_000, 900)])
    backups = [backup_with(node, 1) for node in (paris, cluster)]
    paris.writer.close(ends.keys[0].channel)
    until(lambda: cluster.chain.waiting(ends.funding), "the close")
    cluster.end(paris.gateway)
    ruin = Ruin(cluster)
    cluster.chain.mine(150)
    ruin.recover("--backup", backups[0], "--backup", backups[1])

    def has_ended() -> bool:
        cluster.chain.mine()
        return ruin.process.poll() == 0

    until(has_ended, "its end")
    assert "Left: 2 outputs of 350,000 sat" in cluster.log("recover")


def test_a_foreign_line_in_one_backup_stops_no_recovery(cluster: Cluster) -> None:
    paris = cluster.add_node("paris")
    both = [Channel(cluster), Channel(paris)]
    backups = [backup_with(node, 1) for node in (cluster, paris)]
    cluster.end(paris.gateway)
    ruin = Ruin(cluster)
    texts = [file.read_text() for file in backups]
    for file, text, other in zip(backups, texts, reversed(texts), strict=True):
        file.write_text(
            text + next(it for it in other.splitlines(keepends=True) if it.startswith("channel "))
        )
    balances = [peer_closes(channel) for channel in both]
    cluster.chain.mine(2)
    ruin.recover("--backup", backups[0], "--backup", backups[1])
    until(lambda: ruin.process.poll() is not None or all(map(cluster.chain.waiting, balances)), "the sweeps")
    assert all(map(cluster.chain.waiting, balances))
    assert cluster.log("recover").count("whose keys are not its node's") == 2
