from collections.abc import Iterator
from contextlib import ExitStack

import pytest

from faults.rig.cluster import Cluster


@pytest.fixture
def cleanup() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def cluster(cleanup: ExitStack) -> Cluster:
    """For other options, make a `Cluster` from `cleanup`."""
    return Cluster(cleanup)
