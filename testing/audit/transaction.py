"""Just enough of Bitcoin's transaction format and of BOLT 3 to read a record."""

import hashlib
import io
from dataclasses import dataclass

ANCHOR_SAT = 330
Outpoint = tuple[str, int]


@dataclass(frozen=True, slots=True)
class Output:
    sat: int
    script: bytes


@dataclass(frozen=True, slots=True)
class Transaction:
    txid: str
    inputs: list[Outpoint]
    # The last witness item of each input: its script, or the key of a plain coin.
    scripts: list[bytes]
    outputs: list[Output]
    first_sequence: int
    locktime: int
    weight: int

    def commitment_number(self, obscure: int) -> int | None:
        """None for a spend of the funding output that is not a commitment, such as a cooperative close."""
        if self.locktime >> 24 != 0x20 or self.first_sequence >> 24 != 0x80:
            return None
        return ((self.first_sequence & 0xFFFFFF) << 24 | self.locktime & 0xFFFFFF) ^ obscure

    def claimable(self) -> list[Outpoint]:
        """A commitment's outputs, but for the anchors."""
        return [(self.txid, index) for index, output in enumerate(self.outputs) if output.sat != ANCHOR_SAT]


class _Cursor(io.BytesIO):
    def number(self, size: int) -> int:
        return int.from_bytes(self.read(size), "little")

    def count(self) -> int:
        first = self.number(1)
        return first if first < 0xFD else self.number(2 << (first - 0xFD))

    def item(self) -> bytes:
        return self.read(self.count())


def decode(raw: bytes) -> Transaction:
    cursor = _Cursor(raw)
    has_witness = raw[4:6] == b"\x00\x01"
    body_start = cursor.seek(6 if has_witness else 4)
    inputs, sequences = [], []
    for _ in range(cursor.count()):
        inputs.append((cursor.read(32)[::-1].hex(), cursor.number(4)))
        cursor.item()
        sequences.append(cursor.number(4))
    outputs = [Output(cursor.number(8), cursor.item()) for _ in range(cursor.count())]
    stripped = raw[:4] + raw[body_start : cursor.tell()] + raw[-4:]
    stacks = [[cursor.item() for _ in range(cursor.count())] if has_witness else [] for _ in inputs]
    if not inputs or cursor.tell() != len(raw) - 4:
        raise ValueError(f"not a transaction: {raw[:40].hex()}")
    return Transaction(
        txid=hashlib.sha256(hashlib.sha256(stripped).digest()).digest()[::-1].hex(),
        inputs=inputs,
        scripts=[stack[-1] if stack else b"" for stack in stacks],
        outputs=outputs,
        first_sequence=sequences[0],
        locktime=cursor.number(4),
        weight=3 * len(stripped) + len(raw),
    )


def is_balance_script(script: bytes) -> bool:
    """BOLT 3's to_local (IF ... ENDIF CHECKSIG) or to_remote (key CHECKSIGVERIFY 1 CSV)."""
    return script.startswith(b"\x63\x21") or script.endswith(b"\xad\x51\xb2")


def parent_secret_number(number: int) -> tuple[int, int]:
    """The later commitment whose secret gives this one's in one step, and the bit that the step flips."""
    index = 2**48 - 1 - number
    lowest = index & -index
    return number + lowest, lowest.bit_length() - 1


def child_secret(parent: bytes, bit: int) -> bytes:
    flipped = bytearray(parent)
    flipped[bit // 8] ^= 1 << bit % 8
    return hashlib.sha256(flipped).digest()
