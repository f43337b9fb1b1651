"""An alert on a metric that no replica serves would stay silent for ever."""

import re
from pathlib import Path
from urllib.request import Request

from conftest import Cluster, fetch

RULES = Path(__file__).parents[3] / "deploy" / "alerts.yml"


def test_a_replica_serves_every_metric_that_the_alert_rules_use(cluster: Cluster) -> None:
    # Core Lightning's connector serves that one, and crates/cln/tests/scripted/health.rs reads it.
    used = set(re.findall(r"quorumwatch_\w+", RULES.read_text())) - {"quorumwatch_cln_has_majority"}
    served = re.findall(r"^\w+", fetch(Request(f"http://{cluster.metrics[0]}/metrics")), re.MULTILINE)
    # That one is served only during a trouble, and testing/faults/tests/test_monitoring.py brings each kind about.
    assert used and used - {"quorumwatch_node_trouble"} <= set(served)
