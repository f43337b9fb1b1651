"""Keeps each channel's calls in order, which neither gRPC nor a batch does."""

import asyncio
from collections import deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, TypeVar, cast

import grpc

from quorumwatch._batches import Batcher, Item, Outcome, Request
from quorumwatch._errors import Closing, Error, Fenced, Refused
from quorumwatch._tickets import Tickets
from quorumwatch.v1 import gateway_pb2 as pb

if TYPE_CHECKING:
    from quorumwatch.v1.gateway_pb2_grpc import GatewayAsyncStub

Answer = TypeVar("Answer", pb.Saved, pb.SaveFactsResponse)


@dataclass(slots=True)
class _Line:
    """One channel's calls."""

    sent: list[Item] = field(default_factory=list)
    behind: deque[Item] = field(default_factory=deque)
    # Each waits for the calls that came before it, and holds up none.
    turns: dict[asyncio.Future[None], list[Item]] = field(default_factory=dict)


class Queues:
    """A channel has one step with the gateway at a time, or any number of facts.

    Doubted replicas keep a fact at once, though its call then waits in vain. It must not hold up the next.
    """

    def __init__(self, stub: "GatewayAsyncStub", timeout: float, tickets: Tickets) -> None:
        self._batcher = Batcher(stub, timeout, tickets, self._ended)
        self._timeout = timeout
        self._lines: dict[int, _Line] = {}

    async def submit(self, request: Request, _kind: type[Answer]) -> Answer:
        loop = asyncio.get_running_loop()
        item = Item(request, loop.create_future(), loop.time() + self._timeout)
        self._lines.setdefault(request.channel, _Line()).behind.append(item)
        self._go_on(request.channel)
        try:
            return cast(Answer, await item.answer)
        except asyncio.CancelledError:
            item.is_abandoned = True
            raise

    async def wait_for_earlier_calls(self, channel: int) -> None:
        if line := self._lines.get(channel):
            turn = asyncio.get_running_loop().create_future()
            line.turns[turn] = [*line.sent, *line.behind]
            await turn

    def _ended(self, item: Item, outcome: Outcome) -> None:
        _answer(item.answer, outcome)
        if isinstance(outcome, pb.Saved):
            # Once the caller has woken, since it can be cancelled until then.
            asyncio.get_running_loop().call_soon(self._leave_line, item, outcome)
        else:
            self._leave_line(item, outcome)

    def _leave_line(self, item: Item, outcome: Outcome) -> None:
        line = self._lines[item.request.channel]
        line.sent.remove(item)
        # A caller that gave up on a step lacks its answer, and can get that again only while the step is the newest.
        if isinstance(outcome, Error) or (item.is_abandoned and not _is_facts(item)):
            _drop_steps(line.behind, item.request, outcome)
        self._go_on(item.request.channel)

    def _go_on(self, channel: int) -> None:
        line = self._lines[channel]
        while line.behind and (not line.sent or (_is_facts(line.sent[0]) and _is_facts(line.behind[0]))):
            line.sent.append(line.behind.popleft())
            self._batcher.add(line.sent[-1])
        if line.turns:
            _give_turns(line)
        if not line.sent:
            del self._lines[channel]


def _give_turns(line: _Line) -> None:
    unended = {call.answer for call in (*line.sent, *line.behind)}
    for turn, earlier in list(line.turns.items()):
        if not any(call.answer in unended for call in earlier):
            del line.turns[turn]
            _answer(turn, None)


def _is_facts(call: Item) -> bool:
    return isinstance(call.request, pb.SaveFactsRequest)


def _drop_steps(behind: deque[Item], failed: Request, outcome: Outcome) -> None:
    """Fails the steps that were built on a failed call, up to a retry of it. Facts go ahead regardless."""
    for waiting in list(behind):
        if waiting.request == failed:
            return
        if isinstance(waiting.request, pb.UpdateRequest):
            behind.remove(waiting)
            _answer(waiting.answer, _not_sent(outcome))


def _not_sent(earlier: Outcome) -> Error:
    if isinstance(earlier, Closing | Fenced):
        return type(earlier)(earlier.code, str(earlier))
    # An earlier try may be saved, so this is a refusal that passes. Only the cluster can give a final one.
    cause = "refused, and nothing changed: an earlier call of this channel failed"
    return Refused(grpc.StatusCode.RESOURCE_EXHAUSTED, cause, pb.CAUSE_OVERLOADED)


def _answer(answer: asyncio.Future[Any], outcome: Outcome | None) -> None:
    if answer.cancelled():
        return
    if isinstance(outcome, Error):
        answer.set_exception(outcome)
    else:
        answer.set_result(outcome)
