#!/usr/bin/env python3
"""Fails on a broken relative link or anchor in any Markdown file, and if docs/ has too many words."""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

ROOT = Path(__file__).resolve().parent.parent
MOST_WORDS = 35_000

FENCED = re.compile(r"^ *(```+|~~~+).*?^ *\1", re.MULTILINE | re.DOTALL)
CODE = re.compile(r"(`+).*?\1")
HEADING = re.compile(r"^#{1,6} +(.*?)\s*$", re.MULTILINE)
INLINE_LINK = re.compile(r'\]\(([^)\s]+)(?: +"[^"]*")?\)')
LINK_DEFINITION = re.compile(r"^\[[^\]^]+\]: +(\S+)")


def prose(page: Path) -> str:
    """The page without its code blocks, with every line at its number."""
    return FENCED.sub(lambda block: "\n" * block[0].count("\n"), page.read_text(encoding="utf-8-sig"))


@cache
def anchors(page: Path) -> set[str]:
    """As GitHub makes them, which numbers a repeated heading."""
    titles = (INLINE_LINK.sub("", title).lower() for title in HEADING.findall(prose(page)))
    slugs = Counter(re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles)
    return {f"{slug}-{n}" if n else slug for slug, count in slugs.items() for n in range(count)}


def fault_of(link: str, page: Path) -> str | None:
    url = urlsplit(link)
    if url.scheme or url.netloc:
        return None
    target = (page.parent / unquote(url.path)).resolve() if url.path else page
    if not target.is_relative_to(ROOT) or not target.exists():
        return "no such file in the repository"
    if url.fragment and target.suffix == ".md" and unquote(url.fragment) not in anchors(target):
        return "no such heading"
    return None


def broken_links(page: Path) -> Iterator[str]:
    for number, line in enumerate(CODE.sub("code", prose(page)).splitlines(), start=1):
        for link in INLINE_LINK.findall(line) + LINK_DEFINITION.findall(line):
            if fault := fault_of(link, page):
                yield f"{page.relative_to(ROOT)}:{number}: {link}: {fault}"


def markdown_files() -> list[Path]:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", "*.md"]
    names = subprocess.check_output(command, cwd=ROOT, text=True).split("\0")
    return sorted({ROOT / name for name in names if (ROOT / name).is_file()})


def main() -> None:
    pages = markdown_files()
    faults = [fault for page in pages for fault in broken_links(page)]
    words = sum(len(page.read_bytes().split()) for page in pages if page.is_relative_to(ROOT / "docs"))
    if words > MOST_WORDS:
        faults.append(f"docs/ has {words:,} words, and may have {MOST_WORDS:,}")
    if faults:
        sys.exit("\n".join(faults))
    print(f"The links of {len(pages)} files are sound, and docs/ has {words:,} words.")


if __name__ == "__main__":
    main()
