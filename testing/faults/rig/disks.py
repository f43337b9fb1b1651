"""Disks that are slow, hung or restored from a backup."""

import os
import shutil
import subprocess
from pathlib import Path

from faults.rig.cluster import Cluster

HUNG_MS = 10**9
FAILING = -1


class SlowFlushes:
    """Lets the test delay the flushes of a process, from its next start."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        library = cluster.folder / "slow_disk.so"
        if not library.exists():
            source = Path(__file__).with_name("slow_disk.c")
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        self._setting = cluster.folder / f"flush_delay_of_{name}"
        cluster.env[name] = {"LD_PRELOAD": str(library), "FLUSH_DELAY": str(self._setting)}

    def delay_flushes(self, ms: int) -> None:
        draft = self._setting.with_suffix(".new")
        draft.write_text(str(ms))
        draft.rename(self._setting)


class SlowDisk(SlowFlushes):
    """Restarts a replica on a disk whose flushes the test can then delay."""

    def __init__(self, cluster: Cluster, replica: int) -> None:
        super().__init__(cluster, f"replica{replica}")
        cluster.kill(replica)
        cluster.start(replica)
        cluster.wait_until_ready()


def back_up(cluster: Cluster, replica: int, name: str) -> None:
    """Copies a stopped replica's store and its mark, and takes an image of its durable witness."""
    shutil.copytree(cluster.data(replica), cluster.data(replica).with_name(name))
    _take_image(cluster.durable_witness(replica), name)
    keep_mark(cluster, replica, name)


def keep_mark(cluster: Cluster, replica: int, name: str) -> None:
    kept = cluster.bundle(replica) / f"{name}.mark"
    kept.mkdir(exist_ok=True)
    for mark in cluster.marks.glob(f"*-{replica}"):
        shutil.copy(mark, kept)


def restore_mark(cluster: Cluster, replica: int, name: str) -> None:
    """As if no mark had landed since that backup, which puts its image inside the window for certain."""
    for mark in (cluster.bundle(replica) / f"{name}.mark").iterdir():
        shutil.copy(mark, cluster.marks)


def swap_disk(
    cluster: Cluster, replica: int, keep_as: str, put_back: str | None = None, with_witness: bool = False
) -> None:
    """Moves a stopped replica's store aside, and leaves it a copy from earlier, or nothing.

    `with_witness` rolls the whole machine back, which after a reboot nothing on it can tell.
    """
    data, witness = cluster.data(replica), cluster.durable_witness(replica)
    data.rename(data.with_name(keep_as))
    _take_image(witness, keep_as)
    if put_back:
        data.with_name(put_back).rename(data)
    if with_witness:
        shutil.rmtree(witness)
        witness.with_name(f"{put_back}.files").rename(witness)
        shutil.copytree(witness.with_name(f"{put_back}.bytes"), witness, dirs_exist_ok=True)


def _take_image(witness: Path, name: str) -> None:
    """A replica can tell a copy of its witness from the file itself, so a hard link keeps that."""
    files, contents = witness.with_name(f"{name}.files"), witness.with_name(f"{name}.bytes")
    for earlier in (files, contents):
        shutil.rmtree(earlier, ignore_errors=True)
    shutil.copytree(witness, files, copy_function=os.link)
    shutil.copytree(witness, contents)
