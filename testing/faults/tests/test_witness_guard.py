"""A witness lies on another disk than its store, or the operator is told. Read-only stores still punish."""

import os
import shutil
import struct
import subprocess
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, Cluster
from faults.rig.mounts import (
    MAINNET_SWEEP,
    Disk,
    as_mainnet,
    keep_mounts_private,
    needs_mounts,
    put_on_mainnet,
    sh,
)
from faults.rig.scenes import cheat, cheatable
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within

pytestmark = needs_mounts
SECTORS = 100 << 11


def subvolumes(cleanup: ExitStack, root: Path) -> None:
    Disk(cleanup, root, kind="btrfs")
    sh("btrfs", "subvolume", "create", root / "var")


def partitions(cleanup: ExitStack, root: Path) -> None:
    """Of a disk that shows no serial number."""
    image = root.with_name("image")
    table = b"".join(struct.pack("<4xB3xII", 0x83, 2048 + part * SECTORS, SECTORS) for part in range(2))
    image.write_bytes((bytes(446) + table).ljust(510, b"\0") + b"\x55\xaa")
    os.truncate(image, 201 << 20)
    disk = sh("losetup", "--find", "--show", "--partscan", image)
    cleanup.callback(sh, "losetup", "--detach", disk)
    sh("partx", "--update", disk)
    for part, at in (("p1", root), ("p2", root / "var")):
        at.mkdir()
        sh("mkfs.ext4", "-q", disk + part)
        sh("mount", disk + part, at)
        cleanup.callback(sh, "umount", at)


def overlay(cleanup: ExitStack, root: Path) -> None:
    """As in a container."""
    Disk(cleanup, root)
    layers = {name: root / name for name in ("lowerdir", "upperdir", "workdir")}
    for folder in (*layers.values(), root / "var"):
        folder.mkdir()
    options = ",".join(f"{name}={folder}" for name, folder in layers.items())
    sh("mount", "-t", "overlay", "-o", options, "overlay", root / "var")
    cleanup.callback(sh, "umount", root / "var")


@pytest.mark.parametrize(
    ("one_disk", "cause"),
    [
        (subvolumes, "on the store's device"),
        (partitions, "on the store's device"),
        (overlay, "cannot be told"),
    ],
)
def test_an_empty_store_is_refused_unless_its_witness_is_known_to_be_elsewhere(
    cleanup: ExitStack, tmp_path: Path, one_disk: Callable[[ExitStack, Path], None], cause: str
) -> None:
    keep_mounts_private()
    root, bundle = tmp_path / "root", tmp_path / "cluster/replica0"
    one_disk(cleanup, root)
    sh(PROGRAM, "init", bundle.parent)
    memory = Path(f"/dev/shm/quorumwatch-test-{os.urandom(8).hex()}")
    cleanup.callback(shutil.rmtree, memory, ignore_errors=True)
    layout = f'version = 1\nnetwork = "bitcoin"\nsweep_address = "{MAINNET_SWEEP}"\nmarks = "operator"\n'
    layout += 'chain.url = "http://127.0.0.1:1"\n'
    for port, zone in enumerate("aabbc", 2):
        layout += f'[[replica]]\naddress = "127.0.0.1:{port}"\nzone = "{zone}"\nwitness = "{memory}"\n'
        layout += f'data = "{root}/var/data"\ndurable_witness = "{root}/witness"\n'
    (bundle / "cluster.toml").write_text(layout)
    for options in (["--check"], []):
        command: list[str | Path] = [PROGRAM, "replica", *options, "--dir", bundle]
        done = subprocess.run(command, check=False, capture_output=True, text=True, timeout=PATIENCE)
        require(done.returncode and cause in done.stderr, f"one disk passes for two: {done.stderr}")


def test_a_store_in_service_goes_on_beside_such_a_witness_with_an_alarm(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, node_hook=as_mainnet, edit=put_on_mainnet)
    channel, root = Channel(cluster), cluster.folder / "root"
    subvolumes(cleanup, root)
    cluster.kill(0)
    cluster.data(0).symlink_to(shutil.move(cluster.data(0), root / "var"))
    file = cluster.bundle(0) / "cluster.toml"
    file.write_text(
        file.read_text().replace("[[replica]]", f'[[replica]]\ndurable_witness = "{root}/witness"')
    )
    sh(PROGRAM, "replica", "--check", "--dir", cluster.bundle(0))
    cluster.start(0)
    cluster.wait_until_ready()
    require("One snapshot may take both disks" in cluster.command("status").stdout, "nobody is told")
    cluster.kill(1, 2)
    until(lambda: channel.update(5_000_000), "an update that needs its vote")


