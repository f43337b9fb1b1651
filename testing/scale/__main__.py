"""Plays scenes of one cell among many, with every answer checked. Needs root, for a network of its own.

The replicas take the first of the cores that this may use, and the player the rest. Each stretch's line has the updates
saved, the waits in ms, the CPU for one update of the replicas and of the player in us, its packets, and the memory of
the largest replica."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from . import figures, usage
from .catalogue import SCENES
from .conditions import Conditions


def write_trace(name: str, folder: Path, args: argparse.Namespace) -> int:
    """Returns the number of nodes."""
    head, *events = map(
        json.loads, (Path(__file__).with_name("scenes") / f"{name}.scenario").read_text().splitlines()
    )
    for part in (head["full"], *events):
        if "rate" in part:
            part["rate"] = max(1, round(part["rate"] * args.load))
    head["seed"] = args.seed
    (folder / "scenario").write_text("".join(json.dumps(line) + "\n" for line in (head, *events)))
    generate = [args.program, "trace", "generate", folder / "scenario", "--out", folder / "trace.jsonl"]
    subprocess.run(generate, check=True, stderr=subprocess.DEVNULL)
    return int(head["full"].get("nodes", 1))


def await_start(player: subprocess.Popen[bytes], folder: Path) -> float:
    while player.poll() is None:
        with suppress(OSError, ValueError):
            return float(json.loads((folder / "run/player.json").read_text())["start_unix_ms"] / 1000)
        time.sleep(0.05)
    sys.exit((folder / "replay.log").read_text()[-1000:])


def play(name: str, folder: Path, args: argparse.Namespace) -> bool:
    scene, cores = SCENES[name], sorted(os.sched_getaffinity(0))
    each = scene.cores_each and (args.cores_each or scene.cores_each)
    if len(cores) <= 5 * each:
        sys.exit(f"{name} needs {5 * each} cores and some for the player, but only {len(cores)} may be used")
    nodes, conditions = write_trace(name, folder, args), Conditions(folder, cores, each)
    alone = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    pinned = ["taskset", "-c", ",".join(map(str, cores[5 * each :]))]
    replay = [args.program, "replay", folder / "trace.jsonl", "--out", folder / "run", "--window-mib", "8000"]
    environment = os.environ | (conditions.environment if each else {})
    changes, measured = {slow.at: slow for slow in scene.slow}, {}
    with (
        (folder / "replay.log").open("w") as log,
        subprocess.Popen([*alone, *pinned, *replay], env=environment, stdout=log, stderr=log) as player,
    ):
        start = await_start(player, folder)
        for at in sorted({*changes, *(end for ends in scene.stretches for end in ends)}):
            time.sleep(max(0, start + at - time.time()))
            if at in changes:
                conditions.set(changes[at])
            measured[at] = usage.measure(player.pid)
    if not (folder / "run/report.json").exists():
        sys.exit((folder / "replay.log").read_text()[-1000:])
    updates = figures.saved_updates(folder / "run", nodes)
    print(f"{name}: {figures.verdict(folder / 'run')}")
    for first, last in scene.stretches:
        print(" ", figures.stretch(updates, first, last, measured[first], measured[last], args.threads))
    for second in range(scene.stretches[-1][1] if args.seconds else 0):
        print(f"  {second:3}s {figures.waits(updates, second, second + 1)}")
    return player.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser("python -m scale", description=__doc__)
    parser.add_argument("scenes", nargs="+", choices=SCENES)
    parser.add_argument("--program", type=Path, default=Path("target/release/quorumwatch"))
    parser.add_argument("--cores-each", type=int, help="cores for each replica, in place of the scene's")
    parser.add_argument("--load", type=float, default=1, help="multiplies every rate")
    parser.add_argument(
        "--seed", type=int, default=int(time.time()), help="by default, new traffic each time"
    )
    parser.add_argument("--threads", action="store_true", help="also the CPU of each kind of thread")
    parser.add_argument("--seconds", action="store_true", help="also the waits of each second")
    parser.add_argument("--keep", action="store_true", help="leave the run's folder")
    args, kept = parser.parse_args(), []
    for name in args.scenes:
        folder = Path(tempfile.mkdtemp(prefix=f"{name}-", dir="/dev/shm"))
        try:
            kept.append(play(name, folder, args))
        finally:
            if args.keep:
                print(f"  left in {folder}")
            else:
                shutil.rmtree(folder)
    return 0 if all(kept) else 1


if __name__ == "__main__":
    sys.exit(main())
