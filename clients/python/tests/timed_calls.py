"""Makes the call on each line of standard input, and prints its seconds. The Rust benchmark `waits` runs this."""

import asyncio
import inspect
import sys
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from pathlib import Path

import quorumwatch
from quorumwatch import aio, pb

EitherWriter = quorumwatch.Writer | aio.Writer


async def list_at_least(writer: EitherWriter, least: int) -> None:
    briefs = writer.channels()
    if isinstance(briefs, AsyncIterator):
        ids = [brief.channel async for brief in briefs]
    else:
        ids = [brief.channel for brief in briefs]
    assert len(ids) >= least


def parse(writer: EitherWriter, line: str) -> Callable[[], object]:
    name, *arguments = line.split()
    if name == "update":
        request = pb.UpdateRequest.FromString(bytes.fromhex(arguments[0]))
        return lambda: writer.update(request.channel, request.step)
    if name == "list":
        return partial(list_at_least, writer, int(arguments[0]))
    return partial(getattr(writer, name), *map(int, arguments))


async def main(interface: str, address: str, bundle: Path) -> None:
    writer: EitherWriter
    if interface == "asyncio":
        writer = aio.Writer(aio.connect(address, bundle))
    else:
        writer = quorumwatch.Writer(quorumwatch.connect(address, bundle))
    for line in sys.stdin:
        call = parse(writer, line)
        began = time.perf_counter()
        if inspect.isawaitable(answer := call()):
            await answer
        print(time.perf_counter() - began, flush=True)


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1], sys.argv[2], Path(sys.argv[3])))
