#!/usr/bin/env python3
"""Writes the README's last section from the open bugs and the limits in journal/bugs."""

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
# A limit with one of these harms neither loses money nor breaks a main promise.
LESSER_HARMS = ("stops", "minor")
STATES = ("open", "seen", "fixed", "limit")
HEADING = "## Known issues\n"
INTRODUCTION = """
Open bugs, worst first. Each has a test that is [expected to fail](docs/testing.md#open-bugs), and its link gives the cause and what was tried.
"""
SEEN = "Seen in large or starved runs, with no test yet"
LIMITS = "Limits that can lose money or break a promise"
MARK = re.compile(r'expect_(?:failure|race|wrong)!?\(\s*"([a-z0-9-]+)"')


@dataclass(frozen=True)
class Bug:
    name: str
    title: str
    state: str
    harm: str


def read_bugs() -> list[Bug]:
    bugs = []
    for path in sorted(ROOT.glob("journal/bugs/*.md")):
        text = path.read_text()
        fields = dict(re.findall(r"^- (State|Harm): (.*)$", text, re.MULTILINE))
        if fields.get("State") not in STATES or fields.get("Harm") not in HARMS:
            raise SystemExit(f"{path} needs a State out of {STATES}, and a Harm out of {list(HARMS)}")
        bugs.append(Bug(path.stem, text.splitlines()[0].removeprefix("# "), fields["State"], fields["Harm"]))
    return sorted(bugs, key=lambda bug: list(HARMS).index(bug.harm))


def marked_in_tests() -> set[str]:
    folders = [ROOT / name for name in ("clients", "crates", "testing")]
    sources = [path for folder in folders for kind in ("*.rs", "*.py") for path in folder.rglob(kind)]
    texts = [path.read_text() for path in sources if "open-bug" not in path.relative_to(ROOT).parts]
    return {name for text in texts for name in MARK.findall(text)}


def listed(title: str, bugs: list[Bug]) -> str:
    lines = "".join(f"- [{bug.title}](journal/bugs/{bug.name}.md).\n" for bug in bugs)
    return lines and f"\n### {title}\n\n{lines}"


def section(bugs: list[Bug]) -> str:
    text = HEADING + INTRODUCTION
    for harm, deed in HARMS.items():
        text += listed(
            f"Bugs that can {deed}", [bug for bug in bugs if (bug.state, bug.harm) == ("open", harm)]
        )
    text += listed(SEEN, [bug for bug in bugs if bug.state == "seen"])
    return text + listed(
        LIMITS, [bug for bug in bugs if bug.state == "limit" and bug.harm not in LESSER_HARMS]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="write nothing, and check the tests' marks too")
    readme, bugs = ROOT / "README.md", read_bugs()
    text = readme.read_text().partition(HEADING)[0] + section(bugs)
    if not parser.parse_args().check:
        readme.write_text(text)
    elif readme.read_text() != text:
        raise SystemExit(f"{readme} is out of date: run scripts/known_issues.py")
    elif odd := marked_in_tests() ^ {bug.name for bug in bugs if bug.state == "open"}:
        raise SystemExit(f"open with no marked test, or marked and not open: {sorted(odd)}")


if __name__ == "__main__":
    main()
