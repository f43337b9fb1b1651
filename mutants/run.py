#!/usr/bin/env python3
"""Weakens one safety rule at a time in a scratch copy of the source, and shows which checks notice.

Each table in this folder's TOML files is one mutant:

    fault     what goes wrong
    crate     whose src/ is edited
    edits     pairs of old and new text. The old must occur exactly once in the crate, white space aside.
    harmless  why no check can notice, for a rule that another backs up

Fails if an edit no longer applies or compiles, if a mutant survives, or if a harmless one is caught.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# A mutant can make a test wait for ever. That counts as caught.
TEST_TIMEOUT_S = 300


class StaleMutantError(Exception):
    """The source has changed under a mutant."""


@dataclass(frozen=True)
class Mutant:
    name: str
    fault: str
    crate: str
    edits: list[list[str]]
    harmless: str = ""

    def mutated(self, root: Path) -> dict[Path, str]:
        """The new contents of each file that it changes."""
        sources = {path: path.read_text() for path in (root / "crates" / self.crate / "src").rglob("*.rs")}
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
    """A copy of the workspace, kept between runs so that builds are incremental."""

    def __init__(self, folder: Path, threads: int) -> None:
        self.root = folder / "source"
        self.threads = str(threads)
        self.environment = os.environ | {
            "CARGO_TARGET_DIR": str(folder / "target"),
            "CARGO_BUILD_JOBS": self.threads,
            "RUST_TEST_THREADS": self.threads,
        }
        self.simulator = folder / "target" / "debug" / "quorumwatch-sim"
        shutil.rmtree(self.root, ignore_errors=True)
        # Fresh times, or cargo could mistake the last run's mutant for this source.
        for part in ("crates", "testing"):
            shutil.copytree(ROOT / part, self.root / part, copy_function=shutil.copy)
        for name in ["Cargo.toml", "Cargo.lock"]:
            shutil.copy(ROOT / name, self.root)

    def run(self, *command: str | Path, timeout: int | None = None) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            command,
            check=False,
            cwd=self.root,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def simulate(self, seeds: int) -> str:
        """The lowest seed that fails, with the rule that it breaks."""
        built = self.run("cargo", "build", "--package", "quorumwatch-sim")
        if built.returncode != 0:
            raise StaleMutantError(built.stderr)
        ran = self.run(self.simulator, f"--seeds={seeds}", f"--threads={self.threads}", "--max-failures=1")
        failures = [
            (int(seed), rule) for seed, rule in re.findall(r"seed (\d+) FAILED \[(.*?)\]", ran.stdout)
        ]
        if failures:
            return "seed {}: {}".format(*min(failures))
        return "" if ran.returncode == 0 else "it ends the process"

    def test(self, crate: str) -> str:
        """How many of the crate's own tests fail."""
        command = ["cargo", "test", "--no-fail-fast", "--tests", "--package", f"quorumwatch-{crate}"]
        built = self.run(*command, "--no-run")
        if built.returncode != 0:
            raise StaleMutantError(built.stderr)
        try:
            ran = self.run(*command, timeout=TEST_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            return "one hangs"
        failed = len(re.findall(r"^test \S+ \.\.\. FAILED", ran.stdout, re.MULTILINE))
        return "" if ran.returncode == 0 else f"{max(failed, 1)} fail"

    def examine(self, mutant: Mutant, seeds: int, with_tests: bool) -> tuple[str, str]:
        mutated = mutant.mutated(self.root)
        originals = {path: path.read_text() for path in mutated}
        try:
            for path, text in mutated.items():
                path.write_text(text)
            return self.simulate(seeds), self.test(mutant.crate) if with_tests else ""
        finally:
            for path, text in originals.items():
                path.write_text(text)


def load() -> list[Mutant]:
    files = [tomllib.loads(path.read_text()) for path in sorted((ROOT / "mutants").glob("*.toml"))]
    return [Mutant(name, **table) for tables in files for name, table in tables.items()]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", help="the mutants to run (default: all)")
    parser.add_argument("--check", action="store_true", help="only check that every edit still applies")
    parser.add_argument("--seeds", type=int, default=20_000, help="the most seeds to try on each mutant")
    parser.add_argument("--no-tests", action="store_true", help="run only the simulator")
    parser.add_argument("--threads", type=int, default=os.cpu_count() or 1)
    parser.add_argument("--scratch", type=Path, default=ROOT / "target" / "mutants")
    args = parser.parse_args()

    mutants = [mutant for mutant in load() if not args.names or mutant.name in args.names]
    if unknown := set(args.names) - {mutant.name for mutant in mutants}:
        parser.error(f"no such mutant: {', '.join(sorted(unknown))}")
    for mutant in mutants:
        mutant.mutated(ROOT)
    if args.check:
        print(f"all {len(mutants)} mutants apply")
        return 0

    scratch = Scratch(args.scratch.resolve(), args.threads)
    crates = [] if args.no_tests else sorted({mutant.crate for mutant in mutants})
    if failure := scratch.simulate(min(args.seeds, 200)) or "".join(map(scratch.test, crates)):
        print(f"the checks fail with no mutant: {failure}", file=sys.stderr)
        return 1
    print("| mutant | fault | simulator | the crate's tests |\n| --- | --- | --- | --- |")
    wrong = []
    for mutant in mutants:
        simulator, tests = scratch.examine(mutant, args.seeds, not args.no_tests)
        if bool(simulator or tests) == bool(mutant.harmless):
            wrong.append(mutant.name)
        missed = "harmless" if mutant.harmless else "missed"
        print(f"| {mutant.name} | {mutant.fault} | {simulator or missed} | {tests} |", flush=True)
    if wrong:
        print(f"survived, or caught though marked harmless: {' '.join(wrong)}", file=sys.stderr)
    return 1 if wrong else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except StaleMutantError as stale:
        sys.exit(f"a mutant must be brought up to date: {stale}")
