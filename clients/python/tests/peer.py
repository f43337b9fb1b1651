"""A channel peer that signs real BOLT 3 anchor commitments, sharing no code with the cluster."""

import hashlib
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

from coincurve import PrivateKey, PublicKey
from coincurve.ecdsa import cdata_to_der, deserialize_compact
from quorumwatch import pb

FUNDING_SAT = 1_000_000
ANCHOR_SAT = 330
FEE_SAT = 2_810
DELAY = 144
HTLC_SAT = 1_000
EXPIRY = 5_000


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


def derived_key(base: bytes, point: bytes) -> bytes:
    return PublicKey(base).add(sha256(point + base)).format()


def ripemd160(data: bytes) -> bytes:
    return hashlib.new("ripemd160", data).digest()


def output(sat: int, script: bytes) -> bytes:
    return struct.pack("<Q", sat) + push(p2wsh(script))


def is_signed(key: bytes, sighash: bytes, signature: bytes) -> bool:
    return PublicKey(key).verify(cdata_to_der(deserialize_compact(signature)), sighash, hasher=None)


def sign(key: PrivateKey, sighash: bytes) -> bytes:
    return key.sign_recoverable(sighash, hasher=None)[:64]


def htlc_script(htlc: pb.Htlc, is_offered: bool, revocation: bytes, owners: bytes, others: bytes) -> bytes:
    both_sign = b"\x52\x7c" + push(owners) + b"\x52\xae"  # 2 SWAP key 2 CHECKMULTISIG
    preimage = b"\xa9" + push(ripemd160(htlc.payment_hash)) + b"\x88"  # HASH160 hash EQUALVERIFY
    script = b"\x76\xa9" + push(ripemd160(sha256(revocation))) + b"\x87"  # DUP HASH160 hash EQUAL
    script += b"\x63\xac\x67" + push(others)  # IF CHECKSIG ELSE key
    script += b"\x7c\x82\x01\x20\x87"  # SWAP SIZE 32 EQUAL
    if is_offered:
        script += b"\x64\x75" + both_sign + b"\x67" + preimage  # NOTIF DROP .. ELSE ..
    else:
        script += b"\x63" + preimage + both_sign + b"\x67\x75"  # IF .. ELSE DROP
        script += push(struct.pack("<H", htlc.cltv_expiry)) + b"\xb1\x75"  # expiry CLTV DROP
    return script + b"\xac\x68\x51\xb2\x75\x68"  # CHECKSIG ENDIF 1 CSV DROP ENDIF


def htlc_sighash(outpoint: bytes, sat: int, script: bytes, paid: bytes, locktime: int) -> bytes:
    """BIP 143 with SIGHASH_SINGLE and ANYONECANPAY, for an HTLC's second stage."""
    spent = outpoint + push(script) + struct.pack("<QI", sat, 1)
    return sha256d(
        struct.pack("<I", 2) + bytes(64) + spent + sha256d(paid) + struct.pack("<II", locktime, 0x83)
    )


def to_remote_script(side: pb.Basepoints) -> bytes:
    return push(side.payment) + b"\xad\x51\xb2"  # key CHECKSIGVERIFY 1 CSV


@dataclass
class Unsigned:
    """A commitment transaction."""

    # Its inputs and outputs, which lie between the version and any witness.
    body: bytes
    locktime: int
    # What the other side signs: the commitment, and then each of its HTLCs' second stages.
    sighashes: list[bytes]


