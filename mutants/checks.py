"""Builds a scratch copy of the workspace, and runs its tests and seeds one at a time."""

import json
import os
import re
import signal
import subprocess
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from edits import ROOT, Files, StaleMutantError

SIMULATOR = "quorumwatch-sim"
KINDS_OF_RUN = ["", "--sieges", "--sieges --short-wallet", "--payers", "--restores", "--moves"]
SEEDS_IN_A_CHECK = 25
# The simulator's are seeds, and the model's other tests run none of the product.
TESTS_OUTSIDE_CRATES = ["conformance"]


@dataclass(frozen=True)
class Outcome:
    verdict: str  # passed, failed, hung, or marked: failed at an open bug's mark
    seconds: float
    reached: list[str]
    complaint: str


@dataclass(frozen=True)
class Check:
    """One test, or a few seeds."""

    name: str
    folder: Path
    command: tuple[str, ...]

    def run(self, mutant: str, limit_s: float) -> Outcome:
        with tempfile.TemporaryDirectory() as folder, open(f"{folder}/said", "w+", errors="replace") as said:
            reached, began = Path(folder) / "reached", time.monotonic()
            reached.touch()
            switch = {"MUTANT": mutant, "MUTANTS_REACHED": str(reached)}
            process = subprocess.Popen(
                # A mutant can loop and allocate for ever.
                ["prlimit", f"--data={8 << 30}", *self.command],
                cwd=self.folder,
                env=os.environ | switch | {"TMPDIR": folder, "RUST_BACKTRACE": "0"},
                stdin=subprocess.DEVNULL,
                stdout=said,
                stderr=said,
                process_group=0,
            )
            try:
                verdict = "failed" if process.wait(limit_s) else "passed"
            except subprocess.TimeoutExpired:
                verdict = "hung"
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait()
            said.seek(0)
            text = said.read()
            found = re.search(r"panicked at.*|seed \d+ FAILED.*|\nfailures:.*", text, re.DOTALL)
            complaint = "" if verdict == "passed" else found[0][:600] if found else text[-600:]
            if "the open bug" in complaint:
                verdict = "marked"
            return Outcome(verdict, time.monotonic() - began, [*{*reached.read_text().split()}], complaint)


class Scratch:
    """A copy of the workspace, which is kept between runs so that builds are incremental."""

    def __init__(self, folder: Path, threads: int) -> None:
        self.root, self.target, self.threads = folder / "source", folder / "target", threads
        listed = subprocess.check_output(
            ["git", "ls-files", "-co", "--exclude-standard"], cwd=ROOT, text=True
        )
        # Read once, so that the workspace can be edited during a run.
        paths = filter(Path.is_file, map(ROOT.joinpath, listed.splitlines()))
        self.originals = {path: (path.read_bytes(), path.stat().st_mode) for path in paths}

    def write(self, edited: Files) -> None:
        """Touches only the files that differ, since cargo goes by their times."""
        copies = {self.root / path.relative_to(ROOT): path for path in self.originals}
        for stale in set(filter(Path.is_file, self.root.rglob("*"))) - copies.keys():
            stale.unlink()
        for copy, path in copies.items():
            original, mode = self.originals[path]
            wanted = edited[path].encode() if path in edited else original
            if not copy.exists() or copy.read_bytes() != wanted:
                copy.parent.mkdir(parents=True, exist_ok=True)
                copy.write_bytes(wanted)
                copy.chmod(mode)

    def cargo(self, *arguments: str) -> str:
        environment = os.environ | {
            "CARGO_TARGET_DIR": str(self.target),
            "CARGO_BUILD_JOBS": str(self.threads),
        }
        command = ["cargo", *arguments, "--locked"]
        ran = subprocess.run(
            command, check=False, cwd=self.root, env=environment, capture_output=True, text=True
        )
        if ran.returncode != 0:
            errors = re.findall(r"^error.*?(?=^warning|\Z)", ran.stderr, re.DOTALL | re.MULTILINE)
            raise StaleMutantError(f"{self.root} does not build:\n{''.join(errors)}")
        return ran.stdout

    def suites(self, crate: str = "*") -> set[str]:
        """The test targets of one crate, or all that can meet a mutant. `lib` stands for all unit tests."""
        packages = json.loads(self.cargo("metadata", "--no-deps", "--format-version=1"))["packages"]
        products = [each for each in packages if Path(each["manifest_path"]).match(f"crates/{crate}/*")]
        tests = {
            target["name"] for each in products for target in each["targets"] if target["kind"] == ["test"]
        }
        return {"lib", *tests, *(TESTS_OUTSIDE_CRATES if crate == "*" else [])}

    def tests(self, suites: set[str]) -> list[Check]:
        wanted = ["--lib" if suite == "lib" else f"--test={suite}" for suite in suites]
        built = self.cargo(
            "test", "--workspace", "--no-run", "--message-format=json-render-diagnostics", *wanted
        )
        checks = []
        for artifact in map(json.loads, built.splitlines()):
            if (program := artifact.get("executable")) and artifact["profile"]["test"]:
                folder = Path(artifact["manifest_path"]).parent
                suite = artifact["target"]["name"] if artifact["target"]["kind"] == ["test"] else "lib"
                if suite != "lib" or folder.parent.name == "crates":
                    listed = subprocess.check_output([program, "--list"], cwd=folder, text=True)
                    for test in re.findall(r"^(\S+): test$", listed, re.MULTILINE):
                        checks.append(
                            Check(f"{folder.name}/{suite} {test}", folder, (program, "--exact", test))
                        )
        return checks

    def seeds(self, count: int) -> list[Check]:
        # Built for its tests, it has their features, and so shares their libraries.
        self.cargo("test", "--workspace", "--no-run", "--test=seeds")
        program = (str(self.target / "debug" / SIMULATOR), "--threads=1", "--max-failures=1")
        runs = [
            f"{kind} --from {first} --seeds {SEEDS_IN_A_CHECK}".strip()
            for first in range(0, count, SEEDS_IN_A_CHECK)
            for kind in KINDS_OF_RUN
        ]
        return [Check(f"sim/seeds {run}", self.root, (*program, *run.split())) for run in runs]
