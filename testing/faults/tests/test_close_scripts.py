"""A channel that names its own close script, on a cluster whose file allows none."""

import shutil
from contextlib import ExitStack

from faults.rig.backups import Ruin, backup_of
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import peer_closes
from faults.rig.waiting import until

SCRIPT = bytes([0, 20, *range(20)])


def test_the_static_backup_recovers_it_to_the_sweep_address(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup)
    opened = [Channel(cluster, close_script=SCRIPT), Channel(cluster)]
    until(lambda: backup_of(cluster).read_text().count("\nchannel ") == len(opened), "the backup")
    copy = shutil.copy(backup_of(cluster), cluster.folder / "offsite")
    cluster.must("backup", "verify", copy)
    ruin = Ruin(cluster)
    outputs = [peer_closes(channel) for channel in opened]
    ruin.chain.mine(300)
    ruin.recover("--backup", copy)
    ruin.require_swept(outputs)
