"""A channel peer whose every state has new HTLCs, and who can publish any commitment that the cluster signed."""

import hashlib
import struct
from dataclasses import dataclass

from coincurve import PrivateKey, PublicKey
from coincurve.ecdsa import cdata_to_der, deserialize_compact
from peer import ANCHOR_SAT, DELAY, Peer, p2wsh, point_of, push, revocation_key, sha256, sha256d
from quorumwatch import pb

HTLCS = 4
HTLC_SAT = 30_000
EXPIRY = 300
SINGLE_ANYONE_CAN_PAY = 0x83


def _ripemd(data: bytes) -> bytes:
    return hashlib.new("ripemd160", data).digest()


def _derive(base: bytes, point: bytes) -> bytes:
    return PublicKey(base).add(sha256(point + base)).format()


def _to_remote(side: pb.Basepoints) -> bytes:
    return push(side.payment) + b"\xad\x51\xb2"


def serialize(outputs: list[tuple[int, bytes]]) -> bytes:
    return b"".join(struct.pack("<Q", sat) + push(script) for sat, script in outputs)


@dataclass(frozen=True)
class Output:
    sat: int
    script: bytes
    # Whether the node can claim it from a commitment that is not revoked.
    is_the_nodes: bool
    htlc: pb.Htlc | None = None


@dataclass
class HtlcPeer(Peer):
    def preimage(self, number: int, index: int) -> bytes:
        return self.secret(f"payment {number} {index}")

    def received_preimages(self, number: int) -> list[bytes]:
        return [self.preimage(number, index) for index in range(1, HTLCS, 2)]

    def commitment(self, number: int) -> pb.Commitment:
        commitment = super().commitment(0)
        commitment.number = number
        commitment.to_holder_sat += number
        commitment.to_counterparty_sat -= number + HTLCS * HTLC_SAT
        for index in range(HTLCS):
            commitment.htlcs.add(
                direction=pb.Htlc.DIRECTION_RECEIVED if index % 2 else pb.Htlc.DIRECTION_OFFERED,
                amount_msat=HTLC_SAT * 1000,
                payment_hash=sha256(self.preimage(number, index)),
                cltv_expiry=EXPIRY,
            )
        return commitment

    def _outputs(self, number: int, point: bytes, is_nodes: bool) -> tuple[list[Output], bytes]:
        """One side's commitment in BOLT 3's order, and the script that delays its owner's money."""
        owner, other = (self.node, self.keys) if is_nodes else (self.keys, self.node)
        commitment, revocation = self.commitment(number), revocation_key(other.revocation, point)
        delayed = b"\x63" + push(revocation) + b"\x67" + push(struct.pack("<H", DELAY)) + b"\xb2\x75"
        delayed += push(_derive(owner.delayed_payment, point)) + b"\x68\xac"
        to_remote = _to_remote(other)
        outputs = [
            Output(commitment.to_holder_sat, delayed if is_nodes else to_remote, True),
            Output(commitment.to_counterparty_sat, to_remote if is_nodes else delayed, False),
            *(
                Output(ANCHOR_SAT, push(s.funding) + b"\xac\x73\x64\x60\xb2\x68", False)
                for s in (owner, other)
            ),
        ]
        start = b"\x76\xa9" + push(_ripemd(sha256(revocation))) + b"\x87\x63\xac\x67"
        start += push(_derive(other.htlc, point)) + b"\x7c\x82\x01\x20\x87"
        both_sign = b"\x52\x7c" + push(_derive(owner.htlc, point)) + b"\x52\xae"
        for htlc in commitment.htlcs:
            needs_preimage = b"\xa9" + push(_ripemd(htlc.payment_hash)) + b"\x88"
            if (htlc.direction == pb.Htlc.DIRECTION_OFFERED) == is_nodes:
                branches = b"\x64\x75" + both_sign + b"\x67" + needs_preimage + b"\xac"
            else:
                after_expiry = b"\x75" + push(struct.pack("<H", EXPIRY)) + b"\xb1\x75\xac"
                branches = b"\x63" + needs_preimage + both_sign + b"\x67" + after_expiry
            outputs.append(Output(HTLC_SAT, start + branches + b"\x68\x51\xb2\x75\x68", True, htlc))
        return sorted(outputs, key=lambda output: (output.sat, p2wsh(output.script))), delayed

    def node_outputs(self, number: int, node_point: bytes) -> list[Output]:
        return self._outputs(number, node_point, is_nodes=True)[0]

    def _transaction(self, number: int, outputs: list[Output], witness: bytes = b"") -> bytes:
        obscured = number ^ self.obscure
        spend = (
            b"\x01"
            + self.funding_txid
            + struct.pack("<IBI", self.funding_vout, 0, 0x80 << 24 | obscured >> 24)
        )
        body = spend + bytes([len(outputs)]) + _paid(outputs)
        body = b"\x00\x01" + body + witness if witness else body
        return struct.pack("<I", 2) + body + struct.pack("<I", 0x20 << 24 | obscured & 0xFFFFFF)

    @property
    def to_node_script(self) -> bytes:
        return _to_remote(self.node)

    @property
    def obscure(self) -> int:
        return int.from_bytes(sha256(self.keys.payment + self.node.payment)[-6:])

    def step(self, number: int, node_point: bytes) -> pb.Step:
        outputs, delayed = self._outputs(number, node_point, is_nodes=True)
        step = super().step(number, node_point)
        signatures = step.holder.counterparty_signatures
        signatures.commitment = self._sign_commitment(number, outputs)
        key = PrivateKey(self.secret("htlc")).add(sha256(node_point + self.keys.htlc))
        txid = sha256d(self._transaction(number, outputs))
        for vout, output in enumerate(outputs):
            if output.htlc:
                locktime = EXPIRY if output.htlc.direction == pb.Htlc.DIRECTION_OFFERED else 0
                signed = (
                    struct.pack("<I", 2) + bytes(64) + txid + struct.pack("<I", vout) + push(output.script)
                )
                signed += struct.pack("<QI", HTLC_SAT, 1) + sha256d(serialize([(HTLC_SAT, p2wsh(delayed))]))
                signed += struct.pack("<II", locktime, SINGLE_ANYONE_CAN_PAY)
                signatures.htlcs.append(key.sign_recoverable(sha256d(signed), hasher=None)[:64])
        return step

    def _sign_commitment(self, number: int, outputs: list[Output]) -> bytes:
        sighash = self.commitment_sighash(number, _paid(outputs))
        return PrivateKey(self.secret("funding")).sign_recoverable(sighash, hasher=None)[:64]

    def publishable(self, number: int, node_signature: bytes) -> bytes:
        """The peer's own commitment, with both signatures."""
        outputs, _ = self._outputs(number, point_of(self.commitment_secret(number)), is_nodes=False)
        signed = {
            self.node.funding: node_signature,
            self.keys.funding: self._sign_commitment(number, outputs),
        }
        stack = [push(cdata_to_der(deserialize_compact(signed[key])) + b"\x01") for key in sorted(signed)]
        return self._transaction(number, outputs, b"\x04\x00" + b"".join(stack) + push(self.funding_script))


def _paid(outputs: list[Output]) -> bytes:
    return serialize([(output.sat, p2wsh(output.script)) for output in outputs])
