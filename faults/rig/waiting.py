"""Waits for conditions, so that a slow machine costs time and changes no result."""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

import quorumwatch

Found = TypeVar("Found")
# Only a hang reaches this.
PATIENCE = 120.0


def within(seconds: float, probe: Callable[[], Found | None]) -> Found | None:
    """The probe's first true answer, or None. A probe that cannot reach its process is tried again."""
    end = time.monotonic() + seconds
    while True:
        with suppress(OSError, quorumwatch.Error):
            if found := probe():
                return found
        if time.monotonic() > end:
            return None
        time.sleep(0.05)


def until(probe: Callable[[], Found | None], what: str, seconds: float = PATIENCE) -> Found:
    """As `within`, for what the scene needs."""
    found = within(seconds, probe)
    if found is None:
        raise TimeoutError(f"waited {seconds:.0f} s for {what}")
    return found
