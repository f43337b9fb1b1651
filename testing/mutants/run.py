#!/usr/bin/env python3
"""Weakens one safety rule at a time in a scratch copy of the source, and shows which checks notice.

Each table in this folder's TOML files is one mutant:

    fault     what goes wrong
    crate     whose src/ is edited
    also      a second crate, if the edits span two
    edits     pairs of old and new text. The old must occur exactly once in the crate, white space aside.
    harmless  why no check can notice, for a rule that another backs up

The checks are the edited crate's tests, the simulator, and then the tests of each crate that depends on the edited one.
Fails if an edit no longer applies or compiles, if a mutant survives, or if a harmless one is caught.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# A mutant can make a check wait for ever. That counts as caught, so this is well over what any takes on 8 cores.
TIMEOUT_S = 900
SIMULATOR = "quorumwatch-sim"
# Its tests are the slowest and the first to mind a busy machine, so it is asked last.
COMMAND_LINE = "quorumwatch"


class StaleMutantError(Exception):
    """The source has changed under a mutant."""


@dataclass(frozen=True)
class Mutant:
    name: str
    fault: str
    crate: str
    edits: list[list[str]]
    harmless: str = ""
    also: str = ""

    @property
    def package(self) -> str:
        return COMMAND_LINE if self.crate == COMMAND_LINE else f"{COMMAND_LINE}-{self.crate}"

    def mutated(self, root: Path) -> dict[Path, str]:
        """The new contents of each file that it changes."""
        folders = [root / "crates" / crate / "src" for crate in (self.crate, self.also) if crate]
        sources = {path: path.read_text() for folder in folders for path in folder.rglob("*.rs")}
        changed = {}
        for old, new in self.edits:
            # Formatting may move line breaks, and add a comma before a closing bracket.
            tokens = [re.escape(token) for token in re.findall(r"\w+|\S", old)]
            pattern = re.compile(r"\s*,?\s*".join(tokens))
            found = [(path, match) for path, text in sources.items() for match in pattern.finditer(text)]
            if len(found) != 1:
                raise StaleMutantError(f"{self.name}: {old!r} occurs {len(found)} times in {self.crate}")
            path, match = found[0]
            changed[path] = sources[path] = (
                sources[path][: match.start()] + new + sources[path][match.end() :]
            )
        return changed


class Scratch:
    """A copy of the workspace. Its target folder is kept between runs, so that builds are incremental."""

    def __init__(self, folder: Path, threads: int, vendor: Path | None) -> None:
        self.root = folder / "source"
        self.threads = str(threads)
        self.environment = os.environ | {
            "CARGO_TARGET_DIR": str(folder / "target"),
            "CARGO_BUILD_JOBS": self.threads,
            "RUST_TEST_THREADS": self.threads,
        }
        self.simulator = folder / "target" / "debug" / SIMULATOR
        shutil.rmtree(self.root, ignore_errors=True)
        # Fresh times, or cargo could mistake the last run's mutant for this source.
        for part in ("crates", "testing", "traces", "docs", "deploy"):
            shutil.copytree(ROOT / part, self.root / part, copy_function=shutil.copy)
        for file in filter(Path.is_file, ROOT.glob("[A-Za-z]*")):
            shutil.copy(file, self.root)
        if vendor:
            (self.root / ".cargo").mkdir()
            config = f'[source.crates-io]\nreplace-with = "vendor"\n[source.vendor]\ndirectory = "{vendor}"\n'
            (self.root / ".cargo" / "config.toml").write_text(f"{config}[net]\noffline = true\n")

    def cargo(self, *arguments: str) -> str:
        ran = subprocess.run(
            ["cargo", *arguments],
            check=False,
            cwd=self.root,
            env=self.environment,
            capture_output=True,
            text=True,
        )
        if ran.returncode != 0:
            raise StaleMutantError(ran.stderr)
        return ran.stdout

    def failure(self, *command: str | Path) -> str | None:
        """What the command printed, if it failed or hung."""
        with subprocess.Popen(
            command,
            cwd=self.root,
            env=self.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
            start_new_session=True,
        ) as process:
            try:
                said = process.communicate(timeout=TIMEOUT_S)[0]
            except (subprocess.TimeoutExpired, KeyboardInterrupt) as stop:
                # The whole group, since cargo leaves its test running.
                os.killpg(process.pid, signal.SIGKILL)
                if isinstance(stop, KeyboardInterrupt):
                    raise
                return ""
        return None if process.returncode == 0 else said

    def dependents(self, package: str) -> list[str]:
        tree = self.cargo("tree", "--locked", "--workspace", "--invert", package, "--prefix", "none")
        names = set(re.findall(r"^quorumwatch\S*", tree, re.MULTILINE)) - {package}
        return sorted(names, key=lambda name: (name == COMMAND_LINE, name))

    def simulate(self, seeds: int) -> str:
        """The lowest seed that fails, with the rule that it breaks."""
        self.cargo("build", "--locked", "--package", SIMULATOR)
        said = self.failure(
            self.simulator, f"--seeds={seeds}", f"--threads={self.threads}", "--max-failures=1"
        )
        if said is None:
            return ""
        failures = [(int(seed), rule) for seed, rule in re.findall(r"seed (\d+) FAILED \[(.*?)\]", said)]
        return "seed {}: {}".format(*min(failures)) if failures else "the simulator hangs or dies"

    def test(self, package: str) -> str:
        """The first of the package's tests that fails."""
        arguments = ["test", "--locked", "--tests", "--package", package]
        self.cargo(*arguments, "--no-run")
        said = self.failure("cargo", *arguments)
        if said is None:
            return ""
        failed = re.findall(r"^test (\S+) .*FAILED$", said, re.MULTILINE)
        return f"{package}: {min(failed, default='a test hangs or dies')}"

    @contextmanager
    def applied(self, mutant: Mutant) -> Iterator[None]:
        mutated = mutant.mutated(self.root)
        originals = {path: path.read_text() for path in mutated}
        try:
            for path, text in mutated.items():
                path.write_text(text)
            yield
        finally:
            for path, text in originals.items():
                path.write_text(text)

    def first_to_catch(self, mutant: Mutant, seeds: int) -> str:
        dependents = self.dependents(mutant.package)
        with self.applied(mutant):
            if caught := self.test(mutant.package) or (SIMULATOR in dependents and self.simulate(seeds)):
                return caught
        for package in (package for package in dependents if package != SIMULATOR):
            with self.applied(mutant):
                caught = self.test(package)
            # These were not tried at the start, and a test that fails anyway proves nothing.
            if caught and not self.test(package):
                return caught
        return ""


