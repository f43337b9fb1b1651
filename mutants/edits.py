"""Reads the mutants and edits the source, for one of them or for many behind a switch."""

import re
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# The new contents of each file that changes.
Files = dict[Path, str]

# True if $MUTANT names this mutant. The first time, it also adds the name to the file $MUTANTS_REACHED.
SWITCH = """({ static ON: ::std::sync::LazyLock<bool> = ::std::sync::LazyLock::new(|| {
    if let Some(path) = ::std::env::var_os("MUTANTS_REACHED") {
        let mut file = ::std::fs::File::options().append(true).open(path).unwrap();
        ::std::io::Write::write_all(&mut file, b"NAME\\n").unwrap();
    }
    ::std::env::var_os("MUTANT").is_some_and(|name| name == "NAME")
}); *ON })"""
# Comments and literals are matched only so that the brackets in them are not.
TOKEN = re.compile(
    r"""//[^\n]*|\bb?r(#*)".*?"\1|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'|(?:const )?\bfn \w|[][(){};]""",
    re.DOTALL,
)


class StaleMutantError(Exception):
    """The source has changed under a mutant."""


@cache
def sources(crate: str) -> Files:
    return {path: path.read_text() for path in (ROOT / "crates" / crate / "src").rglob("*.rs")}


@dataclass(frozen=True, eq=False)
class Mutant:
    name: str
    fault: str
    crate: str
    edits: list[list[str]]
    harmless: str = ""
    also: str = ""

    def originals(self) -> Files:
        return sources(self.crate) | sources(self.also or self.crate)


@cache
def mutated(mutant: Mutant) -> Files:
    texts, changed = mutant.originals(), {}
    for old, new in mutant.edits:
        # Formatting may move line breaks, and add a comma before a closing bracket.
        pattern = re.compile(r"\s*,?\s*".join(map(re.escape, re.findall(r"\w+|\S", old))))
        found = [(path, match) for path, text in texts.items() for match in pattern.finditer(text)]
        if len(found) != 1:
            raise StaleMutantError(f"{mutant.name}: {old!r} occurs {len(found)} times in {mutant.crate}")
        path, match = found[0]
        changed[path] = texts[path] = texts[path][: match.start()] + new + texts[path][match.end() :]
    return changed


@cache
def load() -> list[Mutant]:
    files = [tomllib.loads(path.read_text()) for path in sorted((ROOT / "mutants").glob("*.toml"))]
    return [Mutant(name, **table) for tables in files for name, table in tables.items()]


@cache
def pieces(text: str) -> list[str]:
    """Cuts a file so that each odd piece is the body of a function that can choose its body at run time."""
    cuts, depth = [0], 0
    function: tuple[int, int] | None = None  # where it starts, and at what depth
    body = 0
    for token in TOKEN.finditer(text):
        depth -= token[0] in (")", "]", "}")
        if not function:
            function = (token.start(), depth) if token[0].startswith("fn ") else None
        elif depth == function[1] and token[0] == "{":
            body = token.start()
        elif depth == function[1] and token[0] in ("}", ";"):
            # Two bodies would give `impl Trait` two types.
            if token[0] == "}" and not re.search(r"\) -> [^:]*\bimpl\b", text[function[0] : body]):
                cuts += [body, token.end()]
            function = None
        depth += token[0] in ("(", "[", "{")
    return [text[start:end] for start, end in zip(cuts, [*cuts[1:], len(text)], strict=True)]


def bodies(mutant: Mutant) -> dict[tuple[Path, int], str]:
    """The pieces that the mutant replaces. Empty if it edits more than bodies, and so needs its own build."""
    changed = {}
    for path, text in mutated(mutant).items():
        before, after = pieces(mutant.originals()[path]), pieces(text)
        if len(before) != len(after):
            return {}
        for index, (old, new) in enumerate(zip(before, after, strict=True)):
            if index % 2 == 0 and re.sub(r"[\s,]", "", old) != re.sub(r"[\s,]", "", new):
                return {}
            if index % 2 == 1 and old != new:
                changed[path, index] = new
    return changed


def switched(mutants: list[Mutant]) -> Files:
    """Source that holds all these mutants, and acts as the one that $MUTANT names."""
    branches: dict[tuple[Path, int], str] = defaultdict(str)
    originals = {}
    for mutant in mutants:
        for (path, index), body in bodies(mutant).items():
            branches[path, index] += f"if {SWITCH.replace('NAME', mutant.name)} {body} else "
            originals[path] = mutant.originals()[path]
    return {
        path: "".join(
            f"{{ {branches[path, index]}{piece} }}" if (path, index) in branches else piece
            for index, piece in enumerate(pieces(text))
        )
        for path, text in originals.items()
    }
