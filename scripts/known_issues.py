#!/usr/bin/env python3
"""Writes docs/known-issues.md and the README's last section from the open bugs and the limits in journal/bugs."""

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
# The README has a line for each open bug with one of these.
GRAVE_HARMS = ("revoked state", "lost data", "money", "late penalty", "wrong answer")
STATES = ("open", "seen", "fixed", "limit")
HEADING = "## Known issues\n"
INTRODUCTION = """# Known issues

Open bugs, worst first. Each link gives the cause and what was tried.
Unless its heading says otherwise, each has a test that is [expected to fail](testing.md#open-bugs).
"""
SEEN = "Seen, with no test yet"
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


def lines(bugs: list[Bug], root: str) -> str:
    return "".join(f"- [{bug.title}]({root}journal/bugs/{bug.name}.md).\n" for bug in bugs)


def is_listed_limit(bug: Bug) -> bool:
    return bug.state == "limit" and bug.harm not in LESSER_HARMS


def page(bugs: list[Bug]) -> str:
    parts = {
        f"Bugs that can {deed}": [bug for bug in bugs if (bug.state, bug.harm) == ("open", harm)]
        for harm, deed in HARMS.items()
    }
    parts[SEEN] = [bug for bug in bugs if bug.state == "seen"]
    parts[LIMITS] = list(filter(is_listed_limit, bugs))
    return INTRODUCTION + "".join(
        f"\n## {title}\n\n{lines(some, '../')}" for title, some in parts.items() if some
    )


def section(bugs: list[Bug]) -> str:
    unfixed = [bug for bug in bugs if bug.state in ("open", "seen")]
    grave = [bug for bug in unfixed if bug.harm in GRAVE_HARMS]
    worst = "These can lose data or money, or give a wrong answer:\n\n" + lines(grave, "")
    none = "No open bug is known to lose data or money, or to give a wrong answer.\n"
    lesser, limits = len(unfixed) - len(grave), sum(map(is_listed_limit, bugs))
    rest = f"Lesser bugs: {lesser}. Limits that can lose money or break a promise: {limits}."
    return f"{HEADING}\n{worst if grave else none}\n{rest} [One page](docs/known-issues.md) lists them all.\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="write nothing, and check the tests' marks too")
    readme, bugs = ROOT / "README.md", read_bugs()
    texts = {
        readme: readme.read_text().partition(HEADING)[0] + section(bugs),
        ROOT / "docs/known-issues.md": page(bugs),
    }
    if not parser.parse_args().check:
        for path, text in texts.items():
            path.write_text(text)
    elif stale := [str(path) for path, text in texts.items() if path.read_text() != text]:
        raise SystemExit(f"out of date, so run scripts/known_issues.py: {stale}")
    elif odd := marked_in_tests() ^ {bug.name for bug in bugs if bug.state == "open"}:
        raise SystemExit(f"open with no marked test, or marked and not open: {sorted(odd)}")


if __name__ == "__main__":
    main()
