"""A small record of a run that kept every promise, for tests to doctor.

Channel 0 is closed by the operator, channel 1 is cheated on, and channel 2 stays open.
"""

import hashlib
import json
import struct
from datetime import UTC, datetime
from pathlib import Path

from audit.check import judge
from audit.findings import Findings
from audit.record import Line
from audit.transaction import Outpoint, decode

STATES = 4
OBSCURE = 0x2BB038521914
SWEEP = b"\x00\x14" + bytes(20)
WALLET = b"\x00\x14" + bytes([1]) * 20
LOCKED = b"\x00\x20" + bytes(32)
TO_LOCAL = b"\x63\x21"


def secret(seed: bytes, number: int) -> str:
    """BOLT 3's generate_from_seed, which the checker does not use."""
    value = bytearray(seed)
    for bit in reversed(range(48)):
        if (2**48 - 1 - number) >> bit & 1:
            value[bit // 8] ^= 1 << bit % 8
            value = bytearray(hashlib.sha256(value).digest())
    return value.hex()


def encode(
    inputs: list[Outpoint],
    outputs: list[tuple[int, bytes]],
    sequence: int = 1,
    locktime: int = 0,
    script: bytes = TO_LOCAL,
) -> str:
    raw = struct.pack("<IBBB", 2, 0, 1, len(inputs))
    raw += b"".join(
        bytes.fromhex(txid)[::-1] + struct.pack("<IBI", vout, 0, sequence) for txid, vout in inputs
    )
    raw += bytes([len(outputs)]) + b"".join(struct.pack("<QB", sat, len(to)) + to for sat, to in outputs)
    witness = b"\x01\xfe" + struct.pack("<I", len(script)) + script
    return (raw + witness * len(inputs) + struct.pack("<I", locktime)).hex()


def txid(raw: str) -> str:
    return decode(bytes.fromhex(raw)).txid


def commitment(ch: int, number: int, padding: int = 0) -> str:
    hidden = number ^ OBSCURE
    outputs = [(sat, LOCKED) for sat in (330, 330, 30_000, 40_000_000, 50_000_000)]
    sequence, locktime = 0x80 << 24 | hidden >> 24, 0x20 << 24 | hidden & 0xFFFFFF
    return encode([(f"{ch:064x}", 0)], outputs, sequence, locktime, bytes(padding))


def spend(parent: str, *vouts: int, to: bytes = SWEEP, fee: int = 1000, script: bytes = TO_LOCAL) -> str:
    sat = sum(decode(bytes.fromhex(parent)).outputs[vout].sat for vout in vouts)
    return encode([(txid(parent), vout) for vout in vouts], [(sat - fee, to)], script=script)


OURS, CHEAT = commitment(0, STATES), commitment(1, 1)
PENALTY, OUR_SWEEP = spend(CHEAT, 2, 3, 4), spend(OURS, 4)


class Sample:
    def __init__(self) -> None:
        self.client: list[Line] = [
            {"op": "update", "ch": ch, "t": 100 * state, "done": 100 * state + 2, "result": "saved"}
            | {"state": state, "secret": secret(bytes([ch]) * 32, state - 1), "stake": {"number": state}}
            for ch in range(3)
            for state in range(1, STATES + 1)
        ]
        self.client += [
            {"op": "close", "ch": 0, "t": 1000, "done": 1005, "result": "frozen", "within": 2},
            {"op": "read", "ch": 2, "t": 20_000, "done": 20_001, "result": "found", "state": STATES},
        ]
        self.faults: list[Line] = []
        self.feerates: list[Line] = []
        self.fee_coins = 10
        self.header: Line = {}
        self.placement: list[Line] = []
        self.moves_awaited: list[float] = []
        # In a pool, the process behind each sender.
        self.processes: dict[str, int] = {}
        self.alarms: list[tuple[float, str]] = []
        self.submitted = [(1010, "replica0", OURS), (1010, "counterparty", CHEAT)]
        self.submitted += [(2010, "replica1", PENALTY), (2010, "replica1", OUR_SWEEP)]
        self.blocks: dict[float, list[str] | None] = {2000: [OURS, CHEAT], 3000: [PENALTY, OUR_SWEEP]}
        self.blocks |= {t: [] for t in range(4000, 10_000, 1000)}

    def update(self, ch: int, state: int) -> Line:
        return self.client[ch * STATES + state - 1]

    def fault(self, t: float, op: str, *replicas: int) -> None:
        self.faults += [{"t": t, "op": op, "replica": replica} for replica in replicas]

    def _chain(self) -> list[Line]:
        """A block of None is a disconnection."""
        lines: list[Line] = [
            {"event": "submit", "t": t, "from": sender, "hex": raw, "accepted": False}
            | ({"process": self.processes[sender]} if sender in self.processes else {})
            for t, sender, raw in self.submitted
        ]
        height = 200
        for t, raws in sorted(self.blocks.items()):
            height += -1 if raws is None else 1
            event = "disconnect" if raws is None else "block"
            lines.append({"event": event, "t": t, "height": height, "txids": [*map(txid, raws or [])]})
        return sorted(lines, key=lambda line: line["t"])

    def _write_logs(self, folder: Path) -> None:
        (folder / "player.json").write_text(json.dumps({"start_unix_ms": 0}))
        (folder / "logs").mkdir()
        stamped = ((datetime.fromtimestamp(t / 1000, UTC), text) for t, text in self.alarms)
        log = "".join(f"{at:%Y-%m-%dT%H:%M:%S.%f}Z  WARN {text}\n" for at, text in stamped)
        for replica in range(5):
            (folder / "logs" / f"replica{replica}.log").write_text(log if replica == 3 else "")

    def judged(self, folder: Path) -> Findings:
        channels = [{"ch": ch, "funding": f"{ch:064x}:0", "obscure": OBSCURE} for ch in range(3)]
        files = {"channels": channels, "client": self.client, "chain": self._chain(), "faults": self.faults}
        files["placement"] = self.placement
        coin: Line = {"sat": 250_000, "script": WALLET.hex()}
        files["coins"] = [coin | {"outpoint": f"{'f' * 64}:{vout}"} for vout in range(self.fee_coins)]
        for name, lines in files.items():
            (folder / f"{name}.jsonl").write_text("\n".join(map(json.dumps, lines)))
        run = {"sweep_script": SWEEP.hex(), "settled": True, "feerates": self.feerates, "header": self.header}
        (folder / "run.json").write_text(json.dumps(run | {"moves_awaited": self.moves_awaited}))
        self._write_logs(folder)
        return judge(folder)
