"""A client with the node's certificate cannot stop a sound cluster with a true receipt."""

import socket
import ssl
import struct

from faults.rig import scenes
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until

READ, PROVE, TIP, VERDICT = 9, 33, 14, 32
CURRENT, NOT_OURS = 0, 1
# With no birth, node or epoch, and with all three.
CLIENTS_HEAD, REPLICAS_HEAD = 67, 103


def ask(cluster: Cluster, replica: int, request: bytes) -> bytes:
    """In the wire format."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(cluster.bundle(NODE) / "identity.pem")
    context.set_alpn_protocols(["quorumwatch/5"])
    host, port = cluster.addresses[replica].split(":")
    body = bytes(CLIENTS_HEAD + 1) + request
    with context.wrap_socket(socket.create_connection((host, int(port)), PATIENCE)) as link:
        link.sendall(b"\x00" + struct.pack("<IQ", len(body), 1) + body)
        with link.makefile("rb") as answers:
            _seat, greeting = struct.unpack("<BH", answers.read(3))
            answers.read(greeting)
            (revocations,) = struct.unpack("<I", answers.read(4))
            answers.read(revocations)
            # A batch has its head in a frame of its own.
            answer = b""
            while len(answer) <= REPLICAS_HEAD:
                length, _ = struct.unpack("<IQ", answers.read(12))
                answer += answers.read(length % (1 << 31))
            return answer[REPLICAS_HEAD + 1 :]


def test_a_receipt_proves_nothing_of_another_channel(cluster: Cluster) -> None:
    source, target = Channel(cluster), Channel(cluster)
    htlc = scenes.owed(target, 3_000_000, cluster.chain.height + 60)

    def read_position() -> bytes | None:
        tip = ask(cluster, 0, struct.pack("<BQIQ", READ, source.id, 100, 1))
        return tip[2:] if tip[:2] == bytes([TIP, 1]) else None

    seq, digest, _, receipt = struct.unpack_from("<Q32s32s32s", until(read_position, "the receipt"))
    for channel, named_seq, verdict in [(source, seq, CURRENT), (target, 1000, NOT_OURS)]:
        proof = struct.pack("<BIBQQ", PROVE, 1, 0, channel.id, named_seq) + digest + receipt
        answers = {ask(cluster, replica, proof) for replica in ALL}
        require(answers == {bytes([VERDICT, verdict])}, f"the verdicts are {answers}")
    require(not cluster.status()["behind"], "a sound cluster has stopped")
    require(scenes.claims_in_time(target, htlc), "the HTLC is lost")
