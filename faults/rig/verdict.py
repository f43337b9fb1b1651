"""Keeps a wrong result apart from a scene that could not be set, so that only the first can be expected."""

import pytest


class WrongResult(AssertionError):
    pass


def require(is_right: object, what_happened: str) -> None:
    """Asserts the right result. Check the scene with a plain `assert`, which no mark excuses."""
    if not is_right:
        raise WrongResult(what_happened)


def open_bug(name: str) -> pytest.MarkDecorator:
    """For the bug in journal/bugs/<name>.md, which shows on every run. A pass fails the test."""
    return pytest.mark.xfail(reason=name, raises=WrongResult, strict=True)


def open_race(name: str) -> pytest.MarkDecorator:
    """For a bug that only a race shows. A pass is reported, and fails nothing."""
    return pytest.mark.xfail(reason=name, raises=WrongResult, strict=False)
