"""Plays one trace from an agreed moment, and boils its record down to the waits of each second."""

import argparse
import base64
import json
import math
import os
import random
import struct
import subprocess
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

from .. import figures

# Waits are rounded up to a power of this.
STEP = 1.02
# `replay` funds the channels' closes. This covers their pending HTLCs too, as `status` would recommend.
TOP_UP_COINS, TOP_UP_SAT = 250, 30_000_000
LOGIN = {"Authorization": "Basic " + base64.b64encode(b"player:").decode()}


def scenario(nodes: int, channels: int, rates: list[tuple[int, int]]) -> str:
    size = {"channels": channels, "nodes": nodes, "rate": rates[0][0], "seconds": sum(s for _, s in rates)}
    lines: list[object] = [
        {"scenario": "A cell's load", "seed": random.getrandbits(32), "ci": size, "full": size}
    ]
    second = 0
    for (_, seconds), (rate, _) in pairwise(rates):
        second += seconds
        lines.append({"t": 1000 * second, "op": "rate", "rate": rate})
    return "".join(json.dumps(line) + "\n" for line in lines)


def top_up(bundle: Path, run: Path) -> None:
    with (run / "coins.jsonl").open() as coins:
        script = bytes.fromhex(json.loads(next(coins))["script"])
    outputs = (struct.pack("<QB", TOP_UP_SAT, len(script)) + script) * TOP_UP_COINS
    payment = struct.pack("<IB32sIBIB", 2, 1, os.urandom(32), 0, 0, 0, TOP_UP_COINS) + outputs + bytes(4)
    url = tomllib.loads((bundle / "cluster.toml").read_text())["chain"]["url"]
    for method, parameter in (("sim_deposit", payment.hex()), ("sim_mine", 1)):
        call = json.dumps({"jsonrpc": "2.0", "id": 0, "method": method, "params": [parameter]}).encode()
        with urllib.request.urlopen(urllib.request.Request(url, call, LOGIN)) as answer:
            assert not (error := json.load(answer).get("error")), error


def await_start(file: Path) -> float:
    while True:
        with suppress(OSError, ValueError):
            start = float(file.read_text())
            time.sleep(max(0, start - time.time()))
            return start
        time.sleep(0.2)


def digest(run: Path, start: float) -> dict[str, object]:
    waits: dict[int, Counter[int]] = defaultdict(Counter)
    saved: Counter[int] = Counter()
    for update in figures.saved_updates(run, 1):
        waits[int(update.due_s)][
            math.ceil(math.log(max(1e-3, 1000 * (update.saved_s - update.due_s)), STEP))
        ] += 1
        saved[int(update.saved_s)] += 1
    account = json.loads((run / "player.json").read_text())
    return {
        "start": start,
        "verdict": figures.verdict(run),
        "player": account,
        "waits": waits,
        "saved": saved,
    }


def play(args: argparse.Namespace) -> int:
    for folder in (args.work, args.out):
        folder.mkdir(parents=True, exist_ok=True)
    trace, run, bundle = args.work / "trace.jsonl", args.work / "run", args.folder / "pool"
    if not args.scenario:
        nodes = sorted((args.folder / f"player{args.player}").glob("player*"))
        args.scenario, bundle = args.work / "scenario", nodes[0]
        args.scenario.write_text(scenario(len(nodes), args.channels, args.rates))
    subprocess.run([args.program, "trace", "generate", args.scenario, "--out", trace], check=True)
    replay = [
        args.program,
        "replay",
        trace,
        "--out",
        run,
        "--cluster",
        bundle,
        "--hold",
        "--window-mib",
        "20000",
    ]
    start = 0.0
    with subprocess.Popen(
        replay, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as player:
        assert player.stdin and player.stdout
        for line in player.stdout:
            print(line, end="", flush=True)
            if line.startswith("holding the clock"):
                if args.player is not None:
                    top_up(bundle, run)
                print("ready", flush=True)
                start = await_start(args.start_file)
                print(file=player.stdin, flush=True)
    name = "waits.json" if args.player is not None else "scenario.json"
    (args.out / name).write_text(json.dumps(digest(run, start)))
    print("done", figures.verdict(run))
    return player.returncode
