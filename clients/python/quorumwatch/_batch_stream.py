"""One call of `Batches`, and the items on it that have no result yet."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import grpc

from quorumwatch._errors import Error, Unknown, of_call, of_item
from quorumwatch.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from quorumwatch.v1.gateway_pb2_grpc import GatewayAsyncStub

# Well short of where a result's index would overflow.
MAX_ITEMS = 1 << 30

Request = pb.UpdateRequest | pb.SaveFactsRequest
Outcome = pb.Saved | pb.SaveFactsResponse | Error


@dataclass(slots=True, eq=False)
class Item:
    request: Request
    answer: asyncio.Future[Any]
    # By the event loop's clock: first for sending it, and then for its result.
    deadline: float


class Stream:
    """Calls `ended` once for each item that it is given, for as long as `read` runs."""

    def __init__(
        self, stub: "GatewayAsyncStub", timeout: float, ended: Callable[[Item, Outcome], None]
    ) -> None:
        self.takes_more = True
        self._call = stub.Batches()
        self._timeout = timeout
        self._ended = ended
        self._loop = asyncio.get_running_loop()
        self._count = 0
        self._messages_read = 0
        # By index, so the oldest is first.
        self._unanswered: dict[int, Item] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._writing: asyncio.Timeout | None = None

    async def write(self, updates: list[Item], facts: list[Item]) -> None:
        """Returns once gRPC can take another batch."""
        deadline = self._loop.time() + self._timeout
        for item in updates + facts:
            item.deadline = deadline
            self._unanswered[self._count] = item
            self._count += 1
        if self._count > MAX_ITEMS:
            self.retire()
        if self._timer is None:
            self._timer = self._loop.call_at(deadline, self._expire)
        requests: list[list[Any]] = [[item.request for item in items] for items in (updates, facts)]
        batch = pb.BatchRequest(
            updates=requests[0], facts=requests[1], group_results=True, messages_read=self._messages_read
        )
        try:
            async with asyncio.timeout(None) as self._writing:
                await self._call.write(batch)
        except (grpc.RpcError, grpc.aio.UsageError, asyncio.InvalidStateError, TimeoutError):
            # `read` learns the cause.
            self.takes_more = False
        finally:
            self._writing = None

    async def read(self) -> None:
        error: Error = Unknown(grpc.StatusCode.CANCELLED, "the call ended without a result")
        try:
            while isinstance(first := await self._call.read(), pb.BatchResult):
                self._messages_read += 1
                for result in (first, *first.others):
                    # It may have expired.
                    if item := self._unanswered.pop(result.index, None):
                        self._ended(item, _outcome(result))
                self._cancel_if_spent()
        except grpc.RpcError as failure:
            error = of_call(failure)
        finally:
            unanswered, self._unanswered = self._unanswered, {}
            self.retire()
            for item in unanswered.values():
                self._ended(item, type(error)(error.code, str(error), error.cause))

    def retire(self) -> None:
        """Takes no more items, and ends the call after the last result."""
        self.takes_more = False
        self._cancel_if_spent()

    def _cancel_if_spent(self) -> None:
        if not self.takes_more and not self._unanswered:
            self._call.cancel()
            if self._timer is not None:
                self._timer.cancel()
            # gRPC never ends a write that still waits for the connection.
            if self._writing is not None and not self._writing.expired():
                self._writing.reschedule(0)

    def _expire(self) -> None:
        self._timer, now = None, self._loop.time()
        for index, item in list(self._unanswered.items()):
            if item.deadline > now:
                self._timer = self._loop.call_at(item.deadline, self._expire)
                break
            del self._unanswered[index]
            # The stream may be stuck. The gateway ranks all of a newer one's steps after this one.
            self.retire()
            self._ended(item, Unknown(grpc.StatusCode.DEADLINE_EXCEEDED, "no result came in time"))


def _outcome(result: pb.BatchResult) -> Outcome:
    match result.WhichOneof("outcome"):
        case "saved":
            return result.saved
        case "facts_saved":
            return result.facts_saved
        case _:
            return of_item(result.failure)
