"""What the player and the processes under it have used, from /proc."""

import re
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Thread:
    process: str
    name: str
    run_s: float


@dataclass(frozen=True)
class Usage:
    at: float
    threads: dict[str, Thread]
    replica_mib: float
    packets: int

    def cores_since(self, earlier: "Usage") -> dict[tuple[str, str], float]:
        """By the kind of process and the name of the thread."""
        cores: dict[tuple[str, str], float] = defaultdict(float)
        for number, thread in self.threads.items():
            before = earlier.threads[number].run_s if number in earlier.threads else 0
            cores[thread.process, thread.name] += (thread.run_s - before) / (self.at - earlier.at)
        return cores


def _family(pid: str) -> Iterator[Path]:
    yield Path("/proc", pid)
    with suppress(OSError):
        for listed in Path("/proc", pid, "task").glob("*/children"):
            for child in listed.read_text().split():
                yield from _family(child)


def kind_of(process: Path) -> str:
    words = (process / "cmdline").read_text().split("\0")
    known = [word for word in ("replay", "agent", "placer", "chain", "replica") if word in words]
    return known[0] if known else "replica" if words[0].endswith("-server") else Path(words[0]).name


def measure(player: int) -> Usage:
    threads, replica_mib = {}, 0.0
    for process in _family(str(player)):
        with suppress(OSError):
            kind = kind_of(process)
            if kind == "replica":
                replica_mib = max(replica_mib, int((process / "statm").read_text().split()[1]) / 256)
            for task in (process / "task").iterdir():
                name = re.sub(r"[-_ ]?\d+$", "", (task / "comm").read_text().strip())
                threads[task.name] = Thread(
                    kind, name, int((task / "schedstat").read_text().split()[0]) / 1e9
                )
    links = Path(f"/proc/{player}/net/dev").read_text().splitlines()
    packets = next(int(line.partition(":")[2].split()[1]) for line in links if "lo:" in line)
    return Usage(time.time(), threads, replica_mib, packets)
