#!/usr/bin/env python3
"""Weakens one safety rule at a time in a scratch copy of the source, and shows which check notices.

Each table in this folder's TOML files is one mutant:

    fault     what goes wrong
    crate     whose src/ is edited
    also      a second crate, if the edits span two
    edits     pairs of old and new text. The old must occur exactly once in the crate, white space aside.
    harmless  why no check can notice, for a rule that another backs up

A check catches a mutant if it fails twice with it, and passes without. A hang is no catch, nor is an open bug's mark.
caught.tsv remembers that check, which the next run tries first.
Fails if an edit no longer applies or compiles, if a mutant survives, or if a harmless one is caught.
"""

import argparse
import json
import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import cache, partial
from itertools import accumulate, compress, repeat
from operator import itemgetter
from pathlib import Path
from threading import Lock
from typing import TypeVar

from checks import Check, Outcome, Scratch
from edits import ROOT, Mutant, StaleMutantError, bodies, load, mutated, switched

CATCHERS = ROOT / "mutants" / "caught.tsv"
LONGEST_CHECK_S = 300
# A test gives up waiting after two minutes, and that is a failure.
LONGEST_WAIT_S = 150
Job = TypeVar("Job")


def catchers() -> dict[str, str]:
    CATCHERS.touch()
    return dict(line.split("\t") for line in CATCHERS.read_text().splitlines())


@cache
def stems(text: str) -> set[str]:
    return {word[:5] for word in re.findall(r"[a-z]{4,}", text.lower())}


def promise(mutant: Mutant, check: Check) -> float:
    """A guess at the odds of a catch. A test is usually named after its rule, and the first seeds catch many."""
    if first := re.search(r"^sim/.*--from (\d+)", check.name):
        return 1000 / (int(first[1]) + 10)
    files = " ".join(path.stem for path in mutated(mutant))
    return 4.0 ** len(stems(f"{mutant.name} {mutant.fault} {files}") & stems(check.name))


