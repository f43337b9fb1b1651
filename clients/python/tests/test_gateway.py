"""The Python client against a real gateway, five replicas and the simulated chain."""

import select
import socket
import struct
import threading
import time
from dataclasses import dataclass

import grpc
import pytest
import quorumwatch
from coincurve import PublicKey
from coincurve.ecdsa import cdata_to_der, deserialize_compact
from conftest import PATIENCE, SWEEP_SCRIPT, Cluster, kill, wait_for_health
from grpc_health.v1 import health_pb2
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import ProtoReflectionDescriptorDatabase
from peer import FUNDING_SAT, Peer, p2wsh, point_of, push, sha256
from quorumwatch import Writer, pb


@dataclass
class Opened:
    id: int
    peer: Peer
    points: list[bytes]


def open_channel(cluster: Cluster, writer: Writer) -> Opened:
    keys = writer.new_channel()
    peer = Peer(keys.basepoints, funding_txid=sha256(keys.basepoints.funding))
    output = {"value": FUNDING_SAT, "script_pubkey": p2wsh(peer.funding_script).hex()}
    cluster.chain("sim_fund", [[peer.funding_outpoint, output]])
    step = peer.step(0, keys.points[0])
    step.open.CopyFrom(peer.params())
    saved = writer.update(keys.channel, step)
    assert not saved.HasField("revocation")
    assert peer.accepts_commitment(0, saved.signatures.commitment)
    return Opened(keys.channel, peer, [keys.points[0], saved.next_point])


def test_a_channel_is_opened_updated_and_force_closed(cluster: Cluster) -> None:
    writer = Writer(cluster.start_gateway())
    events = writer.events(PATIENCE)
    channel = open_channel(cluster, writer)
    peer, points = channel.peer, channel.points

    for number in range(1, 21):
        step = peer.step(number, points[number])
        saved = writer.update(channel.id, step, follows=number - 1)
        assert (saved.seq, saved.revocation.number) == (number, number - 1)
        assert point_of(saved.revocation.secret) == points[number - 1]
        assert peer.accepts_commitment(number, saved.signatures.commitment)
        assert writer.update(channel.id, step) == saved
        writer.save_facts(channel.id, revocations=[peer.revocation(number - 1)])
        points.append(saved.next_point)

    assert list(writer.keys(channel.id, 0, len(points)).points) == points
    assert writer.read(channel.id).holder == step.holder
    assert [brief.holder_number for brief in writer.channels() if brief.channel == channel.id] == [20]

    assert writer.close(channel.id).holder_number == 20
    with pytest.raises(quorumwatch.Closing):
        writer.update(channel.id, peer.step(21, points[21]))
    assert writer.update(channel.id, step) == saved
    assert writer.read(channel.id).phase == pb.PHASE_FROZEN
    ours = (event for event in events if event.channel == channel.id)
    assert next(ours).frozen.holder_number == 20

    give_up = time.monotonic() + PATIENCE
    while cluster.chain("sim_spenders", [peer.funding_outpoint]) == [None]:
        assert time.monotonic() < give_up
        time.sleep(0.2)
        cluster.chain("sim_mine", 1)
    spent = next(event.funding_spent for event in ours if event.HasField("funding_spent"))
    assert spent.by == pb.FundingSpent.SPENDER_HOLDER
    assert cluster.chain("sim_spenders", [peer.funding_outpoint]) == [spent.txid[::-1].hex()]


def test_an_announcement_is_signed_by_the_funding_key(cluster: Cluster) -> None:
    writer = Writer(cluster.start_gateway())
    channel = open_channel(cluster, writer).id
    announcement = bytes(2) + bytes(range(172))
    signature = cdata_to_der(deserialize_compact(writer.sign_announcement(channel, announcement)))
    funding_key = PublicKey(writer.keys(channel, 0, 1).basepoints.funding)
    assert funding_key.verify(signature, sha256(sha256(announcement)), hasher=None)
    with pytest.raises(quorumwatch.Refused, match="announcement: must be 174 bytes, not 228"):
        writer.sign_announcement(channel, bytes(228))


def test_a_cooperative_close_is_signed_only_if_it_pays_the_sweep_address(cluster: Cluster) -> None:
    writer = Writer(cluster.start_gateway())
    channel = open_channel(cluster, writer)
    theirs = p2wsh(b"the peer's wallet")
    closing = pb.CloseCooperativelyRequest(
        channel=channel.id,
        to_holder_sat=100_000,
        to_counterparty_sat=899_000,
        holder_script=theirs,
        counterparty_script=theirs,
        within_blocks=144,
    )
    with pytest.raises(quorumwatch.Refused) as refusal:
        writer.close_cooperatively(closing)
    assert refusal.value.cause == pb.CAUSE_CLOSING_WRONG_DESTINATION
    assert writer.read(channel.id).phase == pb.PHASE_OPEN

    settings = writer.settings()
    assert (settings.limits.min_counterparty_delay, settings.limits.max_htlcs_each_way) == (72, 483)
    closing.holder_script = settings.sweep_script
    paid = struct.pack("<Q", 100_000) + push(SWEEP_SCRIPT) + struct.pack("<Q", 899_000) + push(theirs)
    sighash = channel.peer.sighash(paid, sequence=0xFFFFFFFF, locktime=0)
    assert channel.peer.node_signed(sighash, writer.close_cooperatively(closing))


