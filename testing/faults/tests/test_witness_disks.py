"""Replicas start and punish whatever has become of their durable witnesses."""

import os
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within

REBOOTED = (0, 1, 2)


def hang(witness: Path, _data: Path) -> None:
    """Opening a pipe waits for its other end, as a dead disk would."""
    for file in list(witness.iterdir()):
        file.unlink()
        os.mkfifo(file)


def misplace(witness: Path, data: Path) -> None:
    witness.symlink_to(witness.rename(data / "witness"))


@pytest.mark.parametrize("fault", [hang, misplace])
def test_a_cheat_is_punished_after_three_reboots_with_no_witness(
    cleanup: ExitStack, fault: Callable[[Path, Path], None]
) -> None:
    cluster = Cluster(cleanup)
    channel = Channel(cluster)
    for to_us in (8_000_000, 9_000_000):
        channel.update(to_us)
    cluster.kill(*REBOOTED, power_cut=True)
    for replica in REBOOTED:
        fault(cluster.durable_witness(replica), cluster.data(replica))
    cluster.start(*REBOOTED)

    cheat = channel.theirs[0].tx
    theirs = (cheat.id, max(range(len(cheat.outputs)), key=lambda vout: cheat.outputs[vout][0]))
    cluster.chain.hand_to_miner(cheat)
    cluster.chain.mine()
    require(cluster.offers_claim(theirs, PATIENCE), f"no penalty, with replicas {cluster.running()} running")


@pytest.mark.parametrize("has_hung_mark", [False, True])
def test_a_blackout_ends_unaided_once_a_slow_witness_answers(cluster: Cluster, has_hung_mark: bool) -> None:
    channel = Channel(cluster)
    cluster.kill(*ALL, power_cut=True)
    if has_hung_mark:
        # The thread that reads it outlives the first start.
        (mark,) = cluster.marks.rglob("*0")
        mark.unlink()
        os.mkfifo(mark)
    (file,) = cluster.durable_witness(0).iterdir()
    real, pipe = file.rename(cluster.folder / "real"), cluster.folder / "pipe"
    os.mkfifo(pipe)
    file.hardlink_to(pipe)
    cluster.start(*ALL)
    until(lambda: cluster.status()["unwitnessed"] == [0], "the start without the witness")
    real.rename(file)
    cluster.cleanup.callback(os.close, os.open(pipe, os.O_RDONLY | os.O_NONBLOCK))
    require(within(PATIENCE, lambda: channel.update(3_000_000)), "no update, though the witness is back")
