"""Each open bug has its file in the journal, a test that is expected to fail, and a line in the README."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
MARK = re.compile(r'(?:open_bug|open_race|expect_failure|expect_race)\(\s*"([a-z0-9-]+)"')
OPEN = {path.stem for path in ROOT.glob("journal/bugs/*.md") if "\n- State: open\n" in path.read_text()}


def test_the_marked_tests_are_those_of_the_open_bugs() -> None:
    folders = [ROOT / name for name in ("audit", "clients", "crates", "faults", "testing")]
    sources = [path for folder in folders for kind in ("*.rs", "*.py") for path in folder.rglob(kind)]
    texts = [path.read_text() for path in sources if "open-bug" not in path.relative_to(ROOT).parts]
    assert {name for text in texts for name in MARK.findall(text)} == OPEN


def test_the_readme_lists_the_open_bugs() -> None:
    assert set(re.findall(r"journal/bugs/([a-z0-9-]+)\.md", (ROOT / "README.md").read_text())) == OPEN
