"""One stolen certificate can be contained, and a rotation stops before it cuts a host off."""

import shutil
import subprocess
from pathlib import Path

import pytest
import quorumwatch

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, Cluster
from faults.rig.waiting import PATIENCE, until

Done = subprocess.CompletedProcess[str]
PEM_FILES = ("trusted.pem", "identity.pem")


def run(folder: Path, *arguments: str) -> Done:
    command: list[str | Path] = [PROGRAM, *arguments, "--dir", folder]
    return subprocess.run(command, check=False, capture_output=True, text=True, timeout=2 * PATIENCE)


def must(folder: Path, *arguments: str) -> str:
    done = run(folder, *arguments)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def steal(cluster: Cluster, name: str) -> Path:
    return Path(shutil.copytree(cluster.bundle(name), cluster.folder / f"stolen-{name}"))


def refusals(stolen: Path) -> int:
    return run(stolen, "certificates", "list").stderr.count("is revoked")


def test_a_reader_sees_everything_and_only_a_named_operator_closes(cluster: Cluster) -> None:
    channel = Channel(cluster)
    must(cluster.folder, "certificates", "add", "alice")
    must(cluster.folder, "certificates", "add", "grafana", "--read-only")
    assert "taken" in run(cluster.folder, "node", "add", "alice").stderr
    reader = cluster.bundle("grafana")
    assert "SERVING" in must(reader, "status")
    assert f"{channel.id:016x}" in must(reader, "channel", "list")
    assert "REACHES" in must(reader, "node", "list")
    must(reader, "channel", "show", f"{channel.id:016x}")
    refused = run(reader, "close", f"{channel.id:016x}", "--yes")
    assert "may not" in refused.stdout + refused.stderr
    assert run(reader, "exclude", "4").returncode != 0
    channel.update(1_000_000)
    must(cluster.bundle("alice"), "close", f"{channel.id:016x}", "--yes")


def test_a_revocation_reaches_every_replica_and_outlasts_restarts(cluster: Cluster) -> None:
    channel = Channel(cluster)
    must(cluster.folder, "certificates", "add", "alice")
    stolen, renewed = steal(cluster, "operator"), cluster.bundle("operator")
    cluster.kill(4)
    # Replica 3 runs, but the command cannot reach it.
    layout = (renewed / "cluster.toml").read_text()
    (renewed / "cluster.toml").write_text(layout.replace(cluster.addresses[3], cluster.free_address()))
    assert "3 of the replicas" in must(cluster.folder, "certificates", "revoke", "operator")
    (renewed / "cluster.toml").write_text(layout)
    until(lambda: refusals(stolen) == 4, "a peer to tell replica 3")
    cluster.start(4)
    until(lambda: refusals(stolen) == 5, "a peer to tell replica 4")
    assert "is revoked" in run(stolen, "status").stdout
    assert "no other replica answers" in run(stolen, "exclude", "4", "--wait", "1").stderr
    assert run(stolen, "close", f"{channel.id:016x}", "--yes", "--timeout", "2").returncode != 0
    channel.update(1_000_000)

    cluster.kill(*ALL)
    cluster.start(4)
    until(lambda: refusals(stolen) == 1, "the lone replica's own memory")
    cluster.start(0, 1, 2, 3)
    must(cluster.folder, "certificates", "renew")
    for bundle in (renewed, cluster.bundle("alice")):
        must(bundle, "status", "--wait", "60")


def test_a_thief_who_is_connected_as_the_node_is_cut_off(cluster: Cluster) -> None:
    channel, stolen = Channel(cluster), steal(cluster, "node")
    address = cluster.free_address()
    must(stolen, "gateway", "--allow-takeover")
    cluster.spawn("thief", "gateway", "--dir", stolen, "--listen", address)
    thief = quorumwatch.Writer(cluster.cleanup.enter_context(quorumwatch.connect(address, stolen)), 5)
    until(thief.new_channel, "the thief's gateway")

    assert "--yes" in run(cluster.folder, "certificates", "revoke", "node").stderr
    assert "seed" in run(cluster.folder, "certificates", "revoke", "replica0").stderr
    thief.new_channel()
    must(cluster.folder, "certificates", "revoke", "node", "--yes")
    with pytest.raises(quorumwatch.Error):
        thief.new_channel()
    cluster.end(cluster.gateway)
    until(lambda: "No majority is reached by 1 node" in cluster.must("status"), "a warning of the lone node")

    must(cluster.bundle("node"), "gateway", "--allow-takeover")
    cluster.restart_gateway()
    with quorumwatch.connect(cluster.gateway_address, cluster.bundle("node")) as connection:
        until(lambda: quorumwatch.Writer(connection).read(channel.id), "the node's new certificate")
    with quorumwatch.connect(cluster.gateway_address, stolen) as connection, pytest.raises(quorumwatch.Error):
        quorumwatch.Writer(connection, 5).read(channel.id)


def test_a_rotation_names_the_hosts_that_were_missed_and_waits_for_them(cluster: Cluster) -> None:
    channel, backup = Channel(cluster), cluster.folder / "backup"
    hosts = [cluster.bundle(replica).name for replica in ALL] + ["node", "operator"]
    for name in [*hosts, "authority"]:
        shutil.copytree(cluster.bundle(name), backup / name, ignore=shutil.ignore_patterns("data", "backup"))

    def hand_out(names: list[str]) -> None:
        for name in names:
            for file in PEM_FILES:
                copied = shutil.copy(backup / name / file, cluster.bundle(name) / "new")
                Path(copied).rename(cluster.bundle(name) / file)

    must(backup, "certificates", "rotate")
    hand_out([name for name in hosts if name not in ("replica2", "node")])
    # A command with the offline copy of the node's bundle says nothing of the node's host.
    must(backup / "node", "status")
    refused = run(backup, "certificates", "rotate")
    missed = [line.split()[0] for line in refused.stderr.splitlines() if "lacks the files" in line]
    assert (refused.returncode, missed) == (1, ["replica2", "node"])
    listed = must(cluster.bundle("operator"), "certificates", "list").splitlines()
    with_step = [line.split()[0] for line in listed if "step 1" in line]
    assert with_step == ["replica0", "replica1", "replica3", "replica4"]

    # The gateway stays connected, and tells of its new files by itself.
    hand_out(missed)
    assert must(backup, "certificates", "rotate").startswith("Step 2")
    hand_out(hosts)
    cluster.kill(1)
    assert "replica1 does not answer" in run(backup, "certificates", "rotate").stderr
    assert must(backup, "certificates", "rotate", "--force").startswith("Step 3")
    channel.update(1_000_000)


def test_a_node_that_has_stopped_does_not_hold_a_rotation(cluster: Cluster) -> None:
    Channel(cluster)
    cluster.end(cluster.gateway)
    must(cluster.folder, "certificates", "rotate")
    second = run(cluster.folder, "certificates", "rotate")
    assert second.stdout.startswith("Step 2"), second.stderr
    assert "node is not running" in second.stderr
