"""`fee-wallet withdraw` pays the cluster's rate, sends what was confirmed, and leaves the reserve."""

import subprocess
import time
from contextlib import ExitStack

import pytest

from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, SWEEP, Cluster
from faults.rig.disks import swap_disk
from faults.rig.node_proxy import Forward, Json
from faults.rig.restores import Kind, await_salvage, back_up_all, restore_all
from faults.rig.scenes import channels, with_estimate
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until


def withdraw(cluster: Cluster, host: int) -> subprocess.CompletedProcess[str]:
    return cluster.command("fee-wallet", "withdraw", "--replica", cluster.bundle(host), "--yes")


def withdrawn(cluster: Cluster) -> int:
    cluster.chain.mine()
    return sum(tx.paid_to(SWEEP) for _, tx in cluster.chain.mined.values())


@pytest.mark.parametrize("wild", ["estimatesmartfee", "getmempoolinfo"])
def test_one_wild_node_does_not_set_a_withdrawals_fee(cleanup: ExitStack, wild: str) -> None:
    def hook(replica: int, call: Json, forward: Forward) -> Json:
        reply = forward(call)
        if (replica, call["method"]) != (0, wild):
            return reply
        if wild == "getmempoolinfo":
            return reply | {"result": reply["result"] | {"mempoolminfee": 0.015}}
        return with_estimate(reply, 1_500)

    cluster = Cluster(cleanup, coins=[250_000] * 600, node_hook=hook)
    Channel(cluster)
    until(lambda: cluster.status()["chain"]["feerate_sat_vb"] < 5, "the replicas to compare their estimates")
    assert any(withdraw(cluster, host).returncode == 0 for host in (0, 1))
    assert withdrawn(cluster) > 0
    assert cluster.fees_paid() <= 10 * sum(tx.vsize for _, tx in cluster.chain.mined.values())


@pytest.mark.parametrize("pending", [0, 36])
def test_a_withdrawal_is_sent_while_payments_come_and_go(cleanup: ExitStack, pending: int) -> None:
    def set_pending(count: int) -> None:
        channel.update(4_000_000, [Htlc(IN, 10_000, 400) for _ in range(count)])
        until(lambda: cluster.status()["chain"]["pending_htlcs"] == count, "the HTLCs to be counted")
        time.sleep(2)

    cluster = Cluster(cleanup, coins=[250_000] * 302)
    channel = Channel(cluster)
    set_pending(12)
    command = [PROGRAM, "fee-wallet", "withdraw", "--replica", str(cluster.bundle(0))]
    command += ["--dir", str(cluster.bundle("operator"))]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as asking:
        assert asking.stderr and any("Type yes" in line for line in asking.stderr)
        set_pending(pending)
        said = asking.communicate("yes\n", PATIENCE)[1]
    assert asking.returncode == 0, said
    assert 48_000_000 < withdrawn(cluster) < (201 - max(pending, 12) // 12) * 250_000


@pytest.mark.parametrize("slip", ["none", "bundle of 0.3.0", "a channel on the empty stores"])
def test_a_mistaken_bootstrap_does_not_free_the_real_clusters_reserve(cluster: Cluster, slip: str) -> None:
    Channel(cluster)
    cluster.kill(*ALL, power_cut=True)
    for replica in ALL:
        swap_disk(cluster, replica, keep_as="unmounted")
    cluster.start(*ALL)
    cluster.bootstrap_by_mistake()
    if slip == "bundle of 0.3.0":
        (cluster.bundle("operator") / "birth").unlink()
    until(lambda: cluster.status()["all_ready"], "the empty cluster")
    if slip == "a channel on the empty stores":
        cluster.end("gateway")
        for memory in ("birth", "gateway-tenure.json"):
            (cluster.bundle("node") / memory).unlink()
        cluster.start_gateway()
        Channel(cluster)
    said = withdraw(cluster, 0).stderr
    require(withdrawn(cluster) == 0, "the wallet of a hidden cluster was withdrawn from")
    assert "a bootstrap may have hidden" in said


@pytest.mark.parametrize("kind", ["stores", "images", "marked images"])
def test_nothing_is_withdrawn_while_the_cluster_is_behind(cluster: Cluster, kind: Kind) -> None:
    channel = Channel(cluster)
    back_up_all(cluster)
    channel.update(4_000_000)
    restore_all(cluster, kind)
    await_salvage(cluster)
    until(lambda: len(set(cluster.heights().values())) == 1, "the chain")
    said = withdraw(cluster, 0).stderr
    require(withdrawn(cluster) == 0, "old stores were taken to know what the channels need")
    assert "has lost updates" in said


def test_raising_a_withdrawal_leaves_the_reserve_that_has_grown_since(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, coins=[250_000] * 220)
    Channel(cluster)
    assert withdraw(cluster, 0).returncode == 0
    cluster.chain.ask(20)
    channels(cluster, 100)
    until(lambda: cluster.status()["chain"]["feerate_sat_vb"] >= 20, "the rise")
    cluster.command("fee-wallet", "withdraw", "--replica", cluster.bundle(0), "--yes", "--feerate", "25")
    assert withdrawn(cluster) < (220 - 200) * 250_000
