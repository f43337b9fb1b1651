"""A channel peer whose every state has new HTLCs each way, and who can publish any commitment of its own."""

import struct
from dataclasses import dataclass

from coincurve import PrivateKey
from coincurve.ecdsa import cdata_to_der, deserialize_compact
from peer import Peer, point_of, push, sha256, sign
from quorumwatch import pb

HTLCS = 4
HTLC_SAT = 30_000
EXPIRY = 300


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

    def publishable(self, number: int, node_signature: bytes) -> bytes:
        tx = self.build(self.commitment(number), point_of(self.commitment_secret(number)), is_nodes=False)
        own_signature = sign(PrivateKey(self.secret("funding")), tx.sighashes[0])
        signed = {self.node.funding: node_signature, self.keys.funding: own_signature}
        stack = [push(cdata_to_der(deserialize_compact(signed[key])) + b"\x01") for key in sorted(signed)]
        witness = b"\x04\x00" + b"".join(stack) + push(self.funding_script)
        return struct.pack("<IBB", 2, 0, 1) + tx.body + witness + struct.pack("<I", tx.locktime)
