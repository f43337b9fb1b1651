"""Disks that are slow, hung or restored from a backup."""

import shutil
import subprocess
from pathlib import Path

from faults.rig.cluster import Cluster

HUNG_MS = 10**9


class SlowDisk:
    """Restarts a replica on a disk whose flushes the test can then delay."""

    def __init__(self, cluster: Cluster, replica: int) -> None:
        library = cluster.folder / "slow_disk.so"
        if not library.exists():
            source = Path(__file__).with_name("slow_disk.c")
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        self._setting = cluster.folder / f"flush_delay{replica}"
        cluster.env[f"replica{replica}"] = {"LD_PRELOAD": str(library), "FLUSH_DELAY": str(self._setting)}
        cluster.kill(replica)
        cluster.start(replica)
        cluster.wait_until_ready()

    def delay_flushes(self, ms: int) -> None:
        draft = self._setting.with_suffix(".new")
        draft.write_text(str(ms))
        draft.rename(self._setting)


def back_up(cluster: Cluster, replica: int, name: str) -> None:
    """Copies a stopped replica's store."""
    shutil.copytree(cluster.data(replica), cluster.data(replica).with_name(name))


def swap_disk(cluster: Cluster, replica: int, keep_as: str, put_back: str | None = None) -> None:
    """Moves a stopped replica's store aside, and leaves it a copy from earlier, or nothing."""
    data = cluster.data(replica)
    data.rename(data.with_name(keep_as))
    if put_back:
        data.with_name(put_back).rename(data)
