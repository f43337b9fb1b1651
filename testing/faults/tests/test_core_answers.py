"""No answer about a step proves untrue, however requests are delayed, repeated and reordered, or processes killed."""

import asyncio
import copy
import itertools
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

import grpc
import pytest
import quorumwatch
from quorumwatch import aio, pb

from faults.rig.answers import Call, Outcome, untrue_answers
from faults.rig.call_proxy import LONGEST_DELAY, CallProxy
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.verdict import require
from faults.rig.waiting import until

CHANNELS = 24
FAULTS = 6
SAVED_BETWEEN_FAULTS = 40
# Our balance tells each step from every other.
OPENING_SAT = 4_000_000
BALANCES = itertools.count(OPENING_SAT + 1)


class Blocking:
    """The blocking writer, for a task."""

    def __init__(self, writer: quorumwatch.Writer) -> None:
        self._writer = writer

    def update(self, channel: int, step: pb.Step, follows: int | None) -> Awaitable[pb.Saved]:
        return asyncio.to_thread(self._writer.update, channel, step, follows)

    def read(self, channel: int) -> Awaitable[pb.Channel]:
        return asyncio.to_thread(self._writer.read, channel)


class Node:
    """Sends one channel's steps. After an unknown outcome it sends the step again, or reads as if it had restarted."""

    def __init__(self, channel: Channel, writer: Blocking | aio.Writer, proxy: CallProxy, seed: int) -> None:
        self.channel, self.writer, self.proxy, self.dice = channel, writer, proxy, random.Random(seed)
        self.points = channel.cluster.writer.keys(channel.id, 0, 256).points
        self.record = [Call(channel.id, 0, time.monotonic(), "saved", 0, OPENING_SAT)]

    async def run(self, is_over: Callable[[], bool]) -> None:
        seq = 0
        while not is_over() and seq + 2 < len(self.points):
            # This one is refused now, and a copy of it would be valid once the next is saved.
            if self.dice.random() < 0.3 and await self.send(seq + 2, next(BALANCES)) != "refused":
                seq = await self.read()
            balance = next(BALANCES)
            while (outcome := await self.send(seq + 1, balance)) != "saved" and self.dice.random() < 0.5:
                await asyncio.sleep(0.05)
            seq = seq + 1 if outcome == "saved" else await self.read()
            if self.dice.random() < 0.3:
                await asyncio.sleep(LONGEST_DELAY)
                seq = await self.read()

    async def send(self, seq: int, balance: int) -> Outcome:
        there = copy.copy(self.channel)
        there.ours, there.next_point = there.ours[:1] * seq, self.points[seq]
        step, began = there.our_step(balance).step, time.monotonic()
        outcome: Outcome = "saved"
        try:
            seq = (await self.writer.update(self.channel.id, step, seq - 1)).seq
        except quorumwatch.Unknown:
            outcome = "unknown"
        except quorumwatch.Refused as refusal:
            # Without a majority the gateway can speak only of the copy that it answers.
            is_repeated = any(step.SerializeToString() in request for request in self.proxy.repeated)
            is_verdict = refusal.code == grpc.StatusCode.INVALID_ARGUMENT
            outcome = "refused" if is_verdict else "unknown" if is_repeated else "turned away"
        self.record.append(Call(self.channel.id, began, time.monotonic(), outcome, seq, balance))
        return outcome

    async def read(self) -> int:
        while True:
            began = time.monotonic()
            with suppress(quorumwatch.Refused, quorumwatch.Unknown):
                shown = await self.writer.read(self.channel.id)
                balance = shown.holder.commitment.to_holder_sat
                self.record.append(Call(shown.channel, began, time.monotonic(), "shown", shown.seq, balance))
                return shown.seq
            await asyncio.sleep(0.05)


def listed(cluster: Cluster) -> list[Call]:
    began = time.monotonic()
    decided = [line for line in cluster.writer.channels() if not line.is_undecided]
    ended = time.monotonic()
    return [Call(it.channel, began, ended, "listed", it.holder_number, it.to_holder_sat) for it in decided]


def disturb(cluster: Cluster, nodes: list[Node]) -> list[Call]:
    """Restarts the gateway and two replicas in turn, and returns what lists showed meanwhile."""
    dice = random.Random(1)
    record: list[Call] = []

    def saved() -> int:
        record.extend(listed(cluster))
        return sum(call.outcome == "saved" for node in nodes for call in node.record)

    def let_nodes_work() -> None:
        goal = until(saved, "a list") + SAVED_BETWEEN_FAULTS
        until(lambda: saved() >= goal, "more saved steps")

    for _ in range(FAULTS):
        absent = dice.sample(ALL, 2)
        cluster.kill(*absent)
        cluster.restart_gateway()
        let_nodes_work()
        cluster.start(*absent)
        let_nodes_work()
    return record


async def play(cluster: Cluster, proxy: CallProxy) -> list[Call]:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(CHANNELS))
    blocking = Blocking(
        quorumwatch.Writer(cluster.cleanup.enter_context(grpc.insecure_channel(proxy.address)))
    )
    async with grpc.aio.insecure_channel(proxy.address) as link:
        writers: list[Blocking | aio.Writer] = [blocking, aio.Writer(link)]
        nodes = [Node(Channel(cluster), writers[seed % 2], proxy, seed) for seed in range(CHANNELS)]
        faults = asyncio.ensure_future(asyncio.to_thread(disturb, cluster, nodes))
        await asyncio.gather(*(node.run(faults.done) for node in nodes))
        print(await asyncio.to_thread(proxy.drain), "requests came late")
        await asyncio.gather(*(node.read() for node in nodes))
    return [*faults.result(), *(call for node in nodes for call in node.record)]


def test_no_answer_proves_untrue(cluster: Cluster) -> None:
    record = asyncio.run(play(cluster, CallProxy(cluster, seed=1)))
    outcomes = Counter(call.outcome for call in record)
    print(dict(outcomes))
    untrue = list(untrue_answers(record))
    require(not untrue, f"{len(untrue)} findings, such as {untrue[:3]}")
    assert min(outcomes["unknown"], outcomes["refused"], outcomes["shown"], outcomes["listed"]) >= 20

    last_read = record[-1]
    assert any(untrue_answers([*record[:-1], replace(last_read, seq=0, step=OPENING_SAT)]))


HONEST = [
    Call(1, 0, 1, "saved", 0, 10),
    Call(1, 2, 3, "unknown", 1, 11),
    Call(1, 4, 5, "shown", 0, 10),
    Call(1, 6, 7, "unknown", 1, 12),
    Call(1, 8, 9, "refused", 1, 12),
    Call(1, 10, 11, "turned away", 1, 13),
    Call(1, 12, 13, "unknown", 1, 14),
]


@pytest.mark.parametrize(
    ("ending", "finding"),
    [
        ([("shown", 1, 14)], None),
        ([("saved", 1, 11), ("listed", 1, 11)], None),
        ([("shown", 1, 11)], "behind the node's back"),
        ([("listed", 1, 12)], "behind the node's back"),
        ([("shown", 1, 13)], "no call can have saved it"),
        ([("listed", 1, 14), ("shown", 0, 10)], "a saved step is missing"),
        ([("listed", 1, 14), ("saved", 1, 15)], "two histories"),
    ],
)
def test_the_checker_finds_each_doctored_answer(
    ending: list[tuple[Outcome, int, int]], finding: str | None
) -> None:
    calls = [Call(1, 20 + 2 * place, 21 + 2 * place, *call) for place, call in enumerate(ending)]
    found = list(untrue_answers(HONEST + calls))
    assert any(finding in one for one in found) if finding else not found
