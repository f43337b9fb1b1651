"""Every member finds the replicas where they are now."""

import subprocess

import quorumwatch

from faults.rig.channel import Channel
from faults.rig.cluster import PROGRAM, Cluster
from faults.rig.disks import HUNG_MS, SlowDisk
from faults.rig.moves import Host, first_hosts
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within


def moved(host: Host, address: str | None = None) -> Host:
    new = host.give_way_by_hand(address)
    new.take_over_from(host)
    host.cluster.wait_until_ready()
    return new


def is_served(cluster: Cluster, node: str, seconds: float) -> bool:
    address = cluster.free_address()
    cluster.spawn(f"gateway-{node}", "gateway", "--dir", cluster.bundle(node), "--listen", address)
    with quorumwatch.connect(address, cluster.bundle(node)) as connection:
        return within(seconds, quorumwatch.Writer(connection, timeout=5).new_channel) is not None


def test_a_node_that_is_added_after_all_five_have_moved_reaches_them(cluster: Cluster) -> None:
    for host in first_hosts(cluster):
        moved(host)
    cluster.node_command("add", "paris").check_returncode()
    require(is_served(cluster, "paris", PATIENCE), "the new bundle reaches no replica")


def test_admit_refuses_a_successor_that_names_another_address(cluster: Cluster) -> None:
    old, typo = first_hosts(cluster)[0], cluster.free_address()
    old.kill()
    new = old.move_by_hand()
    cluster.must("move", "0", "--to", typo, "--listen", new.address, "--bundle", new.bundle)
    new.start()
    admit = ("admit", "0", "--at", new.address, "--yes")
    require(within(PATIENCE, lambda: typo in cluster.command(*admit).stderr), "the wrong address was entered")


def test_a_standby_that_slept_while_replicas_traded_hosts_finds_them(cluster: Cluster) -> None:
    hosts = first_hosts(cluster)
    cluster.end("gateway")
    for one, other in [(0, 1), (2, 3)]:
        on_spare = moved(hosts[one])
        moved(hosts[other], cluster.addresses[one])
        moved(on_spare, cluster.addresses[other])
    hosts[4].kill()
    require(is_served(cluster, "node", 15), "the standby reaches no replica")


def test_move_says_so_if_the_old_replica_missed_the_order(cluster: Cluster) -> None:
    old = first_hosts(cluster)[0]
    new = old._copy(None)
    old.pause()
    said = cluster.must("move", "0", "--to", new.address, "--bundle", new.bundle)
    require("stop it first" in said, said)


def test_move_repeats_an_order_that_the_old_replica_refused(cluster: Cluster) -> None:
    disk, old = SlowDisk(cluster, 0), first_hosts(cluster)[0]
    new = old._copy(None)
    disk.delay_flushes(HUNG_MS)
    Channel(cluster)
    until(lambda: old.slot()["is_hung"], "the replica to refuse orders")
    places = ["--to", new.address, "--bundle", str(new.bundle), "--dir", str(cluster.bundle("operator"))]
    with subprocess.Popen([PROGRAM, "move", "0", *places], stdout=subprocess.PIPE, text=True) as move:
        assert move.stdout
        # The first order follows this line at once.
        next(line for line in move.stdout if "Install it there" in line)
        within(1, lambda: move.poll() is not None)
        disk.delay_flushes(0)
        said = move.stdout.read()
    require("serves until" in said and old.slot()["is_draining"], said)
