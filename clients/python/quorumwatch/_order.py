"""Keeps each channel's calls in order, which neither gRPC nor a batch does."""

import asyncio
from collections import deque
from typing import TYPE_CHECKING, Any

import grpc

from quorumwatch._batches import Batcher, Item, Outcome, Request
from quorumwatch._errors import Closing, Error, Fenced, Refused
from quorumwatch.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from quorumwatch.v1.gateway_pb2_grpc import GatewayAsyncStub


class Queues:
    """A channel has one request with the gateway at a time."""

    def __init__(self, stub: "GatewayAsyncStub", timeout: float) -> None:
        self._batcher = Batcher(stub, timeout, self._ended)
        self._timeout = timeout
        # What waits behind each busy channel's request. A bare future waits only for its turn.
        self._behind: dict[int, deque[Item | asyncio.Future[None]]] = {}

    def submit(self, request: Request) -> asyncio.Future[Any]:
        loop = asyncio.get_running_loop()
        item = Item(request, loop.create_future(), loop.time() + self._timeout)
        if request.channel in self._behind:
            self._behind[request.channel].append(item)
        else:
            self._behind[request.channel] = deque()
            self._batcher.add(item)
        return item.answer

    async def wait_for_earlier_calls(self, channel: int) -> None:
        if channel in self._behind:
            turn = asyncio.get_running_loop().create_future()
            self._behind[channel].append(turn)
            await turn

    def _ended(self, item: Item, outcome: Outcome) -> None:
        _answer(item.answer, outcome)
        behind = self._behind[item.request.channel]
        if isinstance(outcome, Error):
            _drop_steps(behind, item.request, outcome)
        while behind:
            following = behind.popleft()
            if isinstance(following, Item):
                self._batcher.add(following)
                return
            _answer(following, None)
        del self._behind[item.request.channel]


def _drop_steps(behind: deque[Item | asyncio.Future[None]], failed: Request, error: Error) -> None:
    """Fails the steps that were built on a failed call, up to a retry of it. Facts go ahead regardless."""
    for waiting in list(behind):
        if not isinstance(waiting, Item):
            continue
        if waiting.request == failed:
            return
        if isinstance(waiting.request, pb.UpdateRequest):
            behind.remove(waiting)
            _answer(waiting.answer, _not_sent(error))


def _not_sent(earlier: Error) -> Error:
    if isinstance(earlier, Closing | Fenced):
        return type(earlier)(earlier.code, str(earlier))
    cause = "refused, and nothing changed: an earlier call of this channel failed"
    return Refused(grpc.StatusCode.INVALID_ARGUMENT, cause, pb.CAUSE_OUT_OF_ORDER)


def _answer(answer: asyncio.Future[Any], outcome: Outcome | None) -> None:
    if answer.cancelled():
        return
    if isinstance(outcome, Error):
        answer.set_exception(outcome)
    else:
        answer.set_result(outcome)
