"""A channel peer that signs real BOLT 3 anchor commitments, sharing no code with the cluster."""

import hashlib
import struct
from dataclasses import dataclass

from coincurve import PrivateKey, PublicKey
from quorumwatch import pb

FUNDING_SAT = 1_000_000
ANCHOR_SAT = 330
FEE_SAT = 2_810
DELAY = 144


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def sha256d(data: bytes) -> bytes:
    return sha256(sha256(data))


def push(data: bytes) -> bytes:
    return bytes([len(data)]) + data


def p2wsh(script: bytes) -> bytes:
    return b"\x00" + push(sha256(script))


def point_of(secret: bytes) -> bytes:
    return PrivateKey(secret).public_key.format()


def revocation_key(base: bytes, point: bytes) -> bytes:
    return PublicKey.combine_keys(
        [PublicKey(base).multiply(sha256(base + point)), PublicKey(point).multiply(sha256(point + base))]
    ).format()


def outputs(
    owner: pb.Basepoints, other: pb.Basepoints, point: bytes, to_owner_sat: int, to_other_sat: int
) -> bytes:
    """The outputs of the commitment that `owner` can publish, with both balances and no HTLCs."""
    delayed = PublicKey(owner.delayed_payment).add(sha256(point + owner.delayed_payment)).format()
    to_local = b"\x63" + push(revocation_key(other.revocation, point))  # IF key
    to_local += b"\x67" + push(struct.pack("<H", DELAY)) + b"\xb2\x75"  # ELSE delay CSV DROP
    to_local += push(delayed) + b"\x68\xac"  # key ENDIF CHECKSIG
    to_remote = push(other.payment) + b"\xad\x51\xb2"  # key CHECKSIGVERIFY 1 CSV
    anchor = b"\xac\x73\x64\x60\xb2\x68"  # CHECKSIG IFDUP NOTIF 16 CSV ENDIF
    scripts = [(to_owner_sat, to_local), (to_other_sat, to_remote)]
    scripts += [(ANCHOR_SAT, push(side.funding) + anchor) for side in (owner, other)]
    ordered = sorted((sat, p2wsh(script)) for sat, script in scripts)
    return b"".join(struct.pack("<Q", sat) + push(script) for sat, script in ordered)


@dataclass
class Peer:
    """Funds the channel, and pays the node 1,000 sat more in each state."""

    node: pb.Basepoints
    funding_txid: bytes
    funding_vout: int = 0

    def secret(self, name: str) -> bytes:
        return sha256(self.node.funding + name.encode())

    @property
    def keys(self) -> pb.Basepoints:
        names = ("funding", "revocation", "payment", "delayed_payment", "htlc")
        return pb.Basepoints(**{name: point_of(self.secret(name)) for name in names})

    @property
    def funding_outpoint(self) -> str:
        return f"{self.funding_txid[::-1].hex()}:{self.funding_vout}"

    @property
    def funding_script(self) -> bytes:
        first, second = sorted((self.node.funding, self.keys.funding))
        return b"\x52" + push(first) + push(second) + b"\x52\xae"

    def commitment_secret(self, number: int) -> bytes:
        secret = bytearray(self.secret("commitments"))
        for bit in reversed(range(48)):
            if (2**48 - 1 - number) >> bit & 1:
                secret[bit // 8] ^= 1 << bit % 8
                secret = bytearray(sha256(bytes(secret)))
        return bytes(secret)

    def commitment(self, number: int) -> pb.Commitment:
        to_node = 100_000 + 1_000 * number
        to_peer = FUNDING_SAT - FEE_SAT - 2 * ANCHOR_SAT - to_node
        return pb.Commitment(
            number=number, to_holder_sat=to_node, to_counterparty_sat=to_peer, fee_sat=FEE_SAT
        )

    def sighash(self, outputs: bytes, sequence: int, locktime: int) -> bytes:
        """BIP 143, for a version 2 transaction that spends the funding output."""
        outpoint = self.funding_txid + struct.pack("<I", self.funding_vout)
        packed_sequence = struct.pack("<I", sequence)
        head = struct.pack("<I", 2) + sha256d(outpoint) + sha256d(packed_sequence)
        spent = outpoint + push(self.funding_script) + struct.pack("<Q", FUNDING_SAT) + packed_sequence
        return sha256d(head + spent + sha256d(outputs) + struct.pack("<II", locktime, 1))

    def commitment_sighash(self, number: int, outputs: bytes) -> bytes:
        obscured = number ^ int.from_bytes(sha256(self.keys.payment + self.node.payment)[-6:])
        return self.sighash(outputs, 0x80 << 24 | obscured >> 24, 0x20 << 24 | obscured & 0xFFFFFF)

    def step(self, number: int, node_point: bytes) -> pb.Step:
        """Both sides' commitment `number`. Number 0 opens the channel."""
        commitment = self.commitment(number)
        paid = outputs(
            self.node, self.keys, node_point, commitment.to_holder_sat, commitment.to_counterparty_sat
        )
        sighash = self.commitment_sighash(number, paid)
        signature = PrivateKey(self.secret("funding")).sign_recoverable(sighash, hasher=None)[:64]
        step = pb.Step(
            holder=pb.HolderCommitment(
                commitment=commitment, counterparty_signatures=pb.Signatures(commitment=signature)
            ),
            counterparty=pb.CounterpartyCommitment(
                commitment=commitment, point=point_of(self.commitment_secret(number))
            ),
        )
        if number >= 2:
            step.revocation.CopyFrom(self.revocation(number - 2))
        return step

    def params(self) -> pb.ChannelParams:
        return pb.ChannelParams(
            funding=pb.Funding(txid=self.funding_txid, vout=self.funding_vout, value_sat=FUNDING_SAT),
            holder_is_funder=False,
            holder=pb.Party(keys=self.node, to_self_delay=DELAY),
            counterparty=pb.Party(keys=self.keys, to_self_delay=DELAY),
        )

    def revocation(self, number: int) -> pb.Revocation:
        return pb.Revocation(number=number, secret=self.commitment_secret(number))

    def node_signed(self, sighash: bytes, signature: bytes) -> bool:
        signers = (
            PublicKey.from_signature_and_message(signature + parity, sighash, hasher=None).format()
            for parity in (b"\x00", b"\x01")
        )
        return self.node.funding in signers

    def accepts_commitment(self, number: int, signature: bytes) -> bool:
        commitment = self.commitment(number)
        point = point_of(self.commitment_secret(number))
        paid = outputs(self.keys, self.node, point, commitment.to_counterparty_sat, commitment.to_holder_sat)
        return self.node_signed(self.commitment_sighash(number, paid), signature)
