"""`status` names why updates are slow or stopped, and a real Prometheus alerts within two minutes."""

import json
import shutil
import subprocess
import threading
import time
import urllib.parse
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
import quorumwatch
from quorumwatch import pb

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, PROGRAM, SWEEP, Cluster
from faults.rig.disks import SlowDisk
from faults.rig.scenes import cheat, cheatable, peer_closes
from faults.rig.transaction import PEER
from faults.rig.waiting import until, within

DEPLOY = Path(__file__).parents[3] / "deploy"


class Prometheus:
    """With the shipped rules and intervals."""

    def __init__(self, clusters: dict[str, Cluster], gateway_metrics: dict[str, str]) -> None:
        home = next(iter(clusters.values()))
        shipped = (DEPLOY / "prometheus.yml").read_text().split("scrape_configs:")[0]
        replicas = [{"targets": it.metrics, "labels": {"cluster": name}} for name, it in clusters.items()]
        gateways = [{"targets": [at], "labels": {"cluster": name}} for name, at in gateway_metrics.items()]
        jobs = [
            {"job_name": "quorumwatch", "static_configs": replicas},
            {"job_name": "quorumwatch-gateway", "static_configs": gateways},
        ]
        (home.folder / "prometheus.yml").write_text(f"{shipped}scrape_configs: {json.dumps(jobs)}\n")
        shutil.copy(DEPLOY / "alerts.yml", home.folder)
        self.address = home.free_address()
        options = [f"--config.file={home.folder}/prometheus.yml", f"--storage.tsdb.path={home.folder}/tsdb"]
        home.spawn("prometheus", *options, f"--web.listen-address={self.address}", program="prometheus")

    def series(self, query: str) -> list[dict[str, str]]:
        url = f"http://{self.address}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
        with urllib.request.urlopen(url) as answer:
            return [series["metric"] for series in json.load(answer)["data"]["result"]]

    def firing(self) -> set[tuple[str, str, str]]:
        alerts = self.series('ALERTS{alertstate="firing"}')
        return {
            (it["cluster"], it["alertname"].removeprefix("Quorumwatch"), it.get("node", "")) for it in alerts
        }


def lock_out(cluster: Cluster, name: str, foreign: Path) -> str:
    """Starts a gateway whose only caller has another cluster's files. Returns the address of its metrics."""
    cluster.node_command("add", name).check_returncode()
    address, metrics = cluster.free_address(), cluster.free_address()
    cluster.spawn(name, "gateway", "--dir", cluster.bundle(name), "--listen", address, "--metrics", metrics)
    writer = quorumwatch.Writer(cluster.cleanup.enter_context(quorumwatch.connect(address, foreign)), 120)
    has_ended = threading.Event()
    cluster.cleanup.callback(has_ended.set)

    def call() -> None:
        while not has_ended.wait(1):
            with suppress(quorumwatch.Error, ValueError):
                writer.new_channel()

    threading.Thread(target=call, daemon=True).start()
    return metrics


def fence(node: Cluster) -> None:
    """Another gateway takes over, and then goes away."""
    copy = shutil.copytree(node.bundle(node.node), node.folder / "usurper")
    subprocess.run([PROGRAM, "gateway", "--dir", copy, "--allow-takeover"], check=True)
    node.spawn("usurper", "gateway", "--dir", copy, "--listen", node.free_address())
    until(lambda: "another writer" in node.log(node.gateway), "the fence")
    node.end("usurper")


def revoke(cluster: Cluster, name: str) -> None:
    """In a copy of the folder, so that the node's host keeps its old file."""
    for member in ("authority", "operator", name):
        shutil.copytree(cluster.bundle(member), cluster.folder / "offline" / member)
    command = [PROGRAM, "certificates", "revoke", name, "--yes", "--dir", str(cluster.folder / "offline")]
    subprocess.run(command, check=True)


def lose_backup(node: Cluster) -> None:
    """Its disk is not mounted."""
    backup = node.bundle(node.node) / "backup"
    until(backup.exists, "the backup")
    backup.rename(backup.with_name("away"))
    backup.symlink_to("unmounted/backup")
    Channel(node)


@pytest.mark.skipif(not shutil.which("prometheus"), reason="prometheus is not on the path")
def test_each_cause_is_named_and_alerted_in_its_own_cluster(cleanup: ExitStack) -> None:
    east, west = Cluster(cleanup, linked=True), Cluster(cleanup)
    channel, paris = cheatable(east), east.add_node("paris")
    disks = [SlowDisk(west, replica) for replica in (0, 2, 4)]
    west.add_node("oslo")
    prometheus = Prometheus({"east": east, "west": west}, {"east": lock_out(east, "lyon", west.bundle(NODE))})
    counters = 'quorumwatch_unordered_closes_total{cluster="east",reason="funding_spent"}'
    until(lambda: len(prometheus.series(counters)) == len(ALL), "a first scrape")

    began = time.monotonic()
    revoke(west, "oslo")
    lose_backup(west)
    east.marks.rename(east.folder / "away")
    east.marks.touch()
    for disk in disks:
        disk.delay_flushes(800)
    for replica in ALL:
        east.links[NODE, replica].delay = 0.2
    fence(paris)
    cheat(channel)
    east.chain.mine()

    expected = {
        ("west", "UpdatesWaitForDisks", ""),
        ("east", "NodeLinksSlow", "node"),
        ("east", "NodeLockedOut", "lyon"),
        ("east", "GatewayFenced", "paris"),
        ("east", "PeerCheated", ""),
        ("east", "UnorderedClose", ""),
        ("east", "MarksLapsed", ""),
        ("west", "NodeRevoked", "oslo"),
        ("west", "BackupFailing", "node"),
    }
    within(began + 120 - time.monotonic(), lambda: prometheus.firing() >= expected)
    # This one follows within minutes.
    assert prometheus.firing() - {("east", "MarksFailing", "")} == expected

    slow = [line.split("'")[0] for line in west.status()["warnings"] if "to flush" in line]
    assert slow == ["Replica 0", "Replica 2", "Replica 4"]
    said = east.command("status").stdout + west.command("status").stdout
    for words in (
        'links of "node" are slow',
        'of "lyon" has no caller',
        'of "paris" is fenced',
        "on 1 channel",
        'backup of "node" cannot',
        '"oslo" shows a revoked',
    ):
        assert words in said

    panels = json.loads((DEPLOY / "grafana-dashboard.json").read_text())["panels"]
    queries = [target["expr"].replace("$cluster", "east") for panel in panels for target in panel["targets"]]
    assert [query for query in queries if not prometheus.series(query)] == []


def test_a_peers_force_close_in_a_negotiation_is_an_unordered_one(cluster: Cluster) -> None:
    def has_counted(replica: int) -> bool:
        with urllib.request.urlopen(f"http://{cluster.metrics[replica]}/metrics") as page:
            return b'quorumwatch_unordered_close_lately{reason="funding_spent"} 1' in page.read()

    channel = Channel(cluster)
    terms = pb.CloseCooperativelyRequest(
        channel=channel.id,
        within_blocks=6,
        to_holder_sat=4_000_000,
        to_counterparty_sat=5_999_000,
        holder_script=SWEEP,
        counterparty_script=PEER,
    )
    cluster.writer.close_cooperatively(terms)
    assert not any(map(has_counted, ALL))
    peer_closes(channel)
    cluster.chain.mine()
    until(lambda: all(map(has_counted, ALL)), "each replica's gauge")
