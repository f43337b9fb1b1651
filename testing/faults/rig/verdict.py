"""Keeps a wrong result apart from a scene that could not be set, and marks open bugs."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

import pytest


class WrongResult(AssertionError):
    pass


def require(is_right: object, what_happened: str) -> None:
    """Asserts the right result. Check the scene with a plain `assert`."""
    if not is_right:
        raise WrongResult(what_happened)


def expect_race(bug: str, found: object, *, right: object, today: object) -> None:
    """Ends a test of the bug in journal/bugs/<bug>.md, which only a race shows. Only today's result is excused."""
    if found != right:
        require(found == today, f"{found!r} is neither right nor the open bug {bug}")
        pytest.xfail(bug)


def expect_failure(bug: str, found: object, *, right: object, today: object) -> None:
    """The same for a bug that shows on every run, so that the right result fails the test too."""
    assert found != right, f"the open bug {bug} did not show: if it is fixed, unmark this test"
    expect_race(bug, found, right=right, today=today)


@contextmanager
def expect_wrong(bug: str, *, today: str, is_race: bool = False) -> Iterator[None]:
    """The same for a scene that judges with `require`. Only a verdict that matches `today` is excused."""
    verdict = None
    try:
        yield
    except WrongResult as wrong:
        verdict = today if re.search(today, str(wrong)) else str(wrong)
    (expect_race if is_race else expect_failure)(bug, verdict, right=None, today=today)
