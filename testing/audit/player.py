"""The sixth machine of a run on separate machines: plans the run, plays it, and collects the faults."""

import argparse
import json
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

from audit import diaries, probes, schedule
from audit.generate import Shape, generate
from audit.host import NOTES_PORT, WITNESS
from audit.operating import Operator
from audit.record import Line, read_lines

CHAIN_PORT = 8443
ZONES = "aabbc"
SWEEP_ADDRESS = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
# Traffic outlasts the faults by this much, since the last rejoin must show.
SLACK_S = 30


def plan(args: argparse.Namespace) -> None:
    """Writes the bundles and the schedule, and prints the faults that the hosts cannot make."""
    layout = f'version = 1\nnetwork = "regtest"\nsweep_address = "{SWEEP_ADDRESS}"\n'
    layout += f'[chain]\nurl = "http://{args.hosts[-1]}:{CHAIN_PORT}"\n'
    for host, zone in zip(args.hosts, ZONES, strict=False):
        layout += f'[[replica]]\naddress = "{host}:9750"\nzone = "{zone}"\n'
        layout += f'data = "{args.disk}/data"\nwitness = "{WITNESS}"\n'
    args.plan.mkdir(parents=True)
    (args.plan / "layout.toml").write_text(layout)
    init = [args.binary, "init", args.plan / "cluster", "--layout", args.plan / "layout.toml"]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
    faults = schedule.draw(args.seed, schedule.SHORT if args.short else schedule.LONG, args.gap_s)
    settings = {
        name: getattr(args, name) for name in ("hosts", "disk", "seed", "rate", "nodes", "start_file")
    }
    (args.plan / "plan.json").write_text(json.dumps(settings | {"faults": faults}))
    for fault in (fault for fault in faults if fault["op"] in schedule.OUTSIDE):
        print(json.dumps(fault))


def _settings(args: argparse.Namespace) -> Line:
    return dict(json.loads((args.plan / "plan.json").read_text()))


def trace(args: argparse.Namespace) -> None:
    """Prints the trace. It has closes, cheats, reorgs, fee spikes, five mempools and restarts of the client."""
    settings = _settings(args)
    storm_ms = (settings["faults"][-1]["s"] + SLACK_S) * 1000
    shape = Shape(
        40_000,
        settings["rate"],
        storm_ms,
        block_ms=4000,
        scale=50,
        crowd=10_000,
        mempools=True,
        nodes=settings["nodes"],
    )
    for event in generate(settings["seed"], shape, has_outside_faults=True):
        print(json.dumps(event))


def play(args: argparse.Namespace) -> None:
    """Prepares the traffic, and holds it until the start file appears."""
    settings, cluster, run = _settings(args), args.plan / "cluster", args.out
    hosts, own = settings["hosts"], run.with_suffix(".diary")
    diary = probes.Diary(own)
    probes.start(len(hosts) - 1, hosts, diary)
    address = f"{socket.gethostbyname(hosts[-1])}:{CHAIN_PORT}"
    chain = subprocess.Popen([args.binary, "chain", "--listen", address])
    operator = Operator(args.binary, cluster / "operator", diary)
    start_file = Path(settings["start_file"])
    threading.Thread(target=operator.follow, args=[settings["faults"], start_file], daemon=True).start()
    try:
        subprocess.run([args.binary, "bootstrap", "--dir", cluster / "operator"], check=True)
        threading.Thread(target=operator.answer_status, daemon=True).start()
        options = ["--cluster", cluster / "node", "--settle", "--window-mib", "20000", "--hold"]
        command = [args.binary, "replay", args.trace, "--out", run, *options]
        with subprocess.Popen(command, stdin=subprocess.PIPE) as replay:
            while replay.poll() is None and not start_file.exists():
                time.sleep(0.01)
            # Its own verdict knows of no outside fault, so its exit status is of no use.
            replay.communicate(b"\n")
    finally:
        chain.kill()

    notes = []
    (run / "logs").mkdir(exist_ok=True)
    fetch = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
    for replica, host in enumerate(hosts[:-1]):
        for name, suffix in [("replica.log", "log"), ("diary.jsonl", "diary")]:
            with fetch(f"http://{host}:{NOTES_PORT}/{name}") as file:
                (run / "logs" / f"replica{replica}.{suffix}").write_bytes(file.read())
        notes.append(list(read_lines(run / "logs" / f"replica{replica}.diary")))
    start_ms = next(read_lines(run / "player.json"))["start_unix_ms"]
    faults = [*read_lines(run / "faults.jsonl"), *diaries.faults([*notes, list(read_lines(own))], start_ms)]
    (run / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    planning, tracing, playing = parsers = [
        commands.add_parser(command.__name__, help=command.__doc__) for command in (plan, trace, play)
    ]
    for command, subparser in zip((plan, trace, play), parsers, strict=True):
        subparser.set_defaults(command=command)
        if subparser is not tracing:
            subparser.add_argument("binary", type=Path)
        subparser.add_argument("plan", type=Path, help="a folder, to be copied to every machine")
    planning.add_argument("--hosts", nargs=6, required=True, help="the five replicas', then the player's")
    planning.add_argument("--disk", required=True, help="where each replica has a file system of its own")
    planning.add_argument("--seed", type=int, required=True)
    planning.add_argument("--rate", type=int, default=3000, help="updates a second")
    planning.add_argument("--nodes", type=int, default=1, help="writers that share the channels")
    planning.add_argument("--start-file", required=True, help="a machine's schedule begins when this appears")
    planning.add_argument("--short", action="store_true", help="nine acts in place of fifteen")
    planning.add_argument("--gap-s", type=float, default=8, help="between two acts, for rejoins to end")
    playing.add_argument("trace", type=Path)
    playing.add_argument("out", type=Path, help="the record's folder")
    args = parser.parse_args()
    args.command(args)


if __name__ == "__main__":
    main()