@dataclass
class Peer:
    """Pays the node more in each state. Each state replaces its oldest HTLC."""

    node: pb.Basepoints
    funding_txid: bytes
    funding_vout: int = 0
    payment_sat: int = 1_000
    htlcs: int = 0
    node_funds: bool = False

    def secret(self, name: str) -> bytes:
        return sha256(self.node.funding + name.encode())

    @cached_property
    def keys(self) -> pb.Basepoints:
        names = ("funding", "revocation", "payment", "delayed_payment", "htlc")
        return pb.Basepoints(**{name: point_of(self.secret(name)) for name in names})

    @property
    def funding_outpoint(self) -> str:
        return f"{self.funding_txid[::-1].hex()}:{self.funding_vout}"

    @property
    def funding_input(self) -> bytes:
        return self.funding_txid + struct.pack("<I", self.funding_vout)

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
        htlcs = [
            pb.Htlc(
                direction=pb.Htlc.DIRECTION_RECEIVED,
                amount_msat=HTLC_SAT * 1000,
                payment_hash=sha256(self.secret(f"payment {payment}")),
                cltv_expiry=EXPIRY,
            )
            for payment in range(number, number + self.htlcs if number else 0)
        ]
        to_node = 100_000 + self.payment_sat * number
        to_peer = FUNDING_SAT - FEE_SAT - 2 * ANCHOR_SAT - to_node - HTLC_SAT * len(htlcs)
        return pb.Commitment(
            number=number, to_holder_sat=to_node, to_counterparty_sat=to_peer, fee_sat=FEE_SAT, htlcs=htlcs
        )

    def sighash(self, outputs: bytes, sequence: int, locktime: int) -> bytes:
        """BIP 143, for a version 2 transaction that spends the funding output."""
        outpoint = self.funding_input
        packed_sequence = struct.pack("<I", sequence)
        head = struct.pack("<I", 2) + sha256d(outpoint) + sha256d(packed_sequence)
        spent = outpoint + push(self.funding_script) + struct.pack("<Q", FUNDING_SAT) + packed_sequence
        return sha256d(head + spent + sha256d(outputs) + struct.pack("<II", locktime, 1))

    @property
    def obscure(self) -> int:
        funder, fundee = (self.node, self.keys) if self.node_funds else (self.keys, self.node)
        return int.from_bytes(sha256(funder.payment + fundee.payment)[-6:])

    def build(self, commitment: pb.Commitment, point: bytes, is_nodes: bool) -> Unsigned:
        sides = [(self.node, commitment.to_holder_sat), (self.keys, commitment.to_counterparty_sat)]
        (owner, to_owner_sat), (other, to_other_sat) = sides if is_nodes else reversed(sides)
        revocation = revocation_key(other.revocation, point)
        to_local = b"\x63" + push(revocation)  # IF key
        to_local += b"\x67" + push(struct.pack("<H", DELAY)) + b"\xb2\x75"  # ELSE delay CSV DROP
        to_local += push(derived_key(owner.delayed_payment, point)) + b"\x68\xac"  # key ENDIF CHECKSIG
        anchor = b"\xac\x73\x64\x60\xb2\x68"  # CHECKSIG IFDUP NOTIF 16 CSV ENDIF
        htlc_keys = derived_key(owner.htlc, point), derived_key(other.htlc, point)
        # The locktime of each HTLC's second stage, by its script.
        htlcs = {}
        scripts = [(to_owner_sat, to_local), (to_other_sat, to_remote_script(other))]
        scripts += [(ANCHOR_SAT, push(side.funding) + anchor) for side in (owner, other)]
        for htlc in commitment.htlcs:
            is_offered = (htlc.direction == pb.Htlc.DIRECTION_OFFERED) == is_nodes
            script = htlc_script(htlc, is_offered, revocation, *htlc_keys)
            htlcs[script] = htlc.cltv_expiry if is_offered else 0
            scripts.append((htlc.amount_msat // 1000, script))
        scripts.sort(key=lambda paid: (paid[0], p2wsh(paid[1])))
        outputs = b"".join(output(sat, script) for sat, script in scripts)

        obscured = commitment.number ^ self.obscure
        sequence, locktime = 0x80 << 24 | obscured >> 24, 0x20 << 24 | obscured & 0xFFFFFF
        count = bytes([len(scripts)]) if len(scripts) < 0xFD else struct.pack("<BH", 0xFD, len(scripts))
        inputs = b"\x01" + self.funding_input + struct.pack("<BI", 0, sequence)
        body = inputs + count + outputs
        txid = sha256d(struct.pack("<I", 2) + body + struct.pack("<I", locktime))
        second_stages = [
            htlc_sighash(txid + struct.pack("<I", vout), sat, script, output(sat, to_local), htlcs[script])
            for vout, (sat, script) in enumerate(scripts)
            if script in htlcs
        ]
        return Unsigned(body, locktime, [self.sighash(outputs, sequence, locktime), *second_stages])

    def step(self, number: int, node_point: bytes) -> pb.Step:
        """Both sides' commitment `number`. Number 0 opens the channel."""
        commitment = self.commitment(number)
        first, *htlcs = self.build(commitment, node_point, is_nodes=True).sighashes
        htlc_key = PrivateKey(self.secret("htlc")).add(sha256(node_point + self.keys.htlc))
        signatures = pb.Signatures(
            commitment=sign(PrivateKey(self.secret("funding")), first),
            htlcs=[sign(htlc_key, sighash) for sighash in htlcs],
        )
        step = pb.Step(
            holder=pb.HolderCommitment(commitment=commitment, counterparty_signatures=signatures),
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
            holder_is_funder=self.node_funds,
            holder=pb.Party(keys=self.node, to_self_delay=DELAY),
            counterparty=pb.Party(keys=self.keys, to_self_delay=DELAY),
        )

    def revocation(self, number: int) -> pb.Revocation:
        return pb.Revocation(number=number, secret=self.commitment_secret(number))

    def node_signed(self, sighash: bytes, signature: bytes) -> bool:
        return is_signed(self.node.funding, sighash, signature)

    def accepts_commitment(
        self, number: int, signature: bytes, htlc_signatures: Sequence[bytes] = ()
    ) -> bool:
        point = point_of(self.commitment_secret(number))
        first, *htlcs = self.build(self.commitment(number), point, is_nodes=False).sighashes
        htlc_key = derived_key(self.node.htlc, point)
        return self.node_signed(first, signature) and all(
            is_signed(htlc_key, *signed) for signed in zip(htlcs, htlc_signatures, strict=True)
        )
