"""Bad blocks that only the starts after a blackout find, on three disks."""

from functools import partial
from pathlib import Path

from faults.rig.bolt3 import OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.verdict import require
from faults.rig.waiting import until
from faults.tests.test_old_disks import require_refusal, require_service

DAMAGED = [0, 1, 2]


def spoil(path: Path, at: int) -> None:
    with path.open("r+b") as file:
        file.seek(at)
        file.write(b"bad block")


def records_of(cluster: Cluster, replica: int) -> Path:
    return max((cluster.data(replica) / "records/tables").iterdir(), key=lambda path: path.stat().st_size)


def blackout_with_bad_blocks(cluster: Cluster, places: list[float]) -> list[Channel]:
    """Only the damaged stores hold each channel's last update."""
    channels = [Channel(cluster) for _ in range(24)]
    for channel in channels:
        channel.update(3_000_000, [Htlc(OUT, 5_000, cluster.chain.height + 500) for _ in range(200)])
    # The scrub mends a log by a checkpoint, which puts the records into their table.
    for replica in DAMAGED:
        spoil(cluster.data(replica) / "log/000000", 2000)
    until(lambda: all(records_of(cluster, one).stat().st_size > 400_000 for one in DAMAGED), "checkpoints")
    cluster.wait_until_ready()
    cluster.kill(3, 4)
    for channel in channels:
        until(partial(channel.update, 3_500_000), "an update")
    cluster.end("gateway")
    cluster.kill(*ALL, power_cut=True)
    for replica, place in zip(DAMAGED, places, strict=True):
        table = records_of(cluster, replica)
        spoil(table, int(table.stat().st_size * place))
    cluster.start(*ALL)
    return channels


def test_three_stores_that_lost_different_records_resume_with_every_update(cluster: Cluster) -> None:
    channels = blackout_with_bad_blocks(cluster, [0.2, 0.55, 0.9])
    until(lambda: cluster.status()["awaiting_replace"] == DAMAGED, "the request for `replace`")
    cluster.kill(*ALL, power_cut=True)
    cluster.start(*ALL)
    until(lambda: cluster.status()["awaiting_replace"] == DAMAGED, "the same after another blackout")
    for replica in DAMAGED:
        cluster.must("replace", str(replica), "--yes")
    require_service(cluster, channels[0])
    require(all(cluster.writer.read(one.id).seq == one.seq for one in channels), "an update is lost")


def test_three_stores_that_lost_the_same_record_refuse(cluster: Cluster) -> None:
    require_refusal(cluster, blackout_with_bad_blocks(cluster, [0.55] * 3)[0])
