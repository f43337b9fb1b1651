"""The static backup follows the cluster with nobody's care, and `backup verify` tells when it does not."""

import re
import shutil
from contextlib import ExitStack
from pathlib import Path

from faults.rig.backups import backup_of
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import channels, refusal
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within


def require_backup_of(cluster: Cluster, opened: list[Channel], when: str) -> None:
    def held() -> set[int]:
        return {int(name, 16) for name in re.findall(r"\nchannel (\w+)", backup_of(cluster).read_text())}

    require(within(PATIENCE, lambda: held() == {channel.id for channel in opened}), f"it is wrong {when}")
    cluster.must("backup", "verify", backup_of(cluster).parent, "--replica", cluster.bundle(0))


def fault_in(cluster: Cluster, backup: Path) -> str:
    done = cluster.command("backup", "verify", backup)
    require(done.returncode == 1, "a bad backup passes")
    return done.stderr


def test_the_backup_mends_itself_and_holds_no_opening_up(cluster: Cluster) -> None:
    opened, file = channels(cluster, 2), backup_of(cluster)
    require_backup_of(cluster, opened, "after the openings")
    written = file.stat().st_mtime_ns
    opened[0].update(5_000_000)
    assert refusal(lambda: cluster.writer.name_peer(opened[0].id, "bob\nchannel")) == "CAUSE_BAD_REQUEST"
    require(file.stat().st_mtime_ns == written, "an update wrote to the backup")

    shutil.rmtree(file.parent)
    require_backup_of(cluster, opened, "after it was deleted")
    cluster.end("gateway")
    file.write_text(file.read_text().replace("\nchannel", "\nchannle", 1))
    cluster.start_gateway()
    require_backup_of(cluster, opened, "after damage")

    cluster.end("gateway")
    shutil.rmtree(file.parent)
    file.parent.symlink_to(cluster.folder / "unmounted")
    cluster.start_gateway()
    opened.append(Channel(cluster))
    until(lambda: "cannot keep the backup" in cluster.log("gateway"), "the gateway's complaint")
    (cluster.folder / "unmounted").mkdir()
    require_backup_of(cluster, opened, "after its disk came back")

    for channel in opened[1:]:
        cluster.chain.hand_to_miner(channel.theirs[-1].tx)

    def is_pruned() -> bool:
        cluster.mine(60)
        return len(cluster.must("channel", "list", "--ids", "--phase", "closed").split()) == 2

    until(is_pruned, "the closes to be buried")
    cluster.restart_gateway()
    require_backup_of(cluster, opened[:1], "after two closes")


def test_an_old_damaged_or_foreign_backup_is_told(cluster: Cluster, cleanup: ExitStack) -> None:
    channels(cluster, 2)
    cluster.must("backup", "save", cluster.folder / "offsite")
    [copy] = (cluster.folder / "offsite").iterdir()
    cluster.must("backup", "verify", copy)
    newer = Channel(cluster)
    assert f"it lacks 1 channel, such as {newer.id:016x}" in fault_in(cluster, copy)
    cluster.must("backup", "verify", copy, "--offline")
    copy.write_bytes(copy.read_bytes()[:-20])
    assert "1 damaged line, from line 3" in fault_in(cluster, copy)
    cluster.must("backup", "save", copy.parent)
    cluster.must("backup", "verify", copy)
    assert "no quorumwatch backup" in fault_in(cluster, cluster.bundle(0) / "cluster.toml")

    other = Cluster(cleanup, awaits_wallet=False)
    assert "is a backup of cluster" in fault_in(other, copy)
    # The offline copy of a bundle lacks what was added on its host.
    (offline := cluster.folder / "offline").mkdir()
    shutil.copy(cluster.bundle(0) / "seed", offline)
    cluster.must("backup", "verify", copy, "--replica", offline)
    cluster.kill(0)
    for option, path, cause in [
        ("--backup", copy, "is a backup of cluster"),
        ("--store", cluster.data(0), "belongs to another cluster"),
        ("--store", other.data(0), "in use"),
        ("--store", cluster.folder / "typo", "cannot find a store"),
    ]:
        done = other.command("recover", "--replica", other.bundle(0), option, path, "--yes")
        assert done.returncode == 1 and cause in done.stderr
    assert not (cluster.folder / "typo").exists()
