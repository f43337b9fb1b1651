"""Datagrams between all six machines, which show how far their clocks differ and when each link was cut."""

import itertools
import json
import math
import socket
import struct
import threading
import time
from pathlib import Path

from audit.record import Line

PORT = 9770
EVERY_S = 0.01
# Fewer probes lost in a row are not taken for a cut.
CUT_PROBES = 20
PROBE = struct.Struct("<BdQd")


def now_ms() -> float:
    return time.time() * 1000


class Diary:
    """A machine's notes, by its own clock. Keep them off the disk that loses power."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("ab", buffering=0)

    def note(self, line: Line) -> None:
        self._file.write(json.dumps(line).encode() + b"\n")


def start(me: int, hosts: list[str], diary: Diary) -> None:
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    link.bind((hosts[me], PORT))
    others = [(socket.gethostbyname(host), PORT) for host in hosts if host != hosts[me]]
    threading.Thread(target=_send, args=[link, me, others, diary], daemon=True).start()
    threading.Thread(target=_listen, args=[link, diary], daemon=True).start()


def _send(link: socket.socket, me: int, others: list[tuple[str, int]], diary: Diary) -> None:
    booted = now_ms()
    for number in itertools.count():
        # The last of these dates a power cut.
        diary.note({"op": "alive", "at": now_ms()})
        for other in others:
            link.sendto(PROBE.pack(me, booted, number, now_ms()), other)
        time.sleep(EVERY_S)


def _listen(link: socket.socket, diary: Diary) -> None:
    last: dict[tuple[int, float], tuple[int, float]] = {}
    quickest: dict[int, float] = {}
    while True:
        sender, booted, number, sent = PROBE.unpack(link.recv(PROBE.size))
        at = now_ms()
        before, heard = last.get((sender, booted), (number, at))
        last[sender, booted] = (number, at)
        if number - before > CUT_PROBES:
            diary.note({"op": "silence", "from": sender, "since": heard, "at": at})
        quickest[sender] = min(at - sent, quickest.get(sender, math.inf))
        if number % 100 == 0:
            diary.note({"op": "delay", "from": sender, "ms": quickest.pop(sender), "at": at})
