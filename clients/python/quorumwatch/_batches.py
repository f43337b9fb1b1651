"""Sends the steps and facts of many channels in one call, which costs Python far more than an item does."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import grpc

from quorumwatch._errors import Error, Refused, StaleTicket, Unknown, of_call, of_item
from quorumwatch._tickets import Tickets
from quorumwatch.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from quorumwatch.v1.gateway_pb2_grpc import GatewayAsyncStub

# The gateway's limits on one batch.
MAX_ITEMS = 256
MAX_BYTES = 64 << 10
# A field's tag and length.
FRAMING_BYTES = 4
TICKET_BYTES = 9
# The gateway works on this many updates at once, and refuses a backlog that it has no memory for.
MAX_IN_FLIGHT = 4096
# The least time between two batches. A call that follows a quiet spell leaves at once.
GAP_SECONDS = 0.001

Request = pb.UpdateRequest | pb.SaveFactsRequest
Outcome = pb.Saved | pb.SaveFactsResponse | Error


@dataclass(slots=True, eq=False)
class Item:
    request: Request
    answer: asyncio.Future[Any]
    # By the event loop's clock.
    send_by: float
    # Its caller was cancelled, perhaps just after the answer was set.
    is_abandoned: bool = False


class Batcher:
    """Calls `ended` once for each item. Items are independent, and end in any order."""

    def __init__(
        self,
        stub: "GatewayAsyncStub",
        timeout: float,
        tickets: Tickets,
        ended: Callable[[Item, Outcome], None],
    ) -> None:
        self._stub = stub
        self._timeout = timeout
        self._tickets = tickets
        self._ended = ended
        self._waiting: deque[Item] = deque()
        self._in_flight = 0
        self._is_scheduled = False
        self._next_send = 0.0
        # The event loop holds its tasks only weakly.
        self._tasks: set[asyncio.Task[None]] = set()

    def add(self, item: Item) -> None:
        self._waiting.append(item)
        self._schedule()

    def _schedule(self) -> None:
        if self._waiting and not self._is_scheduled and self._in_flight < MAX_IN_FLIGHT:
            self._is_scheduled = True
            asyncio.get_running_loop().call_at(self._next_send, self._send_waiting)

    def _send_waiting(self) -> None:
        now = asyncio.get_running_loop().time()
        batch: list[Item] = []
        room = MAX_BYTES - FRAMING_BYTES
        while self._waiting and self._in_flight < MAX_IN_FLIGHT and len(batch) < MAX_ITEMS:
            item = self._waiting[0]
            size = item.request.ByteSize() + FRAMING_BYTES + TICKET_BYTES
            is_large = size > MAX_BYTES // 2
            if size > room and not is_large:
                break
            self._waiting.popleft()
            # Its caller has moved on, so sending it now would make it a late request.
            if item.answer.cancelled() or now > item.send_by:
                cause = "refused, and nothing changed: it waited too long to be sent"
                self._ended(item, Refused(grpc.StatusCode.RESOURCE_EXHAUSTED, cause, pb.CAUSE_OVERLOADED))
                continue
            self._in_flight += 1
            if is_large:
                self._start(self._send_alone, [item])
            else:
                batch.append(item)
                room -= size
        if batch:
            self._start(self._send_together, batch)
        self._next_send = now if self._waiting else now + GAP_SECONDS
        self._is_scheduled = False
        self._schedule()

    def _start(
        self, send: Callable[[dict[int, Item]], Coroutine[None, None, None]], items: list[Item]
    ) -> None:
        # A result's index counts the updates first.
        items.sort(key=lambda item: isinstance(item.request, pb.SaveFactsRequest))
        task = asyncio.create_task(self._see_through(send, dict(enumerate(items))))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _see_through(
        self, send: Callable[[dict[int, Item]], Coroutine[None, None, None]], unanswered: dict[int, Item]
    ) -> None:
        error: Error = Unknown(grpc.StatusCode.CANCELLED, "the call ended without a result")
        try:
            await send(unanswered)
        except grpc.RpcError as failure:
            error = of_call(failure)
        except grpc.aio.UsageError as failure:
            error = Unknown(grpc.StatusCode.CANCELLED, str(failure))
        finally:
            for item in unanswered.values():
                own = error if len(unanswered) == 1 else type(error)(error.code, str(error), error.cause)
                self._end(item, own)

    async def _send_alone(self, unanswered: dict[int, Item]) -> None:
        request = unanswered[0].request
        outcome: Outcome
        if isinstance(request, pb.UpdateRequest):
            ticketed = pb.UpdateRequest(ticket=self._tickets.newest)
            ticketed.MergeFrom(request)
            outcome = await self._stub.Update(ticketed, timeout=self._timeout)
        else:
            outcome = await self._stub.SaveFacts(request, timeout=self._timeout)
        self._end(unanswered.pop(0), outcome)

    async def _send_together(self, unanswered: dict[int, Item]) -> None:
        requests = [item.request for item in unanswered.values()]
        batch = pb.BatchRequest(
            updates=[request for request in requests if isinstance(request, pb.UpdateRequest)],
            facts=[request for request in requests if isinstance(request, pb.SaveFactsRequest)],
            group_results=True,
        )
        for update in batch.updates:
            update.ticket = self._tickets.newest
        async for first in self._stub.Batch(batch, timeout=self._timeout):
            for result in (first, *first.others):
                outcome = _outcome(result)
                self._end(unanswered.pop(result.index), outcome)

    def _end(self, item: Item, outcome: Outcome) -> None:
        self._in_flight -= 1
        if isinstance(outcome, StaleTicket):
            self._tickets.renew(outcome)
            self._waiting.appendleft(item)
        else:
            self._ended(item, self._tickets.take_from(outcome) if isinstance(outcome, pb.Saved) else outcome)
        self._schedule()


def _outcome(result: pb.BatchResult) -> Outcome:
    match result.WhichOneof("outcome"):
        case "saved":
            return result.saved
        case "facts_saved":
            return result.facts_saved
        case _:
            return of_item(result.failure)
