"""Plays a pool on separate machines, with every answer checked. You run each step on the machine that it names.

  prepare   anywhere, once; then copy the folder to every machine
  control   on one machine: the simulated chain, etcd and the placer
  host      on each host, also after a reboot
  quorumwatch pool bootstrap --dir FOLDER/pool/operator
  play      on each player's machine; when all have said `ready`, write the same Unix time into each start file
  meter     on every machine
  report    on the gathered outputs

The machines need only Python, the program at the same path, and etcd on the control machine."""

import argparse
import sys
from pathlib import Path

from . import meter, player, pool, report


def stretch(text: str) -> tuple[int, int]:
    first, _, second = text.partition(":")
    return int(first), int(second)


def main() -> int:
    parser = argparse.ArgumentParser(
        "python -m scale.machines", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--program", type=Path, default=Path("target/release/quorumwatch"))
    steps = parser.add_subparsers(required=True)

    step = steps.add_parser("prepare")
    step.set_defaults(run=pool.prepare)
    step.add_argument("folder", type=Path)
    step.add_argument("--control", required=True, metavar="ADDRESS")
    step.add_argument(
        "--hosts", required=True, nargs="+", metavar="ADDRESS", help="in zones a a b b c, in turn"
    )
    step.add_argument("--cells", required=True, type=int)
    step.add_argument("--players", required=True, type=int, help="dealt out to the cells in turn")
    step.add_argument("--nodes", type=int, default=83, help="of each player")
    step.add_argument("--data", required=True, type=Path, help="each host's folder for its stores")
    step.add_argument("--witness", required=True, type=Path, help="and for its durable witnesses")
    step.add_argument("--repair-after", type=int, default=20, metavar="SECONDS")
    step.add_argument("--host-key", action="append", default=[], metavar="TOML", help="such as 'workers = 2'")

    step = steps.add_parser("control")
    step.set_defaults(run=pool.start_control)
    step.add_argument("folder", type=Path)
    step.add_argument("--out", required=True, type=Path)

    step = steps.add_parser("host")
    step.set_defaults(run=pool.start_host)
    step.add_argument("folder", type=Path)
    step.add_argument("number", type=int, help="its place in --hosts, from 0")
    step.add_argument("--out", required=True, type=Path)

    step = steps.add_parser("play")
    step.set_defaults(run=player.play)
    step.add_argument("folder", type=Path)
    what = step.add_mutually_exclusive_group(required=True)
    what.add_argument("--player", type=int, help="play this one's nodes")
    what.add_argument(
        "--scenario", type=Path, help="play a scenario of the whole pool, with a node in each cell"
    )
    step.add_argument("--channels", type=int, default=83_334)
    step.add_argument("--rates", nargs="+", type=stretch, default=[(5000, 60)], metavar="RATE:SECONDS")
    step.add_argument("--start-file", required=True, type=Path)
    step.add_argument("--work", required=True, type=Path, help="for the trace and the record")
    step.add_argument("--out", required=True, type=Path)

    step = steps.add_parser("meter")
    step.set_defaults(run=meter.run)
    step.add_argument("--out", required=True, type=Path)

    step = steps.add_parser("report")
    step.set_defaults(run=report.run)
    step.add_argument("outputs", type=Path, help="holds each machine's --out")
    step.add_argument("stretches", nargs="+", type=stretch, metavar="FIRST:LAST", help="in seconds")
    step.add_argument("--machines", action="store_true", help="also a line for each machine")
    step.add_argument("--seconds", action="store_true", help="also the waits of each second")

    args = parser.parse_args()
    args.program = args.program.absolute()
    return int(args.run(args) or 0)


if __name__ == "__main__":
    sys.exit(main())
