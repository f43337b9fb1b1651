"""Runs one replica of a run on separate machines, and makes its scheduled faults. Start it again after a power cut."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http.server import HTTPServer, SimpleHTTPRequestHandler
from pathlib import Path

from audit import probes
from audit.probes import Diary, now_ms
from audit.record import Line
from audit.schedule import OPERATOR, OUTSIDE

NOTES_PORT = 9771
WITNESS = Path("/dev/shm/quorumwatch-audit")
BLOCK_BYTES = 4096
# What the record calls the steps that it has no word for.
RECORDED_AS = {"reboot": "power_off", "discard": "wipe", "roll_back": "restore", "backup": "snapshot"}


class Host:
    def __init__(self, binary: Path, bundle: Path, disk: Path, notes: Path) -> None:
        self.command = [str(binary), "replica", "--dir", str(bundle)]
        self.disk, self.notes, self.diary = disk, notes, Diary(notes / "diary.jsonl")
        self.process: subprocess.Popen[bytes] | None = None
        self.is_hung = False

    def make(self, op: str) -> None:
        """A step is left out if a late boot lost the one that it follows."""
        began = now_ms()
        ballast = self.disk / "ballast"
        match op:
            case "start" if not self.process:
                with (self.notes / "replica.log").open("ab") as log:
                    self.process = subprocess.Popen(self.command, stderr=log)
            case "kill" | "reboot":
                if self.process:
                    self.process.kill()
                    self.process.wait()
                self.process = None
                if op == "reboot":
                    shutil.rmtree(WITNESS, ignore_errors=True)
            case "pause" | "resume" if self.process:
                self.process.send_signal(signal.SIGSTOP if op == "pause" else signal.SIGCONT)
            case "backup" if self.process:
                self.make("pause")
                try:
                    shutil.copytree(self.disk / "data", self.disk / "copying")
                finally:
                    self.make("resume")
                (self.disk / "copying").rename(self.disk / "backup")
            case "disk_full":
                _fill(ballast)
            case "disk_freed" if ballast.exists():
                ballast.unlink()
            case "disk_hung" | "disk_thawed" if self.is_hung == (op == "disk_thawed"):
                subprocess.run(["fsfreeze", "-u" if self.is_hung else "-f", self.disk], check=True)
                self.is_hung = not self.is_hung
            case _ if self.process or not self._change_disk(op):
                return
        self.diary.note({"op": RECORDED_AS.get(op, op), "since": began, "at": now_ms()})

    def _change_disk(self, op: str) -> bool:
        data, away, backup = (self.disk / name for name in ("data", "unmounted", "backup"))
        earlier = backup if op == "roll_back" else away
        match op:
            case "wipe" | "discard":
                data.rename(away if op == "wipe" else self.disk / "dead")
            case "remount" | "restore" | "roll_back" if earlier.exists():
                shutil.rmtree(data, ignore_errors=True)
                earlier.rename(data)
            case "damage":
                _zero_newest_log_block(data)
            case _:
                return False
        _flush(self.disk)
        return True

    def watch_until(self, at_ms: float) -> None:
        """Restarts a replica that exits, as its service would."""
        while now_ms() < at_ms:
            since = now_ms()
            time.sleep(0.01)
            if self.process and self.process.poll() is not None:
                self.diary.note(
                    {"op": "kill", "exit": self.process.returncode, "since": since, "at": now_ms()}
                )
                self.process = None
                time.sleep(0.2)
                self.make("start")


def zero_ms(start_file: Path, wait_until: Callable[[float], None]) -> float:
    """Waits for the file that starts the schedule. Its time outlasts a power cut."""
    while not start_file.exists():
        wait_until(now_ms() + 20)
    return start_file.stat().st_mtime * 1000


def _flush(folder: Path) -> None:
    handle = os.open(folder, os.O_RDONLY)
    os.fsync(handle)
    os.close(handle)


def _zero_newest_log_block(data: Path) -> None:
    """A segment begins with the number of its first frame."""
    segment = max(
        (data / "log").glob("[0-9]*"), key=lambda file: int.from_bytes(file.read_bytes()[:8], "little")
    )
    written = len(segment.read_bytes().rstrip(b"\0"))
    with segment.open("r+b") as file:
        file.seek(max(written - 1, 0) // BLOCK_BYTES * BLOCK_BYTES)
        file.write(bytes(BLOCK_BYTES))


def _fill(ballast: Path) -> None:
    with ballast.open("wb") as file:
        for size in (1 << 28, 1 << 22, 1 << 12):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("plan", type=Path, help="the folder that `audit.player plan` wrote")
    parser.add_argument("replica", type=int)
    parser.add_argument("notes", type=Path, help="a folder on another disk, which the player reads")
    args = parser.parse_args()
    plan: Line = json.loads((args.plan / "plan.json").read_text())
    args.notes.mkdir(parents=True, exist_ok=True)
    host = Host(args.binary, args.plan / "cluster" / f"replica{args.replica}", Path(plan["disk"]), args.notes)
    host.diary.note({"op": "boot", "at": now_ms()})
    shutil.rmtree(WITNESS, ignore_errors=True)
    probes.start(args.replica, plan["hosts"], host.diary)
    notes = partial(SimpleHTTPRequestHandler, directory=str(args.notes))
    server = HTTPServer((plan["hosts"][args.replica], NOTES_PORT), notes)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    host.make("start")

    booted, zero = now_ms(), zero_ms(Path(plan["start_file"]), host.watch_until)
    for fault in plan["faults"]:
        due = zero + fault["s"] * 1000
        if fault.get("replica") == args.replica and fault["op"] not in OUTSIDE | OPERATOR and due > booted:
            host.watch_until(due)
            try:
                host.make(fault["op"])
            except (OSError, subprocess.CalledProcessError):
                # The rest of the run is still worth having, and the record shows what was left out.
                traceback.print_exc()
                host.diary.note({"op": f"{fault['op']}_failed", "since": due, "at": now_ms()})
    host.watch_until(float("inf"))


if __name__ == "__main__":
    main()
