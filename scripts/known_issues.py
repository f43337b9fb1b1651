#!/usr/bin/env python3
"""Writes docs/known-issues.md, and the README's count of them, from the open bugs in journal/bugs."""

import argparse
import re
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# Worst first, with what such a bug can do.
HARMS = {
    "revoked state": "publish a revoked state",
    "lost data": "lose data",
    "money": "lose money",
    "late penalty": "punish late",
    "wrong answer": "give a wrong answer",
    "security": "weaken security",
    "stops": "stop work or close a channel needlessly",
    "minor": "break a lesser promise",
}
INTRODUCTION = """# Known issues

Worst first. Each has a test that is [expected to fail](testing.md#open-bugs), unless it says otherwise. Its link gives the cause and what was tried.
What no design can fix is a limit, and is stated with [the promises](promises.md) or [on chain](on-chain.md#limits).
"""
# A bug that was only "seen" is open too, but no test reproduces it.
STATES = ("open", "seen", "fixed", "limit")
COUNT = "[Open bugs](docs/known-issues.md): "
MARK = re.compile(r'expect_(?:failure|race)!?\(\s*"([a-z0-9-]+)"')


@dataclass(frozen=True)
class Bug:
    name: str
    title: str
    harm: str
    has_test: bool


def open_bugs() -> list[Bug]:
    bugs = []
    for path in sorted(ROOT.glob("journal/bugs/*.md")):
        text = path.read_text()
        fields = dict(re.findall(r"^- (State|Harm): (.*)$", text, re.MULTILINE))
        if fields.get("State") not in STATES or fields.get("Harm") not in HARMS:
            raise SystemExit(f"{path} needs a State out of {list(STATES)}, and a Harm out of {list(HARMS)}")
        if fields["State"] in ("open", "seen"):
            title = text.splitlines()[0].removeprefix("# ")
            bugs.append(Bug(path.stem, title, fields["Harm"], has_test=fields["State"] == "open"))
    return bugs


def marked_in_tests() -> set[str]:
    folders = [ROOT / name for name in ("audit", "clients", "crates", "faults", "testing")]
    sources = [path for folder in folders for kind in ("*.rs", "*.py") for path in folder.rglob(kind)]
    texts = [path.read_text() for path in sources if "open-bug" not in path.relative_to(ROOT).parts]
    return {name for text in texts for name in MARK.findall(text)}


def pages(bugs: list[Bug]) -> dict[Path, str]:
    page, counts = INTRODUCTION, []
    for harm, deed in HARMS.items():
        if lines := [
            f"- [{bug.title}](../journal/bugs/{bug.name}.md).{'' if bug.has_test else ' No test reproduces it.'}\n"
            for bug in bugs
            if bug.harm == harm
        ]:
            page += f"\n## Bugs that can {deed}\n\n" + "".join(lines)
            counts.append(f"{len(lines)} can {deed}")
    readme = ROOT / "README.md"
    counted = re.sub(re.escape(COUNT) + ".*", f"{COUNT}{', '.join(counts) or 'none'}.", readme.read_text())
    return {ROOT / "docs/known-issues.md": page, readme: counted}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="write nothing, and check the tests' marks too")
    checks, bugs = parser.parse_args().check, open_bugs()
    for path, text in pages(bugs).items():
        if not checks:
            path.write_text(text)
        elif path.read_text() != text:
            raise SystemExit(f"{path} is out of date: run scripts/known_issues.py")
    if checks and (odd := marked_in_tests() ^ {bug.name for bug in bugs if bug.has_test}):
        raise SystemExit(f"open with no marked test, or marked and not open: {sorted(odd)}")


if __name__ == "__main__":
    main()
