"""Keeps each channel's calls in order, which neither gRPC nor a batch does."""

import asyncio
from collections import defaultdict, deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import grpc

from quorumwatch._batch_stream import Item, Outcome, Request
from quorumwatch._batches import Batcher
from quorumwatch._errors import Closing, Error, Fenced, Refused
from quorumwatch.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from quorumwatch.v1.gateway_pb2_grpc import GatewayAsyncStub


@dataclass(slots=True)
class _Lane:
    """One busy channel's calls."""

    sent: list[Item] = field(default_factory=list)
    # A bare future waits only for its turn.
    behind: deque[Item | asyncio.Future[None]] = field(default_factory=deque)


class Queues:
    """A channel's request goes to the gateway once those before it have ended, or it saves what they do."""

    def __init__(self, stub: "GatewayAsyncStub", timeout: float) -> None:
        self._batcher = Batcher(stub, timeout, self._ended)
        self._timeout = timeout
        self._lanes: defaultdict[int, _Lane] = defaultdict(_Lane)

    def submit(self, request: Request) -> asyncio.Future[Any]:
        loop = asyncio.get_running_loop()
        item = Item(request, loop.create_future(), loop.time() + self._timeout)
        lane = self._lanes[request.channel]
        lane.behind.append(item)
        self._advance(lane)
        return item.answer

    async def wait_for_earlier_calls(self, channel: int) -> None:
        if channel in self._lanes:
            turn = asyncio.get_running_loop().create_future()
            self._lanes[channel].behind.append(turn)
            await turn

    def note_read(self) -> None:
        self._batcher.renew_stream()

    def _advance(self, lane: _Lane) -> None:
        while lane.behind and (not lane.sent or all(_covers(lane.behind[0], sent) for sent in lane.sent)):
            following = lane.behind.popleft()
            if isinstance(following, Item):
                lane.sent.append(following)
                self._batcher.add(following)
            else:
                _answer(following, None)

    def _ended(self, item: Item, outcome: Outcome) -> None:
        _answer(item.answer, outcome)
        lane = self._lanes[item.request.channel]
        lane.sent.remove(item)
        if isinstance(outcome, Error):
            _drop_steps(lane.behind, item.request, outcome)
        self._advance(lane)
        if not lane.sent:
            del self._lanes[item.request.channel]


def _covers(later: Item | asyncio.Future[None], earlier: Item) -> bool:
    """Whether `later` is a step that carries the one fact in `earlier`, and so cannot be saved without it.

    A busy cluster takes two round trips over a lone revocation, which the channel's next step would wait out.
    """
    return (
        isinstance(later, Item)
        and isinstance(later.request, pb.UpdateRequest)
        and isinstance(earlier.request, pb.SaveFactsRequest)
        and later.request.step.HasField("revocation")
        and not earlier.request.preimages
        and list(earlier.request.revocations) == [later.request.step.revocation]
    )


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
