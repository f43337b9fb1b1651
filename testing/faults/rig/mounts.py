"""File systems of a test's own, in images. They need root."""

import ctypes
import fcntl
import functools
import os
import shutil
import struct
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig.cluster import ALL, SWEEP_ADDRESS, Cluster
from faults.rig.node_proxy import Forward, Json

CLONE_NEWNS, FS_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x20000, 0x8004587D, 2
# The same script as the rig's sweep address.
MAINNET_SWEEP = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"


@functools.cache
def can_mount() -> bool:
    probe = ["unshare", "--mount", "losetup", "--find"]
    return os.geteuid() == 0 and subprocess.run(probe, check=False, capture_output=True).returncode == 0


needs_mounts = pytest.mark.skipif(not can_mount(), reason="only root can mount an image")


def sh(*command: str | Path) -> str:
    done = subprocess.run(command, check=False, capture_output=True, text=True)
    assert done.returncode == 0, f"{command}: {done.stdout}{done.stderr}"
    return done.stdout.strip()


@functools.cache
def keep_mounts_private() -> None:
    """They then end with this process, and no other test's namespace keeps a copy alive."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    sh("mount", "--make-rprivate", "/")


class Disk:
    def __init__(self, cleanup: ExitStack, at: Path, mib: int = 400, kind: str = "ext4") -> None:
        if not shutil.which(f"mkfs.{kind}"):
            pytest.skip(f"mkfs.{kind} is not on the PATH")
        keep_mounts_private()
        self.at, self.image = at, Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "image"
        at.mkdir(parents=True, exist_ok=True)
        sh("truncate", "-s", f"{mib}M", self.image)
        # Only inodes of that size hold a file's time of birth.
        sh(f"mkfs.{kind}", "-q", *(["-I", "256", "-e", "remount-ro"] if kind == "ext4" else []), self.image)
        cleanup.callback(lambda: subprocess.run(["umount", "--lazy", "--quiet", at], check=False))
        self.mount()

    def mount(self, options: str = "rw") -> None:
        sh("mount", "-o", f"loop,{options}", self.image, self.at)

    def unmount(self) -> None:
        sh("umount", self.at)

    def cut_power(self) -> None:
        """Nothing that has yet to be flushed reaches the image, and every later call fails."""
        root = os.open(self.at, os.O_RDONLY)
        fcntl.ioctl(root, FS_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(root)


def put_on_mainnet(cluster: Cluster) -> list[Disk]:
    """For a cluster whose `node_hook` is `as_mainnet`. Each witness gets a disk."""
    for file in cluster.folder.glob("*/cluster.toml"):
        text = file.read_text().replace('"regtest"', '"bitcoin"').replace(SWEEP_ADDRESS, MAINNET_SWEEP)
        file.write_text(f'marks = "operator"\n{text}')
    return [Disk(cluster.cleanup, cluster.durable_witness(replica), mib=8) for replica in ALL]


def as_mainnet(_: int, call: Json, forward: Forward) -> Json:
    reply = forward(call)
    if call["method"] == "getblockchaininfo":
        reply["result"]["chain"] = "main"
    return reply