def test_a_bad_step_is_refused_with_its_cause_and_changes_nothing(cluster: Cluster) -> None:
    writer = Writer(cluster.start_gateway())
    channel = open_channel(cluster, writer)
    short = channel.peer.step(1, channel.points[1])
    short.counterparty.point = b"short"
    signed_for_another_point = channel.peer.step(1, channel.points[0])
    for step, cause in [
        (short, "step.counterparty.point: must be 33"),
        (signed_for_another_point, "signature"),
    ]:
        with pytest.raises(quorumwatch.Refused, match=cause) as refusal:
            writer.update(channel.id, step)
        assert refusal.value.code == grpc.StatusCode.INVALID_ARGUMENT
    assert writer.update(channel.id, channel.peer.step(1, channel.points[1])).seq == 1


def test_a_secret_from_a_peer_is_weighed(cluster: Cluster) -> None:
    writer = Writer(cluster.start_gateway())
    channel = open_channel(cluster, writer)
    revocation = writer.update(channel.id, channel.peer.step(1, channel.points[1])).revocation
    assert writer.check_secret(channel.id, revocation).verdict == pb.CheckSecretResponse.VERDICT_CURRENT
    revocation.number += 1
    assert writer.check_secret(channel.id, revocation).verdict == pb.CheckSecretResponse.VERDICT_NOT_OURS


def test_a_second_gateway_fences_the_first_and_repeats_its_last_answer(cluster: Cluster) -> None:
    first_channel = cluster.start_gateway()
    first = Writer(first_channel)
    channel = open_channel(cluster, first)
    step = channel.peer.step(1, channel.points[1])
    saved = first.update(channel.id, step)

    assert Writer(cluster.start_gateway()).update(channel.id, step) == saved
    with pytest.raises(quorumwatch.Fenced):
        first.update(channel.id, channel.peer.step(2, saved.next_point))
    wait_for_health(first_channel, health_pb2.HealthCheckResponse.NOT_SERVING)


def test_a_failure_that_the_gateway_did_not_report_is_unknown(cluster: Cluster) -> None:
    writer = Writer(cluster.start_gateway())
    writer.new_channel()
    kill(cluster.gateway)
    with pytest.raises(quorumwatch.Unknown) as failure:
        writer.new_channel()
    # The code that the gateway itself uses for "no majority, nothing changed".
    assert failure.value.code == grpc.StatusCode.UNAVAILABLE


@pytest.mark.parametrize("direction", [pb.Htlc.DIRECTION_OFFERED, pb.Htlc.DIRECTION_RECEIVED])
def test_a_forward_or_a_payment_is_declined_while_the_fee_wallet_is_empty(
    cluster: Cluster, direction: "pb.Htlc.Direction.ValueType"
) -> None:
    writer = Writer(cluster.start_gateway())
    htlc = pb.Htlc(direction=direction, amount_msat=50_000_000, payment_hash=bytes(32), cltv_expiry=900)
    ask = writer.may_forward if direction == pb.Htlc.DIRECTION_OFFERED else writer.may_settle
    with pytest.raises(quorumwatch.Refused) as refusal:
        ask([htlc])
    # Replicas that have only just started may not have read the chain yet.
    assert refusal.value.cause in (pb.CAUSE_FORWARD_FEE_WALLET, pb.CAUSE_FORWARD_CHAIN_UNKNOWN)


def test_a_list_outlasts_the_deadline_of_a_call(cluster: Cluster) -> None:
    link = cluster.start_gateway()
    channel = open_channel(cluster, Writer(link))
    assert channel.id in [brief.channel for brief in Writer(link, timeout=1e-6).channels()]


def test_a_stream_ends_once_its_connection_is_dead(cluster: Cluster) -> None:
    cluster.start_gateway()
    host, port = cluster.gateway_address.split(":")
    has_rebooted = threading.Event()

    def relay(listener: socket.socket) -> None:
        """After the reboot it sends nothing, and hangs up only once it is sent something."""
        with listener.accept()[0] as near, socket.create_connection((host, int(port))) as far:
            while not has_rebooted.is_set():
                for ready in select.select([near, far], [], [], 0.05)[0]:
                    (far if ready is near else near).sendall(ready.recv(1 << 16))
            while select.select([near], [], [], 1)[0] and near.recv(1 << 16):
                pass
            near.recv(1)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=relay, args=(listener,), daemon=True).start()
        with quorumwatch.connect(f"127.0.0.1:{listener.getsockname()[1]}", cluster.folder / "node") as link:
            events = Writer(link).events(60)
            Writer(link).new_channel()
            has_rebooted.set()
            with pytest.raises(quorumwatch.Unknown) as failure:
                list(events)
    assert failure.value.code == grpc.StatusCode.UNAVAILABLE


def test_reflection_and_status(cluster: Cluster) -> None:
    channel = cluster.start_gateway()
    services = ProtoReflectionDescriptorDatabase(channel).get_services()
    assert {"quorumwatch.v1.Gateway", "grpc.health.v1.Health"} <= set(services)
    assert sum(replica.trusted for replica in Writer(channel).status().replicas) >= 3


def test_the_hosts_web_proxy_is_not_used(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.start_gateway()
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        monkeypatch.setenv("grpc_proxy", f"http://127.0.0.1:{deaf.getsockname()[1]}")
        for name in ("no_proxy", "no_grpc_proxy"):
            monkeypatch.delenv(name, raising=False)
        with quorumwatch.connect(cluster.gateway_address, cluster.folder / "node") as channel:
            wait_for_health(channel, health_pb2.HealthCheckResponse.SERVING)
