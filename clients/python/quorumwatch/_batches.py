"""Sends the steps and facts of many channels in one message, which costs Python far more than an item does."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING

import grpc

from quorumwatch._batch_stream import Item, Outcome, Stream
from quorumwatch._errors import Refused, Unknown, of_call
from quorumwatch.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from quorumwatch.v1.gateway_pb2_grpc import GatewayAsyncStub

# The gateway's limits on one batch.
MAX_ITEMS = 256
MAX_BYTES = 64 << 10
# A field's tag and length.
FRAMING_BYTES = 4
# The gateway works on this many updates at once, and refuses a backlog that it has no memory for.
MAX_IN_FLIGHT = 4096


class Batcher:
    """Calls `ended` once for each item. Items are independent, and end in any order.

    A batch is whatever came while gRPC took the last one, so batches grow with the load and no timer delays them.
    """

    def __init__(
        self, stub: "GatewayAsyncStub", timeout: float, ended: Callable[[Item, Outcome], None]
    ) -> None:
        self._stub = stub
        self._timeout = timeout
        self._ended = ended
        self._waiting: deque[Item] = deque()
        self._in_flight = 0
        self._is_sending = False
        self._stream: Stream | None = None
        # The event loop holds its tasks only weakly.
        self._tasks: set[asyncio.Task[None]] = set()

    def add(self, item: Item) -> None:
        self._waiting.append(item)
        self._schedule()

    def renew_stream(self) -> None:
        """The gateway takes a stream's steps to be as old as the stream, so later ones need a new one."""
        if self._stream is not None:
            self._stream.retire()

    def _can_send(self) -> bool:
        return bool(self._waiting) and self._in_flight < MAX_IN_FLIGHT

    def _schedule(self) -> None:
        if not self._is_sending and self._can_send():
            self._is_sending = True
            self._start(self._send_waiting())

    def _start(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _send_waiting(self) -> None:
        try:
            while self._can_send():
                updates, facts = self._take_batch()
                if updates or facts:
                    await self._send_together(updates, facts)
        finally:
            self._is_sending = False

    def _take_batch(self) -> tuple[list[Item], list[Item]]:
        now = asyncio.get_running_loop().time()
        updates: list[Item] = []
        facts: list[Item] = []
        room = MAX_BYTES - FRAMING_BYTES
        while self._can_send() and len(updates) + len(facts) < MAX_ITEMS:
            item = self._waiting[0]
            size = item.request.ByteSize() + FRAMING_BYTES
            is_large = size > MAX_BYTES // 2
            if size > room and not is_large:
                break
            self._waiting.popleft()
            # Its caller has moved on, so sending it now would make it a late request.
            if item.answer.cancelled() or now > item.deadline:
                cause = "refused, and nothing changed: it waited too long to be sent"
                self._ended(item, Refused(grpc.StatusCode.RESOURCE_EXHAUSTED, cause, pb.CAUSE_OVERLOADED))
                continue
            self._in_flight += 1
            if is_large:
                self._start(self._send_alone(item))
            else:
                (updates if isinstance(item.request, pb.UpdateRequest) else facts).append(item)
                room -= size
        return updates, facts

    async def _send_together(self, updates: list[Item], facts: list[Item]) -> None:
        if self._stream is None or not self._stream.takes_more:
            try:
                self._stream = Stream(self._stub, self._timeout, self._end)
            except grpc.aio.UsageError as failure:
                for item in updates + facts:
                    self._end(item, Unknown(grpc.StatusCode.CANCELLED, str(failure)))
                return
            self._start(self._stream.read())
        await self._stream.write(updates, facts)

    async def _send_alone(self, item: Item) -> None:
        outcome: Outcome = Unknown(grpc.StatusCode.CANCELLED, "the call ended without a result")
        try:
            if isinstance(item.request, pb.UpdateRequest):
                outcome = await self._stub.Update(item.request, timeout=self._timeout)
            else:
                outcome = await self._stub.SaveFacts(item.request, timeout=self._timeout)
        except grpc.RpcError as failure:
            outcome = of_call(failure)
        except grpc.aio.UsageError as failure:
            outcome = Unknown(grpc.StatusCode.CANCELLED, str(failure))
        finally:
            self.renew_stream()
            self._end(item, outcome)

    def _end(self, item: Item, outcome: Outcome) -> None:
        self._in_flight -= 1
        self._ended(item, outcome)
        self._schedule()
