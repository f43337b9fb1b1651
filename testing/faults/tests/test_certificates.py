"""Each person has a certificate of their own, and a stolen one is contained."""

import json
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
import quorumwatch

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, Cluster
from faults.rig.verdict import expect_failure
from faults.rig.waiting import PATIENCE, never, until


def run(folder: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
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


def test_a_reader_only_looks_and_a_close_names_its_operator(cluster: Cluster) -> None:
    channel = Channel(cluster)
    name, reader = f"{channel.id:016x}", cluster.bundle("grafana")
    must(cluster.folder, "certificates", "add", "alice")
    must(cluster.folder, "certificates", "add", "grafana", "--read-only")
    assert "taken" in run(cluster.folder, "node", "add", "alice").stderr
    assert "at most 20" in run(cluster.folder, "certificates", "add", "a" * 21).stderr
    assert "SERVING" in must(reader, "status")
    assert name in must(reader, "channel", "list")
    assert "REACHES" in must(reader, "node", "list")
    refused = run(reader, "close", name, "--yes")
    assert "may not" in refused.stdout + refused.stderr
    assert run(reader, "exclude", "4").returncode != 0
    channel.update(1_000_000)

    must(cluster.bundle("alice"), "close", name, "--yes")
    cluster.must("close", name, "--yes", "--within", "2")
    cluster.kill(*ALL)
    cluster.start(*ALL)
    cluster.wait_until_ready()
    assert json.loads(must(reader, "channel", "show", name, "--json"))["order"]["by"] == "operator:alice"


def test_a_revocation_outlasts_restarts_a_lost_disk_and_a_renewal(cluster: Cluster) -> None:
    stolen = steal(cluster, "operator")
    cluster.kill(4)
    assert "4 of the replicas" in must(cluster.folder, "certificates", "revoke", "operator")
    cluster.kill(0, power_cut=True)
    shutil.rmtree(cluster.data(0))
    cluster.start(0, 4)
    until(lambda: refusals(stolen) == 5, "peers to tell replicas 0 and 4")
    assert "is revoked" in run(stolen, "status").stdout
    assert "stored on 5 of 5" in must(cluster.folder, "certificates", "list")

    cluster.kill(*ALL)
    cluster.start(4)
    until(lambda: refusals(stolen) == 1, "the lone replica's own memory")
    must(cluster.folder, "certificates", "renew")
    assert "stored on 1 of 5" in must(cluster.folder, "certificates", "list")
    assert "may still work" in run(cluster.folder, "certificates", "revoke", "operator").stderr


def test_a_replica_that_missed_a_revocation_takes_no_order_from_the_thief(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, linked=True)
    stolen = steal(cluster, "operator")
    cluster.kill(4)
    must(cluster.folder, "certificates", "revoke", "operator")
    cluster.split(4)
    cluster.start(4)
    until(lambda: run(stolen, "certificates", "list").returncode == 0, "replica 4 to admit it")

    order = run(stolen, "exclude", "3", "--wait", "0")
    assert "no other replica takes the order" in order.stderr
    cluster.split()
    until(lambda: refusals(stolen) == 5, "a peer to tell replica 4")


def test_a_thief_who_is_connected_as_a_node_is_cut_off_and_the_channels_go_on(cluster: Cluster) -> None:
    node = cluster.add_node("second")
    channel, stolen, address = Channel(node), steal(cluster, "second"), cluster.free_address()
    must(stolen, "gateway", "--allow-takeover")
    cluster.spawn("thief", "gateway", "--dir", stolen, "--listen", address)
    thief = quorumwatch.Writer(cluster.cleanup.enter_context(quorumwatch.connect(address, stolen)), 2)
    until(thief.new_channel, "the thief's gateway")

    assert "--yes" in run(cluster.folder, "certificates", "revoke", "second").stderr
    assert "seed" in run(cluster.folder, "certificates", "revoke", "replica0").stderr
    must(cluster.folder, "certificates", "revoke", "second", "--yes")
    with pytest.raises(quorumwatch.Error):
        thief.new_channel()

    must(cluster.bundle("second"), "gateway", "--allow-takeover")
    node.restart_gateway()
    channel.update(1_000_000)
    with quorumwatch.connect(node.gateway_address, stolen) as connection, pytest.raises(quorumwatch.Error):
        quorumwatch.Writer(connection, 2).read(channel.id)


def test_a_thief_who_waits_at_the_nodes_gateway_gains_nothing_from_its_new_certificate(
    cluster: Cluster,
) -> None:
    channel, stolen = Channel(cluster), steal(cluster, "node")
    connection = cluster.cleanup.enter_context(quorumwatch.connect(cluster.gateway_address, stolen))
    thief = quorumwatch.Writer(connection, 0.3)
    until(thief.new_channel, "the thief's connection")
    offline = cluster.folder / "offline"
    for member in ("authority", "operator", "node"):
        shutil.copytree(cluster.bundle(member), offline / member)
    must(offline, "certificates", "revoke", "node", "--yes")

    def is_shut_out() -> bool:
        with suppress(quorumwatch.Error):
            thief.close(channel.id)
        return "Revoked" in cluster.log("gateway")

    assert not is_shut_out()
    (offline / "node/identity.pem").replace(cluster.bundle("node") / "identity.pem")
    until(is_shut_out, "the gateway to hang up")
    with quorumwatch.connect(cluster.gateway_address, cluster.bundle("node")) as renewed:
        cluster.writer = quorumwatch.Writer(renewed)
        until(lambda: cluster.writer.read(channel.id), "the gateway to reach a majority")
        channel.update(1_000_000)
    assert json.loads(cluster.must("channel", "list", "--json"))["phase"] == "open"


def test_a_gateway_dials_with_its_new_certificate_before_any_caller_has_one(cluster: Cluster) -> None:
    Channel(cluster)
    since = len(cluster.log("gateway"))
    must(cluster.folder, "certificates", "revoke", "node", "--yes")
    until(lambda: cluster.log("gateway")[since:].count("lost a replica") >= 5, "its old links to end")

    def reaches() -> int:
        return len(json.loads(cluster.must("node", "list", "--json"))["reaches"])

    # A replica counts a node as heard for a second.
    until(lambda: never(2, lambda: reaches() < 5), "its new links")


def test_nor_does_a_gateway_that_stalls_pass_his_last_call_on(cluster: Cluster) -> None:
    channel, stolen, offline = Channel(cluster), steal(cluster, "node"), cluster.folder / "offline"
    connection = cluster.cleanup.enter_context(quorumwatch.connect(cluster.gateway_address, stolen))
    thief, gateway = quorumwatch.Writer(connection, 15), cluster.processes["gateway"]
    until(thief.new_channel, "the thief's connection")
    for member in ("authority", "operator", "node"):
        shutil.copytree(cluster.bundle(member), offline / member)
    assert "Every replica refuses" in must(offline, "certificates", "revoke", "node", "--yes")

    def is_closed() -> bool:
        return bool(json.loads(cluster.must("channel", "list", "--json"))["phase"] != "open")

    order = cluster.cleanup.enter_context(ThreadPoolExecutor(1)).submit(thief.close, channel.id)
    (offline / "node/identity.pem").replace(cluster.bundle("node") / "identity.pem")
    assert order.exception(PATIENCE)
    gateway.send_signal(signal.SIGSTOP)
    assert never(4, is_closed)
    gateway.send_signal(signal.SIGCONT)
    with quorumwatch.connect(cluster.gateway_address, cluster.bundle("node")) as renewed:
        cluster.writer = quorumwatch.Writer(renewed)
        until(lambda: cluster.writer.read(channel.id), "the gateway to reach a majority")
    assert never(1, is_closed)


@pytest.mark.parametrize("word", ["replace", "attest"])
def test_a_store_that_has_forgotten_a_revocation_takes_no_word_from_the_thief(
    cluster: Cluster, word: str
) -> None:
    stolen = steal(cluster, "operator")
    must(cluster.folder, "certificates", "revoke", "operator")
    until(lambda: "stored on 5 of 5" in must(cluster.folder, "certificates", "list"), "the revocation")
    cluster.await_marks()
    cluster.kill(*ALL, power_cut=True)
    for replica in (2, 3, 4):
        (cluster.data(replica) / "revoked").unlink()
        shutil.rmtree(cluster.data(replica) if word == "replace" else cluster.durable_witness(replica))
    cluster.start(2, 3, 4)
    until(lambda: run(stolen, "certificates", "list").returncode == 0, "those three to admit the thief")

    order = run(stolen, word, "4", "--yes")
    assert order.returncode == 1
    assert "Start all five" in order.stderr
    cluster.start(0, 1)
    until(lambda: refusals(stolen) == 5, "a peer to tell them")
    cluster.must(word, "4", "--yes")


def test_a_revocation_from_a_backup_of_the_folder_ends_the_newest_certificate_too(cluster: Cluster) -> None:
    must(cluster.folder, "certificates", "add", "alice")
    copies = [cluster.folder / f"backup{number}" for number in range(4)]
    for folder in copies:
        for member in ("authority", "operator", "alice"):
            shutil.copytree(cluster.bundle(member), folder / member)
    for folder in copies:
        must(folder, "certificates", "revoke", "alice")
    assert [refusals(folder / "alice") for folder in copies] == [5, 5, 5, 0]


def copy_of_folder(cluster: Cluster) -> Path:
    for member in ("authority", "operator", "node"):
        shutil.copytree(cluster.bundle(member), cluster.folder / "copy" / member)
    return cluster.folder / "copy"


@pytest.mark.parametrize("action", ["renew", "rotate"])
def test_a_backup_of_the_folder_issues_no_revoked_certificate(cluster: Cluster, action: str) -> None:
    backup = copy_of_folder(cluster)
    must(cluster.folder, "certificates", "revoke", "node", "--yes")
    must(cluster.folder, "certificates", "revoke", "operator")
    must(backup, "certificates", action)
    assert "stored on" in must(backup / "operator", "certificates", "list")
    # The replicas tell a node of nobody else.
    _, own = must(backup / "node", "certificates", "list").splitlines()
    assert own.startswith("node")


def test_nor_does_one_that_reaches_no_replica(cluster: Cluster) -> None:
    backup = copy_of_folder(cluster)
    must(cluster.folder, "certificates", "revoke", "node", "--yes")
    until(lambda: "stored on 5 of 5" in must(cluster.folder, "certificates", "list"), "the revocation")
    cluster.kill(*ALL)
    assert "append `revoked`" in must(backup, "certificates", "renew")
    cluster.start(*ALL)
    cluster.wait_until_ready()
    is_refused = refusals(backup / "node") > 0

    shutil.copy(cluster.data(0) / "revoked", backup / "authority")
    cluster.kill(*ALL)
    must(backup, "certificates", "renew")
    cluster.start(*ALL)
    until(lambda: run(backup / "node", "certificates", "list").returncode == 0, "the runbook's remedy")
    expect_failure("offline-renewal-misses-a-revocation", is_refused, right=False, today=True)


@pytest.mark.parametrize("series", [2**63, 2**64 - 1])
def test_a_rotation_lets_in_those_whom_a_stolen_authority_has_revoked(cluster: Cluster, series: int) -> None:
    stolen = copy_of_folder(cluster)
    (stolen / "authority/revoked").write_text(f"node {series - 1}\noperator {series - 1}\n")
    must(stolen, "certificates", "revoke", "node", "--yes")
    must(stolen, "certificates", "revoke", "operator")
    for _ in range(3):
        must(cluster.folder, "certificates", "rotate")
    assert run(stolen / "node", "certificates", "list").returncode == 1
    cluster.restart_gateway()
    Channel(cluster).update(1_000_000)
    again = run(cluster.folder, "certificates", "revoke", "operator")
    assert again.returncode == 0 if series == 2**63 else "certificates rotate" in again.stderr


def test_a_certificate_is_read_however_it_was_saved_and_its_key_is_never_quoted(cluster: Cluster) -> None:
    texts = {path: path.read_text() for path in cluster.bundle("node").glob("*.pem")}
    for encoding, line_end in [("utf-8-sig", "\r\n"), ("utf-16", "\r\n"), ("utf-8", " \t\n")]:
        for path, text in texts.items():
            path.write_bytes(text.strip().replace("\n", line_end).encode(encoding))
        cluster.restart_gateway()

    for name in ("operator/identity.pem", "authority/current.pem"):
        path = cluster.folder / name
        # As `echo $PEM` leaves it.
        path.write_text(" ".join(path.read_text().split()) + "\n")
    for done in (cluster.command("claims"), run(cluster.folder, "certificates", "renew")):
        assert done.returncode == 1
        assert done.stderr.endswith(".pem: holds no readable certificate\n")