class Search:
    """Looks for a check that catches each mutant."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.lock = args, Lock()
        self.scratch = Scratch(args.scratch.resolve(), args.threads)
        self.catchers = catchers()
        self.caught: set[Mutant] = set()
        # A pass holds until its program is built again, so a run that was stopped goes on where it was.
        self.log = args.scratch / "outcomes.jsonl"
        self.log.parent.mkdir(parents=True, exist_ok=True)
        self.log.touch()
        logged = map(json.loads, self.log.read_text().splitlines())
        self.passes = {tuple(key): Outcome(**seen) for key, seen in logged if seen["verdict"] == "passed"}

    def each(self, work: Callable[[Job], object], jobs: Iterable[Job]) -> None:
        with ThreadPoolExecutor(self.args.threads) as pool:
            list(pool.map(work, jobs))

    @staticmethod
    def key(check: Check, mutant: str = "") -> tuple[str, str, int]:
        return mutant, check.name, Path(check.command[0]).stat().st_mtime_ns

    def run(self, check: Check, mutant: str = "") -> str:
        usual = self.passes.get(self.key(check))
        outcome = check.run(mutant, LONGEST_WAIT_S + 5 * usual.seconds if usual else LONGEST_CHECK_S)
        with self.lock, self.log.open("a") as log:
            print(json.dumps([self.key(check, mutant), asdict(outcome)]), file=log)
            if outcome.verdict == "passed":
                self.passes[self.key(check, mutant)] = outcome
        return outcome.verdict

    def record(self, mutant: Mutant, check: Check) -> None:
        with self.lock:
            if mutant not in self.caught:
                self.caught.add(mutant)
                rows = sorted((catchers() | {mutant.name: check.name}).items())
                CATCHERS.write_text("".join(f"{name}\t{by}\n" for name, by in rows))
                print(f"{mutant.name}\t{check.name}", flush=True)

    def attempt(self, pair: tuple[Mutant, Check]) -> None:
        mutant, check = pair
        turns = [(mutant.name, "failed"), ("", "passed"), (mutant.name, "failed")]
        if self.key(check, mutant.name) not in self.passes and all(
            mutant not in self.caught and self.run(check, name) == verdict for name, verdict in turns
        ):
            self.record(mutant, check)

    def sweep(self, mutants: list[Mutant], checks: list[Check]) -> None:
        """Gives each mutant an equal share of the time, for the checks that call a function which it edits."""
        self.each(self.run, [check for check in checks if self.key(check) not in self.passes])
        usual = {check: outcome for check in checks if (outcome := self.passes.get(self.key(check)))}
        for check in set(checks) - usual.keys():
            print(f"left out, since it fails with no mutant: {check.name}", file=sys.stderr)
        turns: list[tuple[float, tuple[Mutant, Check]]] = []
        for mutant in mutants:
            costs = {
                check: seen.seconds + 0.05 for check, seen in usual.items() if mutant.name in seen.reached
            }
            ranks = {check: cost / promise(mutant, check) for check, cost in costs.items()}
            order = sorted(ranks, key=ranks.__getitem__)
            turns += zip(accumulate(map(costs.__getitem__, order)), zip(repeat(mutant), order), strict=True)
        self.each(self.attempt, [pair for _, pair in sorted(turns, key=itemgetter(0))])

    def together(self, mutants: list[Mutant]) -> None:
        """One build serves every mutant that edits only the bodies of functions."""
        self.scratch.write(switched([mutant for mutant in load() if bodies(mutant)]))
        tests, seeds = self.scratch.tests(self.scratch.suites()), self.scratch.seeds(self.args.seeds)
        named = {check.name: check for check in tests + seeds}
        last = [(mutant, self.catchers.get(mutant.name, "")) for mutant in mutants]
        self.each(self.attempt, [(mutant, named[name]) for mutant, name in last if name in named])
        if rest := [mutant for mutant in mutants if mutant not in self.caught]:
            self.sweep(rest, [check for name, check in named.items() if re.search(self.args.only, name)])

    def suspects(self, mutant: Mutant) -> Iterator[tuple[Check, Callable[[], list[Check]]]]:
        """Each check that fails twice in a build of this mutant alone, and how to build that check again."""
        self.scratch.write(mutated(mutant))
        last = self.catchers.get(mutant.name, "")
        suites = self.scratch.suites()
        own = self.scratch.suites(mutant.crate)
        order = sorted(suites, key=lambda suite: (f"/{suite} " not in last, suite not in own, suite == "lib"))
        builds = [partial(self.scratch.tests, {suite}) for suite in order]
        seeds = partial(self.scratch.seeds, self.args.seeds)
        builds.insert(0 if last.startswith("sim/") else len(own), seeds)

        def fails(check: Check) -> bool:
            return all(self.run(check, mutant.name) == "failed" for _ in range(2))

        for build in builds:
            self.scratch.write(mutated(mutant))
            checks = [check for check in build() if re.search(self.args.only, check.name)]
            checks.sort(key=lambda check: (check.name != last, -promise(mutant, check)))
            while checks:
                with ThreadPoolExecutor(self.args.threads) as pool:
                    found = next(compress(checks, pool.map(fails, checks)), None)
                    pool.shutdown(cancel_futures=True)
                if not found:
                    break
                yield found, build
                checks = checks[checks.index(found) + 1 :]
                self.scratch.write(mutated(mutant))
                build()

    def alone(self, mutant: Mutant) -> None:
        for check, build in self.suspects(mutant):
            self.scratch.write({})
            build()
            if self.run(check) == "passed":
                self.record(mutant, check)
                return


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", help="the mutants to run (default: all)")
    parser.add_argument("--check", action="store_true", help="only check that every edit still applies")
    parser.add_argument("--only", default="", metavar="PATTERN", help="search only the checks so named")
    parser.add_argument("--seeds", type=int, default=1_000, help="how many of each kind of run to search")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--scratch", type=Path, default=ROOT / "target" / "mutants", help="kept between runs")
    args = parser.parse_args()

    mutants = [mutant for mutant in load() if not args.names or mutant.name in args.names]
    if unknown := set(args.names) - {mutant.name for mutant in mutants}:
        parser.error(f"no such mutant: {', '.join(sorted(unknown))}")
    stale = []
    for mutant in mutants:
        try:
            mutated(mutant)
        except StaleMutantError as error:
            stale.append(str(error))
    if stale:
        raise StaleMutantError("\n".join(stale))
    if args.check:
        print(f"all {len(mutants)} mutants apply")
        return 0

    search = Search(args)
    if together := [mutant for mutant in mutants if bodies(mutant)]:
        search.together(together)
    for mutant in mutants:
        if mutant not in together:
            search.alone(mutant)
    wrong = [mutant.name for mutant in mutants if (mutant in search.caught) == bool(mutant.harmless)]
    print(f"{len(mutants) - len(wrong)} of {len(mutants)} mutants are as they should be")
    if wrong:
        print(f"survived, or caught though marked harmless: {' '.join(wrong)}", file=sys.stderr)
    return 1 if wrong else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except StaleMutantError as error:
        sys.exit(f"a mutant must be brought up to date:\n{error}")
