"""Uneven traffic, signed before the clock starts and checked after it stops."""

import asyncio
import random
import secrets
from collections import Counter
from dataclasses import dataclass, field

from peer import Peer, point_of, sha256
from quorumwatch import aio, pb

HTLCS = 2
# The most that one call may ask for.
MAX_POINTS = 1024
KEYS_AT_ONCE = 32


@dataclass
class Script:
    """One channel's part. Its messages are kept encoded, which the garbage collector need not walk."""

    channel: int
    basepoints: bytes
    points: list[bytes]
    steps: list[bytes] = field(default_factory=list)
    secrets: list[bytes] = field(default_factory=list)
    answers: list[bytes] = field(default_factory=list)

    def peer(self) -> Peer:
        basepoints = pb.Basepoints.FromString(self.basepoints)
        # The cluster limits the channels that peers have opened and the chain does not show.
        return Peer(
            basepoints, funding_txid=sha256(basepoints.funding), payment_sat=1, htlcs=HTLCS, node_funds=True
        )

    def step(self, number: int) -> pb.Step:
        return pb.Step.FromString(self.steps[number])

    def revocation(self, number: int) -> pb.Revocation:
        return pb.Revocation(number=number, secret=self.secrets[number])


def arrivals(rate: int, seconds: float, channels: int, seed: int) -> list[tuple[float, int]]:
    """When each update is due, and its channel. They come at random, and 1% of the channels get half."""
    draw, count, busy = random.Random(seed), int(rate * seconds), max(1, channels // 100)
    dues = sorted(draw.uniform(0, seconds) for _ in range(count))
    return [
        (due, draw.randrange(busy) if draw.random() < 0.5 else draw.randrange(busy, channels)) for due in dues
    ]


async def unsigned_scripts(writer: aio.Writer, channels: int, updates: Counter[int]) -> list[Script]:
    places = asyncio.Semaphore(KEYS_AT_ONCE)

    async def script(point_count: int) -> Script:
        async with places:
            keys = await writer.keys(secrets.randbits(64), 0, min(point_count, MAX_POINTS))
            points = list(keys.points)
            while missing := min(point_count - len(points), MAX_POINTS):
                points += (await writer.keys(keys.channel, len(points), missing)).points
        return Script(keys.channel, keys.basepoints.SerializeToString(), points)

    # The opening step has a point too, and the last answer names one more.
    return await asyncio.gather(*(script(updates[index] + 2) for index in range(channels)))


def signed(script: Script) -> Script:
    peer = script.peer()
    steps = [peer.step(number, point) for number, point in enumerate(script.points[:-1])]
    steps[0].open.CopyFrom(peer.params())
    script.steps = [step.SerializeToString() for step in steps]
    script.secrets = [peer.commitment_secret(number) for number in range(len(steps))]
    return script


async def open_channels(writer: aio.Writer, scripts: list[Script]) -> None:
    answers = await asyncio.gather(*(writer.update(script.channel, script.step(0)) for script in scripts))
    for script, saved in zip(scripts, answers, strict=True):
        script.answers.append(saved.SerializeToString())


def check(script: Script) -> None:
    """Every step has an answer, with the right secret, signatures and next point."""
    peer = script.peer()
    assert len(script.answers) == len(script.steps)
    for number, saved in enumerate(map(pb.Saved.FromString, script.answers)):
        assert (saved.seq, saved.next_point) == (number, script.points[number + 1])
        assert peer.accepts_commitment(number, saved.signatures.commitment, saved.signatures.htlcs)
        if number == 0:
            assert not saved.HasField("revocation")
        else:
            assert saved.revocation.number == number - 1
            assert point_of(saved.revocation.secret) == script.points[number - 1]
