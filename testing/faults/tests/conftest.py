from collections.abc import Iterator
from contextlib import ExitStack

import pytest

from faults.rig.cln.network import BareCluster, Network
from faults.rig.cluster import Cluster


@pytest.fixture
def cleanup() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def cluster(cleanup: ExitStack) -> Cluster:
    """For other options, make a `Cluster` from `cleanup`."""
    return Cluster(cleanup)


@pytest.fixture
def cln(cleanup: ExitStack) -> Network:
    """A guarded Core Lightning between two stock ones, with half of each channel."""
    network = Network(BareCluster(cleanup))
    network.open_both()
    return network
