"""`status`, `/readyz` and `close` say only what is so, and an operator's requests hold up no update."""

import socket
import ssl
import struct
import threading
import time
from contextlib import ExitStack, suppress
from urllib.request import ProxyHandler, build_opener

import pytest

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.disks import SlowDisk, swap_disk
from faults.rig.node_proxy import Forward, Json
from faults.rig.scenes import channels
from faults.rig.verdict import require
from faults.rig.waiting import until, within


def cut_off_from_replicas(cluster: Cluster, *side: int) -> None:
    """The node and the operator still reach all five."""
    cluster.split(*side)
    for replica in ALL:
        cluster.links[NODE, replica].is_cut = False


def test_status_counts_claims_that_a_replica_which_is_cut_off_has_not_heard_of(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, linked=True)
    closing = channels(cluster, 20)
    cut_off_from_replicas(cluster, 4)
    time.sleep(2)
    cluster.must("close", *(f"{channel.id:016x}" for channel in closing))
    until(lambda: all(cluster.chain.waiting(channel.funding) for channel in closing), "the commitments")
    assert within(30, lambda: cluster.status()["chain"]["claims_pending"] == 20)


def test_status_says_when_no_channel_can_be_frozen(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, linked=True)
    channel = Channel(cluster)
    cut_off_from_replicas(cluster, 2, 3)
    time.sleep(2)
    cluster.kill(4, power_cut=True)
    cluster.start(4)
    until(lambda: cluster.status()["replicas"][4]["state"] != "unreachable", "replica 4")
    closed = cluster.command("close", f"{channel.id:016x}", "--timeout", "10")
    status = cluster.status()
    assert closed.returncode == 0 or status["closes_held"] or not status["serving"]


def test_a_replica_is_ready_only_with_a_scan_or_a_hint_of_the_wallet(cleanup: ExitStack) -> None:
    may_scan = threading.Event()
    may_scan.set()

    def hook(_: int, call: Json, forward: Forward) -> Json:
        if call["method"] == "scantxoutset":
            may_scan.wait()
        return forward(call)

    cluster = Cluster(cleanup, node_hook=hook)
    cleanup.callback(may_scan.set)
    may_scan.clear()
    hints = [cluster.data(replica) / "fee-coins" for replica in ALL]
    until(lambda: all(hint.exists() for hint in hints), "the lists of fee coins")
    cluster.kill(*ALL)
    for hint in hints[1:]:
        hint.write_bytes(hint.read_bytes()[:-1])
    cluster.start(*ALL)
    cluster.must("status", "--wait", "15")

    cluster.kill(*ALL)
    for hint in hints:
        hint.unlink()
    cluster.start(*ALL)
    is_ready = cluster.command("status", "--wait", "15").returncode == 0
    require(not is_ready, "`status --wait` passes while replica 0 can pay no fee")
    may_scan.set()
    cluster.wait_until_ready()


# In the wire format: what an operator may ask, and a replica answers only after its next flush.
WAIT_FOR_THE_FLUSH = {
    "a replace that applies to nothing": struct.pack("<BBQ", 32, 0, 9),
    "events": struct.pack("<BQQB", 4, 0, 0, 0),
    "a look": b"\x02" + bytes(8 + 8 + 1 + 8 + 4 + 2 + 4 + 1 + 1 + 1) + b"\x01",
    "the lineage": b"\x17",
}


def flood(cluster: Cluster, replica: int, request: bytes, stop: threading.Event) -> None:
    """Repeats the request, and reads no answer."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(cluster.bundle("operator") / "identity.pem")
    context.set_alpn_protocols(["quorumwatch/5"])
    head, count = bytes(64) + request, 20_000
    batch = struct.pack("<IQ", 1 << 31 | len(head), count) + head
    batch += b"".join(struct.pack("<IQ", 0, number) for number in range(count))
    host, port = cluster.addresses[replica].split(":")
    while not stop.wait(0.1):
        with suppress(OSError), context.wrap_socket(socket.create_connection((host, int(port)), 5)) as link:
            link.sendall(b"\x00")
            while not stop.is_set():
                link.sendall(batch)


@pytest.mark.parametrize("asked", WAIT_FOR_THE_FLUSH)
def test_an_operators_requests_hold_up_no_update(cluster: Cluster, asked: str) -> None:
    channel, stop = Channel(cluster), threading.Event()
    cluster.cleanup.callback(stop.set)
    # Every majority has one of these three.
    for disk in [SlowDisk(cluster, replica) for replica in range(3)]:
        disk.delay_flushes(300)
    for replica in (0, 1, 2) * 2:
        threading.Thread(
            target=flood, args=(cluster, replica, WAIT_FOR_THE_FLUSH[asked], stop), daemon=True
        ).start()
    end = time.monotonic() + 20
    while (began := time.monotonic()) < end:
        until(lambda: channel.save(channel.joint_step(4_000_000)), "an update")
        require(time.monotonic() - began < 2, f"an update waited {time.monotonic() - began:.1f} s")


def test_a_node_of_another_birth_is_not_connected(cluster: Cluster) -> None:
    def connected() -> int:
        fetch = build_opener(ProxyHandler({})).open
        pages = [fetch(f"http://{address}/metrics").read().decode() for address in cluster.metrics]
        return sum("\nquorumwatch_node_connected 1" in page for page in pages)

    Channel(cluster)
    until(lambda: connected() == 5, "the node's pings")
    cluster.kill(*ALL, power_cut=True)
    for replica in ALL:
        swap_disk(cluster, replica, keep_as="unmounted")
    cluster.start(*ALL)
    until(lambda: connected() == 5, "the node's pings to the empty stores")
    cluster.bootstrap_by_mistake()
    require(within(20, lambda: connected() == 0), "the node saves nothing, and counts as connected")
    answered = until(lambda: status if (status := cluster.status())["birth"] else None, "a replica's answer")
    warnings = answered["warnings"]
    require(any("not of the birth" in warning for warning in warnings), f"status says only {warnings}")
