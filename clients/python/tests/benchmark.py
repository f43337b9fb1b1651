"""Whether one process holds a rate through the asyncio writer.

The load is open-loop, so a wait counts from when its update was due. Each update has two HTLCs, and is followed
by the peer's revocation. Without --dir, this starts a cluster and a gateway from the program in $QUORUMWATCH.
"""

import argparse
import asyncio
import gc
import multiprocessing
import tempfile
import time
from collections import Counter
from concurrent.futures import Executor, ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import traffic
from conftest import Cluster
from quorumwatch import aio
from traffic import Script


async def play(writer: aio.Writer, scripts: list[Script], arrivals: list[tuple[float, int]]) -> list[float]:
    waits: list[float] = []

    async def update(script: Script, number: int, due: float) -> None:
        saved = await writer.update(script.channel, script.step(number), follows=number - 1)
        waits.append(time.monotonic() - due)
        script.answers.append(saved.SerializeToString())
        await writer.save_facts(script.channel, revocations=[script.revocation(number - 1)])

    numbers, started = [0] * len(scripts), time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        for offset, index in arrivals:
            if (early := started + offset - time.monotonic()) > 0:
                await asyncio.sleep(early)
            numbers[index] += 1
            tasks.create_task(update(scripts[index], numbers[index], started + offset))
    return waits


async def measure(args: argparse.Namespace, rate: int, cores: Executor) -> None:
    arrivals = traffic.arrivals(rate, args.seconds, args.channels, args.seed)
    async with aio.connect(args.gateway, args.dir) as link:
        writer = aio.Writer(link)
        updates = Counter(index for _, index in arrivals)
        scripts = await traffic.unsigned_scripts(writer, args.channels, updates)
        scripts = list(cores.map(traffic.signed, scripts, chunksize=4))
        await traffic.open_channels(writer, scripts)
        # As a node should after it has loaded its channels: a full collection of them stops the event loop.
        gc.collect()
        gc.freeze()
        started, cpu = time.monotonic(), time.process_time()
        waits = sorted(await play(writer, scripts, arrivals))
        seconds, cpu = time.monotonic() - started, time.process_time() - cpu
    list(cores.map(traffic.check, scripts, chunksize=4))
    p50, p99, longest = (1000 * waits[int(share * (len(waits) - 1))] for share in (0.5, 0.99, 1))
    print(
        f"{len(waits) / seconds:.0f} of {rate} updates a second, all right: "
        f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, longest {longest:.0f} ms, {cpu / seconds:.2f} cores",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, help="the node's bundle, for a gateway that is running")
    parser.add_argument("--gateway", default="127.0.0.1:9770")
    parser.add_argument("--rate", type=int, nargs="+", default=[3_000, 6_000])
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--channels", type=int, default=40_000)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    # gRPC's threads do not survive a fork.
    with (
        ExitStack() as cleanup,
        ProcessPoolExecutor(mp_context=multiprocessing.get_context("spawn")) as cores,
    ):
        if args.dir is None:
            cluster = Cluster(Path(cleanup.enter_context(tempfile.TemporaryDirectory())), cleanup)
            cluster.start_gateway()
            args.dir, args.gateway = cluster.folder / "node", cluster.gateway_address
        for rate in args.rate:
            asyncio.run(measure(args, rate, cores))


if __name__ == "__main__":
    main()