def test_no_witness_is_written_in_the_bare_mount_point_of_its_disk(cleanup: ExitStack) -> None:
    disks: list[Disk] = []

    def install(cluster: Cluster) -> None:
        disks.extend(put_on_mainnet(cluster))
        Disk(cleanup, cluster.data(0))

    cluster = Cluster(cleanup, node_hook=as_mainnet, edit=install)
    channel = Channel(cluster)
    cluster.kill(0, power_cut=True)
    disks[0].unmount()
    cluster.start(0)
    is_told = within(
        PATIENCE, lambda: any(disks[0].at.iterdir()) or "not mounted" in cluster.command("status").stdout
    )
    require(is_told and not any(disks[0].at.iterdir()), "the witness has moved to the root disk")
    cluster.kill(0)
    disks[0].mount()
    cluster.start(0)
    cluster.wait_until_ready()
    channel.update(5_000_000)


class OnNvme(Cluster):
    """Its processes see a stand-in for sysfs."""

    def spawn(self, name: str, *arguments: str | Path, program: str = PROGRAM) -> subprocess.Popen[bytes]:
        script = 'mount --bind "$0" /sys/dev/block && exec "$@"'
        return super().spawn(
            name, "--mount", "sh", "-c", script, self.folder / "block", program, *arguments, program="unshare"
        )


def name_disk(cluster: Cluster, serial: str, wwid: str) -> None:
    number = cluster.folder.stat().st_dev
    disk = cluster.folder / f"block/{os.major(number)}:{os.minor(number)}"
    (disk / "device").mkdir(parents=True, exist_ok=True)
    (disk / "device/serial").write_text(f"{serial}\n")
    (disk / "wwid").write_text(f"{wwid}\n")


@pytest.mark.parametrize(
    ("serial", "wwid", "is_same_disk"), [("1", "nvme.1", True), ("2", "nvme.2", False), ("1", "eui.2", False)]
)
def test_a_disk_that_a_new_kernel_renames_keeps_its_witness_and_a_copy_does_not(
    cleanup: ExitStack, serial: str, wwid: str, is_same_disk: bool
) -> None:
    cluster = OnNvme(cleanup, edit=lambda cluster: name_disk(cluster, "1", "eui.1"))
    cluster.kill(*ALL, power_cut=True)
    name_disk(cluster, serial, wwid)
    cluster.start(*ALL)
    until(lambda: (status := cluster.status())["all_ready"] or status["unwitnessed"], "the verdict")
    require(cluster.status()["serving"] == is_same_disk, cluster.command("status").stdout)


@pytest.mark.parametrize("reboots", [False, True])
def test_three_read_only_stores_punish_and_serve_again_after_the_repair(
    cleanup: ExitStack, reboots: bool
) -> None:
    struck, disks = (0, 1, 2), list[Disk]()
    cluster = Cluster(cleanup, edit=lambda new: disks.extend(Disk(cleanup, new.data(one)) for one in struck))
    cheater, channel = cheatable(cluster), Channel(cluster)
    cluster.kill(*struck, power_cut=reboots)
    for disk in disks:
        # What a checkpoint leaves behind when it is cut short.
        (disk.at / "records/tables/9999").write_text("half a file")
        sh("mount", "-o", "remount,ro", disk.at)
    cluster.start(*struck)
    loot = cheat(cheater)
    cluster.chain.mine()
    require(cluster.offers_claim(loot, PATIENCE), f"no penalty, with replicas {cluster.running()} running")
    until(lambda: "The disk is read-only" in cluster.command("status").stdout, "the alarm")
    require(not cluster.status()["serving"], "read-only stores count as able to save")

    for disk in disks:
        sh("mount", "-o", "remount,rw", disk.at)
    until(lambda: cluster.running() == [3, 4], "the replicas to end, for their units to start them again")
    cluster.start(*struck)
    cluster.wait_until_ready()
    until(lambda: channel.update(5_000_000), "an update")
