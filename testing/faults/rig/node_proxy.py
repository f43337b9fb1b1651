"""Stands between a replica and its Bitcoin node, so that a test can make that node wrong."""

import base64
import http.server
import json
import threading
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

from faults.rig.chain import post

Json = dict[str, Any]
Forward = Callable[[Json], Json]
# Given the replica, its call and a way to ask the real node, returns the reply.
NodeHook = Callable[[int, Json, Forward], Json]


class HttpFailure(Exception):
    """Raised by a hook, to fail the whole request with this status. With none, the connection just closes."""

    def __init__(self, status: int | None = None) -> None:
        self.status = status


def success(call: Json, result: object) -> Json:
    return {"jsonrpc": "2.0", "id": call["id"], "result": result}


def failure(call: Json, code: int, message: str) -> Json:
    return {"jsonrpc": "2.0", "id": call["id"], "error": {"code": code, "message": message}}


class _Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_: object) -> None:
        """A replica that is killed drops its connections."""


def serve(cleanup: ExitStack, chain: str, replica: int, hook: NodeHook) -> str:
    """Returns the proxy's address."""
    login = "Basic " + base64.b64encode(f"replica{replica}:".encode()).decode()

    def answer(call: Json) -> Json:
        return hook(replica, call, lambda passed: post(chain, passed, login))

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def log_message(self, *_: object) -> None:
            pass

        def do_POST(self) -> None:
            asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            try:
                replies = list(map(answer, asked)) if isinstance(asked, list) else answer(asked)
            except HttpFailure as chosen:
                self.close_connection = True
                if chosen.status:
                    self.reply(chosen.status, b"")
            else:
                self.reply(200, json.dumps(replies).encode())

        def reply(self, status: int, body: bytes) -> None:
            self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))

    server = cleanup.enter_context(_Server(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
    cleanup.callback(server.shutdown)
    return f"127.0.0.1:{server.server_port}"
