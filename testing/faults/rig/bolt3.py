"""BOLT 3's keys, scripts and anchor commitments."""

import hashlib
import os
from dataclasses import dataclass, field

from coincurve import PrivateKey, PublicKey
from quorumwatch import pb

from faults.rig.transaction import Outpoint, Tx, p2wsh, sha256, sized

# As the node sees an HTLC: it pays one that is OUT.
OUT, IN = pb.Htlc.DIRECTION_OFFERED, pb.Htlc.DIRECTION_RECEIVED
ANCHOR_SAT = 330


@dataclass(frozen=True)
class Htlc:
    direction: pb.Htlc.Direction.ValueType
    sat: int
    expiry: int
    preimage: bytes = field(default_factory=lambda: os.urandom(32))

    @property
    def hash(self) -> bytes:
        return sha256(self.preimage)

    def listed(self) -> pb.Htlc:
        return pb.Htlc(
            direction=self.direction,
            amount_msat=self.sat * 1000,
            payment_hash=self.hash,
            cltv_expiry=self.expiry,
        )


@dataclass
class Commitment:
    tx: Tx
    point: bytes
    # The script of its owner's balance, and of its HTLCs' second stages.
    delayed: bytes
    # The index and script of each, in the order of the outputs.
    htlcs: dict[Htlc, tuple[int, bytes]]
    # The node's, on a commitment of the peer's.
    signatures: pb.Signatures = field(default_factory=pb.Signatures)

    def outpoint(self, htlc: Htlc) -> Outpoint:
        return self.tx.id, self.htlcs[htlc][0]

    def find(self, script: bytes) -> Outpoint:
        return self.tx.id, [paid for _, paid in self.tx.outputs].index(p2wsh(script))

    @property
    def balance(self) -> Outpoint:
        """Its owner's."""
        return self.find(self.delayed)

    def second_stage(self, htlc: Htlc, is_timeout: bool) -> Tx:
        locktime = htlc.expiry if is_timeout else 0
        return Tx([(self.outpoint(htlc), 1)], [(htlc.sat, p2wsh(self.delayed))], locktime)


def point_of(secret: bytes) -> bytes:
    return PrivateKey(secret).public_key.format()


def commitment_secret(seed: bytes, number: int) -> bytes:
    secret = bytearray(seed)
    for bit in reversed(range(48)):
        if (2**48 - 1 - number) >> bit & 1:
            secret[bit // 8] ^= 1 << bit % 8
            secret = bytearray(sha256(bytes(secret)))
    return bytes(secret)


def derived_key(base: bytes, point: bytes) -> bytes:
    return PublicKey(base).add(sha256(point + base)).format()


def revocation_key(base: bytes, point: bytes) -> bytes:
    parts = [PublicKey(a).multiply(sha256(a + b)) for a, b in ((base, point), (point, base))]
    return PublicKey.combine_keys(parts).format()


def _number(value: int) -> bytes:
    if value <= 16:
        return bytes([0x50 + value])
    return sized(value.to_bytes(value.bit_length() // 8 + 1, "little"))


def _ripemd160(data: bytes) -> bytes:
    return hashlib.new("ripemd160", data).digest()


def funding_script(*keys: bytes) -> bytes:
    return b"\x52" + b"".join(map(sized, sorted(keys))) + b"\x52\xae"  # 2 key key 2 CHECKMULTISIG


def anchor_script(side: pb.Basepoints) -> bytes:
    return sized(side.funding) + b"\xac\x73\x64\x60\xb2\x68"  # key CHECKSIG IFDUP NOTIF 16 CSV ENDIF


def to_remote_script(side: pb.Basepoints) -> bytes:
    return sized(side.payment) + b"\xad\x51\xb2"  # key CHECKSIGVERIFY 1 CSV


def delayed_script(revocation: bytes, delay: int, key: bytes) -> bytes:
    # IF revocation ELSE delay CSV DROP key ENDIF CHECKSIG
    return b"\x63" + sized(revocation) + b"\x67" + _number(delay) + b"\xb2\x75" + sized(key) + b"\x68\xac"


def htlc_script(htlc: Htlc, is_offered: bool, revocation: bytes, owners: bytes, others: bytes) -> bytes:
    both_sign = b"\x52\x7c" + sized(owners) + b"\x52\xae"  # 2 SWAP key 2 CHECKMULTISIG
    preimage = b"\xa9" + sized(_ripemd160(htlc.hash)) + b"\x88"  # HASH160 hash EQUALVERIFY
    script = b"\x76\xa9" + sized(_ripemd160(sha256(revocation))) + b"\x87"  # DUP HASH160 hash EQUAL
    script += (
        b"\x63\xac\x67" + sized(others) + b"\x7c\x82\x01\x20\x87"
    )  # IF CHECKSIG ELSE key SWAP SIZE 32 EQUAL
    if is_offered:
        script += b"\x64\x75" + both_sign + b"\x67" + preimage  # NOTIF DROP .. ELSE ..
    else:
        script += b"\x63" + preimage + both_sign + b"\x67\x75"  # IF .. ELSE DROP
        script += _number(htlc.expiry) + b"\xb1\x75"  # expiry CLTV DROP
    return script + b"\xac\x68\x51\xb2\x75\x68"  # CHECKSIG ENDIF 1 CSV DROP ENDIF
