"""A real Prometheus watches a pool with the shipped jobs and rules, at shorter intervals."""

import json
import re
import shutil
import tomllib
import urllib.parse
import urllib.request
from contextlib import ExitStack

import pytest

from faults.rig.pool import WAIT, Pool
from faults.rig.verdict import expect_failure
from faults.rig.waiting import never, until
from faults.tests.test_monitoring import DEPLOY

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="prometheus is not on the path")
FILES = ("--config.file=prometheus.yml", "--storage.tsdb.path=tsdb")


class Prometheus:
    def __init__(self, pool: Pool) -> None:
        config = (DEPLOY / "pool-prometheus.yml").read_text().replace("15s", "2s")
        for zone, control in enumerate(tomllib.loads((pool.home / "pool.toml").read_text())["control"], 1):
            config = config.replace(f"10.0.{zone}.10:2381", f"127.0.0.1:{control['metrics_port']}")
        assert "10.0." not in config
        (pool.folder / "prometheus.yml").write_text(config)
        for rules in ("alerts.yml", "pool-alerts.yml"):
            shutil.copy(DEPLOY / rules, pool.folder)
        self.address = f"127.0.0.1:{pool.free_port()}"
        pool.spawn(
            "prometheus", "prometheus", f"--web.listen-address={self.address}", *FILES, cwd=pool.folder
        )

    def page(self, path: str) -> str:
        with urllib.request.urlopen(f"http://{self.address}{path}") as answer:
            return str(answer.read().decode())

    def count(self, query: str) -> int:
        answer = self.page(f"/api/v1/query?{urllib.parse.urlencode({'query': query})}")
        return len(json.loads(answer)["data"]["result"])


def test_a_dead_control_keeps_no_alert_for_a_replica_that_is_rebuilt(cleanup: ExitStack) -> None:
    pool = Pool(cleanup)
    pool.init([pool.host_table(host) for host in range(6)], cells=1, controls=3)
    pool.must("pool", "bootstrap", "--wait", WAIT)
    pool.settle()
    prometheus = Prometheus(pool)
    has_three_lists = re.compile(r'(?m)^prometheus_sd_discovered_targets\{config="quorumwatch",.*\} 15$')
    until(lambda: has_three_lists.search(prometheus.page("/metrics")), "each placer's five targets")

    (dead,), *_ = pool.slots("host")
    pool.end("etcd0", "placer0")
    pool.destroy(int(dead.removeprefix("host")))
    alert = f'ALERTS{{alertname="QuorumwatchReplicaDown", host="{dead}"}}'
    until(lambda: prometheus.count(alert), "the alert")
    until(lambda: (dead,) not in pool.slots("host"), "the repair")
    until(lambda: pool.command("pool", "drain", dead).returncode == 0, "the drain")
    pool.settle()
    until(lambda: prometheus.count(f'up{{job="quorumwatch", host!="{dead}"}}') == 5, "the successor's target")
    stays = never(15, lambda: not prometheus.count(alert))
    expect_failure("dead-control-keeps-an-alert", stays, right=False, today=True)
