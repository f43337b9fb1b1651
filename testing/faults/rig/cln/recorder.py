#!/usr/bin/env python3
"""Stands in for the signer, runs the real one, and writes what it hears of channels to `recording.txt`."""

import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from contextlib import suppress

SIGNER = "quorumwatch/lightning_hsmd"
REQUESTS = 3
CLIENT, BASEPOINTS, BASEPOINTS_REPLY, INIT, FIRST_TAP = 9, 10, 110, 1000, 0xFFFD
Hear = Callable[[int, bytes], None]
# Takes a descriptor that is being passed, and gives the one to pass instead.
Swap = Callable[[int], int]


def note(dbid: int, kind: str, message: bytes) -> None:
    with open("recording.txt", "ab", buffering=0) as file:
        file.write(f"{dbid} {kind} {message.hex()}\n".encode())


def relay(source: socket.socket, sink: socket.socket, hear: Hear, swap: Swap) -> None:
    with suppress(OSError):
        while (first := socket.recv_fds(source, 1, 1))[0]:
            if first[1]:
                passed = swap(first[1][0])
                socket.send_fds(sink, [first[0]], [passed])
                os.close(passed)
                continue
            length = first[0] + source.recv(3, socket.MSG_WAITALL)
            message = source.recv(int.from_bytes(length), socket.MSG_WAITALL)
            hear(int.from_bytes(message[:2]), message)
            sink.sendall(length + message)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def overhear(descriptor: int, from_it: Hear, to_it: Hear, swap: Swap = int) -> int:
    outer, (ours, theirs) = socket.socket(fileno=descriptor), socket.socketpair()
    outer.setblocking(True)
    for arguments in ((outer, ours, from_it, swap), (ours, outer, to_it, swap)):
        threading.Thread(target=relay, args=arguments, daemon=True).start()
    return theirs.detach()


def overhear_daemon(descriptor: int, dbid: int) -> int:
    def hear_request(kind: int, message: bytes) -> None:
        if kind < FIRST_TAP and kind not in (32, 37):
            note(dbid, "request", message)

    def hear_reply(kind: int, message: bytes) -> None:
        if kind not in (132, 137):
            note(dbid, "reply", message)

    def hear_order(kind: int, message: bytes) -> None:
        if kind == INIT:
            note(dbid, "init", message)

    return overhear(
        descriptor, hear_reply, hear_request, lambda tapped: overhear(tapped, hear_order, lambda *_: None)
    )


def main() -> None:
    if "--version" in sys.argv:
        os.execv(SIGNER, [SIGNER, "--version"])
    dbid = 0

    def hear(kind: int, message: bytes) -> None:
        nonlocal dbid
        if kind in (CLIENT, BASEPOINTS):
            dbid = int.from_bytes(message[35:43])
        elif kind == BASEPOINTS_REPLY:
            note(dbid, "basepoints", message)

    def swap(descriptor: int) -> int:
        return overhear_daemon(descriptor, dbid) if dbid else descriptor

    os.dup2(overhear(os.dup(REQUESTS), hear, hear, swap), REQUESTS)
    subprocess.run([SIGNER, *sys.argv[1:]], pass_fds=[REQUESTS], check=True)


if __name__ == "__main__":
    main()
