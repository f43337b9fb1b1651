"""A gRPC proxy before the gateway, which delays, repeats and reorders calls, and loses their answers."""

import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import grpc
import quorumwatch

from faults.rig.cluster import NODE, Cluster
from faults.rig.waiting import PATIENCE

LONGEST_DELAY = 0.4


class CallProxy(grpc.GenericRpcHandler):
    def __init__(self, cluster: Cluster, seed: int) -> None:
        link = quorumwatch.connect(cluster.gateway_address, cluster.bundle(NODE))
        self._gateway = cluster.cleanup.enter_context(link)
        self._dice = random.Random(seed)
        self._late: list[threading.Timer] = []
        # The requests of which the gateway has had a copy whose answer nobody saw, before the one that was answered.
        self.repeated: list[bytes] = []
        server = grpc.server(ThreadPoolExecutor(64), handlers=[self])
        self.address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        cluster.cleanup.callback(server.stop, 0)

    def drain(self) -> int:
        """Waits for the late copies, and counts them."""
        for copy in self._late:
            copy.join()
        return len(self._late)

    def service(self, handler_call_details: grpc.HandlerCallDetails) -> "grpc.RpcMethodHandler[Any, Any]":
        def carry(request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
            try:
                yield from self._carry(handler_call_details.method, request, context)
            except grpc.RpcError as failure:
                context.set_trailing_metadata(tuple(failure.trailing_metadata() or ()))  # type: ignore[arg-type]
                context.abort(failure.code(), failure.details() or "")

        return grpc.unary_stream_rpc_method_handler(carry)

    def _carry(self, method: str, request: bytes, context: grpc.ServicerContext) -> list[bytes]:
        fate = self._dice.choice(["held", "unanswered", "repeated", "repeated late", "slow", *["prompt"] * 3])
        delay = self._dice.uniform(0, LONGEST_DELAY)
        if fate in ("held", "repeated late"):
            copy = threading.Timer(delay, self._send_unheard, (method, request))
            copy.start()
            self._late.append(copy)
        if fate == "repeated":
            self.repeated.append(request)
        if fate in ("unanswered", "repeated"):
            self._send_unheard(method, request)
        if fate in ("held", "unanswered"):
            context.abort(grpc.StatusCode.UNAVAILABLE, "the connection broke")
        if fate == "slow":
            time.sleep(delay)
        return self._send(method, request)

    def _send(self, method: str, request: bytes) -> list[bytes]:
        call: grpc.UnaryStreamMultiCallable[bytes, bytes] = self._gateway.unary_stream(method)
        return list(call(request, timeout=PATIENCE))

    def _send_unheard(self, method: str, request: bytes) -> None:
        with suppress(grpc.RpcError):
            self._send(method, request)
