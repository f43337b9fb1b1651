"""Plays the operator, who knows which disks are gone for good."""

import json
import subprocess
import time
from pathlib import Path

from audit.host import zero_ms
from audit.probes import Diary, now_ms
from audit.record import Line
from audit.schedule import OPERATOR

STATUS_EVERY_S = 0.5


def _sleep_until(at_ms: float) -> None:
    time.sleep(max(at_ms - now_ms(), 0) / 1000)


class Operator:
    def __init__(self, binary: Path, bundle: Path, diary: Diary) -> None:
        self._binary, self._bundle, self._diary = binary, bundle, diary
        self._withholds_replace = False

    def follow(self, faults: list[Line], start_file: Path) -> None:
        zero = zero_ms(start_file, _sleep_until)
        for fault in (fault for fault in faults if fault["op"] in OPERATOR):
            _sleep_until(zero + fault["s"] * 1000)
            if fault["op"] == "exclude":
                self._order("exclude", fault["replica"])
            else:
                self._withholds_replace = fault["op"] == "withhold_replace"
                self._diary.note({"op": fault["op"], "since": now_ms(), "at": now_ms()})

    def answer_status(self) -> None:
        """Gives `replace` to each store that asks for it, unless a better disk may still turn up."""
        while True:
            time.sleep(STATUS_EVERY_S)
            status = json.loads(self._run("status", "--json").stdout or "{}")
            for replica in status.get("awaiting_replace", []):
                if not self._withholds_replace:
                    self._order("replace", replica, "--yes")

    def _order(self, command: str, replica: int, *options: str) -> None:
        began = now_ms()
        op = command if self._run(command, str(replica), *options).returncode == 0 else f"{command}_failed"
        self._diary.note({"op": op, "replica": replica, "since": began, "at": now_ms()})

    def _run(self, *arguments: str) -> subprocess.CompletedProcess[bytes]:
        command = [str(self._binary), *arguments, "--dir", str(self._bundle)]
        return subprocess.run(command, check=False, capture_output=True)
