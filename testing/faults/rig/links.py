"""TCP proxies on loopback, which a test can cut, silence or delay."""

import select
import socket
import threading
import time
from collections import deque
from contextlib import ExitStack, suppress


class Link:
    def __init__(self, cleanup: ExitStack, target: str) -> None:
        host, port = target.split(":")
        self._target = (host, int(port))
        # Open connections end, and new ones are turned away.
        self.is_cut = False
        # Connections stay open, and what they carry is held back.
        self.is_stalled = False
        # Seconds that each piece takes, either way.
        self.delay = 0.0
        self._listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0), backlog=256))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        cleanup.callback(self._end)
        threading.Thread(target=self._accept, daemon=True).start()

    def _end(self) -> None:
        self.is_cut = True
        self._listener.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                near, _ = self._listener.accept()
                threading.Thread(target=self._carry, args=(near,), daemon=True).start()

    def _carry(self, near: socket.socket) -> None:
        with suppress(OSError), near, socket.create_connection(self._target) as far:
            ways = {near.fileno(): (near, far), far.fileno(): (far, near)}
            readable, nothing = select.poll(), select.poll()
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                readable.register(end, select.POLLIN)
            on_the_way: deque[tuple[float, socket.socket, bytes]] = deque()
            while not self.is_cut:
                for descriptor, _ in (nothing if self.is_stalled else readable).poll(
                    5 if on_the_way else 100
                ):
                    if self.is_stalled:
                        break
                    source, sink = ways[descriptor]
                    data = source.recv(1 << 16)
                    if not data or self.is_cut:
                        return
                    on_the_way.append((time.monotonic() + self.delay, sink, data))
                while on_the_way and on_the_way[0][0] <= time.monotonic():
                    _, sink, data = on_the_way.popleft()
                    sink.sendall(data)
