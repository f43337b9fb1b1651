#!/usr/bin/env python3
"""Prints what one idle replica costs in each build: its share of a core, and how often its threads wake.

    scripts/idle_cost.py old=/path/to/quorumwatch new=target/release/quorumwatch

Each build opens its channels in a cluster of its own, whose writer stays connected. All are measured at the same time.
"""

import argparse
import collections
import statistics
import tempfile
import time
from pathlib import Path

from update_cost import Build, Plan, descendants, usage

REPLICAS = 5


def usage_of_replicas(build: Build) -> collections.Counter[str]:
    def is_replica(pid: int) -> bool:
        return "replica" in Path(f"/proc/{pid}/cmdline").read_text().split("\0")

    return usage("replicas", filter(is_replica, descendants(build.player.pid)))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("builds", nargs="+", metavar="LABEL=PROGRAM")
    parser.add_argument("--channels", default="40000")
    parser.add_argument("--settle", type=float, default=10, help="seconds before the measurement")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--dir", default="/var/tmp")
    options = parser.parse_args()
    commands = dict(build.split("=", 1) for build in options.builds)
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        plan = Plan([100], 0.2, len(commands), ["--channels", options.channels], Path(folder))
        builds = [Build(command, plan, place) for place, command in enumerate(commands.values())]
        time.sleep(options.settle)
        for _ in range(options.seconds):
            before = [usage_of_replicas(build) for build in builds]
            time.sleep(1)
            for build, earlier in zip(builds, before, strict=True):
                build.used.append(usage_of_replicas(build) - earlier)
        for label, build in zip(commands, builds, strict=True):
            names = sorted({name for second in build.used for name in second})
            mean = {name: statistics.mean(second[name] for second in build.used) for name in names}
            threads = [name for name in names if name.startswith("replicas:") and mean[name] > 2e5]
            wakes = mean["replicas switches"] / 1000 / REPLICAS
            parts = " ".join(f"{name.split(':', 1)[1]} {mean[name] / 1e7 / REPLICAS:.2f}" for name in threads)
            print(
                f"{label}: {mean['replicas'] / 1e7 / REPLICAS:.2f}% of a core ({parts}), {wakes:.0f} wakes/s"
            )
            build.start()
        for build in builds:
            build.player.communicate()


if __name__ == "__main__":
    main()
