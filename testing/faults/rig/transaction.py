"""Bitcoin transactions that the peer can build, sign and read, sharing no code with the cluster."""

import hashlib
import io
import struct
from collections.abc import Iterable
from dataclasses import dataclass, field

from coincurve import PrivateKey
from coincurve.ecdsa import cdata_to_der, deserialize_compact

Outpoint = tuple[bytes, int]
# An amount in sat, and its script.
Output = tuple[int, bytes]
SIGHASH_ALL, SIGHASH_SINGLE_ANYONECANPAY = 0x01, 0x83
BECH32 = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def sha256d(data: bytes) -> bytes:
    return sha256(sha256(data))


def compact_size(count: int) -> bytes:
    return bytes([count]) if count < 0xFD else struct.pack("<BH", 0xFD, count)


def sized(data: bytes) -> bytes:
    return compact_size(len(data)) + data


def p2wsh(script: bytes) -> bytes:
    return b"\x00" + sized(sha256(script))


def script_of(address: str) -> bytes:
    """The script of a version 0 segwit address."""
    bits = "".join(f"{BECH32.index(letter):05b}" for letter in address.rsplit("1", 1)[1][1:-6])
    return b"\x00" + sized(bytes(int(bits[at : at + 8], 2) for at in range(0, len(bits) - 7, 8)))


def named(outpoint: Outpoint) -> str:
    return f"{outpoint[0][::-1].hex()}:{outpoint[1]}"


def sign(secret: bytes, sighash: bytes) -> bytes:
    """In the 64 bytes of Lightning's messages."""
    return PrivateKey(secret).sign_recoverable(sighash, hasher=None)[:64]


def for_witness(signature: bytes, kind: int = SIGHASH_ALL) -> bytes:
    return cdata_to_der(deserialize_compact(signature)) + bytes([kind])


# The peer's own wallet is a script that needs no key.
ANYONE = b"\x51"
PEER = p2wsh(ANYONE)


def _outputs(outputs: Iterable[Output]) -> bytes:
    return b"".join(struct.pack("<Q", sat) + sized(script) for sat, script in outputs)


def _outpoint(outpoint: Outpoint) -> bytes:
    return outpoint[0] + struct.pack("<I", outpoint[1])


@dataclass
class Tx:
    # Each with its sequence.
    inputs: list[tuple[Outpoint, int]]
    outputs: list[Output]
    locktime: int = 0
    witness: dict[int, list[bytes]] = field(default_factory=dict)

    def _body(self) -> bytes:
        inputs = b"".join(
            _outpoint(spent) + struct.pack("<BI", 0, sequence) for spent, sequence in self.inputs
        )
        return (
            compact_size(len(self.inputs)) + inputs + compact_size(len(self.outputs)) + _outputs(self.outputs)
        )

    def _stripped(self) -> bytes:
        return struct.pack("<I", 2) + self._body() + struct.pack("<I", self.locktime)

    def raw(self) -> bytes:
        if not any(self.witness.values()):
            return self._stripped()
        stacks = [self.witness.get(index, []) for index in range(len(self.inputs))]
        shown = b"".join(compact_size(len(stack)) + b"".join(map(sized, stack)) for stack in stacks)
        return struct.pack("<IBB", 2, 0, 1) + self._body() + shown + struct.pack("<I", self.locktime)

    @property
    def id(self) -> bytes:
        return sha256d(self._stripped())

    @property
    def vsize(self) -> int:
        return (3 * len(self._stripped()) + len(self.raw()) + 3) // 4

    @property
    def spends(self) -> list[Outpoint]:
        return [outpoint for outpoint, _ in self.inputs]

    def paid_to(self, *scripts: bytes) -> int:
        return sum(sat for sat, script in self.outputs if script in scripts)

    def sighash(self, index: int, script: bytes, sat: int, kind: int = SIGHASH_ALL) -> bytes:
        """BIP 143."""
        sequences = [struct.pack("<I", sequence) for _, sequence in self.inputs]
        if kind == SIGHASH_ALL:
            head = sha256d(b"".join(map(_outpoint, self.spends))) + sha256d(b"".join(sequences))
            paid = _outputs(self.outputs)
        else:
            head, paid = bytes(64), _outputs([self.outputs[index]])
        spent = _outpoint(self.spends[index]) + sized(script) + struct.pack("<Q", sat) + sequences[index]
        return sha256d(
            struct.pack("<I", 2) + head + spent + sha256d(paid) + struct.pack("<II", self.locktime, kind)
        )


class _Reader(io.BytesIO):
    def number(self, size: int) -> int:
        return int.from_bytes(self.read(size), "little")

    def count(self) -> int:
        first = self.number(1)
        return first if first < 0xFD else self.number(2 << (first - 0xFD))

    def item(self) -> bytes:
        return self.read(self.count())

    def transaction(self) -> Tx:
        tx = Tx([], [])
        self.number(4)
        count = self.count()
        if has_witness := count == 0:
            self.number(1)
            count = self.count()
        for _ in range(count):
            outpoint = (self.read(32), self.number(4))
            self.item()
            tx.inputs.append((outpoint, self.number(4)))
        tx.outputs = [(self.number(8), self.item()) for _ in range(self.count())]
        if has_witness:
            tx.witness = {index: [self.item() for _ in range(self.count())] for index in range(count)}
        tx.locktime = self.number(4)
        return tx


def decode(text: str) -> Tx:
    return _Reader(bytes.fromhex(text)).transaction()


def decode_block(text: str) -> list[Tx]:
    """All but the coinbase."""
    reader = _Reader(bytes.fromhex(text)[80:])
    return [reader.transaction() for _ in range(reader.count())][1:]