def load() -> list[Mutant]:
    files = [tomllib.loads(path.read_text()) for path in sorted((ROOT / "testing/mutants").glob("*.toml"))]
    return [Mutant(name, **table) for tables in files for name, table in tables.items()]


def share(text: str) -> slice:
    """Every Mth mutant, so that each share has some of every crate."""
    number, count = map(int, text.split("/"))
    if not 1 <= number <= count:
        raise ValueError(text)
    return slice(number - 1, None, count)


def verdict(mutant: Mutant, scratch: Scratch | None, args: argparse.Namespace) -> tuple[bool, str]:
    """Whether all is as it should be, and what was seen."""
    try:
        if not scratch:
            mutant.mutated(ROOT)
            return True, "applies"
        if args.compile:
            with scratch.applied(mutant):
                scratch.cargo("check", "--locked", "--package", mutant.package)
            return True, "compiles"
        caught = scratch.first_to_catch(mutant, args.seeds)
    except StaleMutantError as stale:
        print(f"{mutant.name} must be brought up to date: {stale}", file=sys.stderr)
        return False, "STALE"
    return bool(caught) != bool(mutant.harmless), caught or ("harmless" if mutant.harmless else "SURVIVED")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", help="the mutants to run (default: all)")
    parser.add_argument("--part", type=share, default="1/1", metavar="N/M", help="run the Nth of M shares")
    parser.add_argument("--check", action="store_true", help="only check that every edit still applies")
    parser.add_argument("--compile", action="store_true", help="only check that every mutant compiles")
    parser.add_argument("--seeds", type=int, default=20_000, help="the most seeds to try on each mutant")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--scratch", type=Path, default=ROOT / "target" / "mutants", help="kept between runs")
    parser.add_argument("--vendor", type=Path, help="build offline, from this folder of `cargo vendor`")
    args = parser.parse_args()

    mutants = [mutant for mutant in load() if not args.names or mutant.name in args.names]
    if unknown := set(args.names) - {mutant.name for mutant in mutants}:
        parser.error(f"no such mutant: {', '.join(sorted(unknown))}")
    mutants = mutants[args.part]
    vendor = args.vendor and args.vendor.resolve()
    scratch = None if args.check else Scratch(args.scratch.resolve(), args.threads, vendor)
    if scratch and not args.compile:
        packages = sorted({mutant.package for mutant in mutants})
        if failure := scratch.simulate(min(args.seeds, 200)) or " ".join(
            filter(None, map(scratch.test, packages))
        ):
            print(f"the checks fail with no mutant: {failure}", file=sys.stderr)
            return 1
        print("| mutant | fault | caught by |\n| --- | --- | --- |")
    wrong = []
    for mutant in mutants:
        is_right, seen = verdict(mutant, scratch, args)
        if not is_right:
            wrong.append(mutant.name)
        if scratch:
            print(f"| {mutant.name} | {mutant.fault} | {seen} |", flush=True)
    print(f"{len(mutants) - len(wrong)} of {len(mutants)} mutants are as they should be")
    if wrong:
        print(f"stale, survived, or caught though marked harmless: {' '.join(wrong)}", file=sys.stderr)
    return 1 if wrong else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except StaleMutantError as error:
        sys.exit(f"the source does not build with no mutant: {error}")
