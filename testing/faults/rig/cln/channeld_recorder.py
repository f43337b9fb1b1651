#!/usr/bin/env python3
"""Stands in for a stock node's `channeld`, runs the real one, and writes its three sockets to `channeld.txt`.

A message goes in only once the daemon has been silent for longer than its timers, so that a replay has one outcome.
"""

import os
import select
import socket
import subprocess
import sys
from pathlib import Path

# In the order in which their waiting messages go in.
ENDS = {"signer": 4, "lightningd": 0, "peer": 3}
STATUS = range(0xFFF0, 0xFFF8)
# It comes at no fixed time, and is only passed on to `lightningd`.
ANNOUNCEMENT_SIGNATURES = 259
QUIET_S = 0.1


def read(link: socket.socket) -> bytes:
    length = link.recv(4, socket.MSG_WAITALL)
    if not length:
        sys.exit()
    return length + link.recv(int.from_bytes(length), socket.MSG_WAITALL)


def main() -> None:
    stock = Path(f"/proc/{os.getppid()}/exe").resolve().parents[1] / "libexec/c-lightning/lightning_channeld"
    if "--version" in sys.argv:
        os.execv(stock, [str(stock), "--version"])
    outer = {end: socket.socket(fileno=os.dup(number)) for end, number in ENDS.items()}
    inner = {}
    for end, number in ENDS.items():
        outer[end].setblocking(True)
        inner[end], its = socket.socketpair()
        os.dup2(its.fileno(), number)
        its.close()
    subprocess.Popen([stock, *sys.argv[1:]], pass_fds=[3, 4])
    for number in ENDS.values():
        os.close(number)

    with open("channeld.txt", "w", buffering=1) as file:
        while True:
            ready = select.select(inner.values(), [], [], QUIET_S)[0]
            way, source, sink = ("to", inner, outer) if ready else ("from", outer, inner)
            ready = ready or select.select(outer.values(), [], [], 0)[0]
            for end in [end for end in ENDS if source[end] in ready][:1]:
                framed = read(source[end])
                kind = int.from_bytes(framed[4:6])
                if (way, end, kind) == ("from", "peer", ANNOUNCEMENT_SIGNATURES):
                    continue
                if kind not in STATUS:
                    print(way, end, framed[4:].hex(), file=file)
                sink[end].sendall(framed)


if __name__ == "__main__":
    main()
