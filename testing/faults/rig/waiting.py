"""Waits for conditions, so that a slow machine costs time and changes no result."""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

import quorumwatch
from quorumwatch import pb

Found = TypeVar("Found")
# Only a hang reaches this.
PATIENCE = 120.0
PASSING_CAUSES = (pb.CAUSE_NO_MAJORITY, pb.CAUSE_OVERLOADED)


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


def never(seconds: float, probe: Callable[[], object]) -> bool:
    """Whether the probe stays false. It must still answer at the end, since a dead process shows nothing."""
    return not within(seconds, probe) and not until(lambda: [probe()], "the probe to answer")[0]


def until(probe: Callable[[], Found | None], what: str, seconds: float = PATIENCE) -> Found:
    """As `within`, for what the scene needs."""
    found = within(seconds, probe)
    if found is None:
        raise TimeoutError(f"waited {seconds:.0f} s for {what}")
    return found


def resent(call: Callable[[], Found]) -> Found:
    """Sends a call of the set-up again for as long as its answer allows that, as a node must."""
    end = time.monotonic() + PATIENCE
    while True:
        try:
            return call()
        except quorumwatch.Error as error:
            passes = isinstance(error, quorumwatch.Unknown) or error.cause in PASSING_CAUSES
            if not passes or time.monotonic() > end:
                raise
        time.sleep(0.05)
