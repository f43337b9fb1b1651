"""Cores, a disk and a link for each replica, through conditions.c."""

import struct
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

SLOTS = range(5)
# Stores are in memory, so this stands for a local disk.
FLUSH_MS = 0.3


@dataclass(frozen=True)
class Slow:
    """From `at` seconds on, the milliseconds that these slots' flushes take longer, and their packets are late."""

    at: float
    disks: dict[int, float] = field(default_factory=dict)
    links: dict[int, float] = field(default_factory=dict)


class Conditions:
    def __init__(self, folder: Path, cores: Sequence[int], each: int) -> None:
        library, self._delays = folder / "conditions.so", folder / "delays"
        source = Path(__file__).with_name("conditions.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-o", library, "-lpthread"], check=True)
        self._delays.touch()
        self.set(Slow(0))
        lists = (",".join(map(str, cores[slot * each : (slot + 1) * each])) for slot in SLOTS)
        self.environment = {
            "LD_PRELOAD": str(library),
            "SCALE_CORES": " ".join(lists),
            "SCALE_DELAYS": str(self._delays),
        }

    def set(self, slow: Slow) -> None:
        delays = [slow.disks.get(slot, FLUSH_MS) for slot in SLOTS] + [
            slow.links.get(slot, 0) for slot in SLOTS
        ]
        # The replicas have it mapped, so it must never be shorter.
        with self._delays.open("r+b") as file:
            file.write(struct.pack("10i", *(round(1000 * ms) for ms in delays)))
