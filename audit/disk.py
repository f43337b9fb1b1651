"""An ext4 file system that loses its unflushed writes in a power cut. Needs root, loop devices and mkfs.ext4."""

import ctypes
import fcntl
import os
import struct
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

NEW_MOUNTS_AND_NETWORK = 0x0002_0000 | 0x4000_0000
EXT4_IOC_SHUTDOWN, WITHOUT_LOG_FLUSH = 0x8004_587D, struct.pack("I", 2)
FITHAW = 0xC004_5878
RELEASE_PATIENCE_S = 60.0


def run(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout


def isolate() -> None:
    """Gives this process mounts and a network that end with it. Call it before any thread starts."""
    if ctypes.CDLL(None, use_errno=True).unshare(NEW_MOUNTS_AND_NETWORK):
        raise SystemExit(f"cannot make namespaces: {os.strerror(ctypes.get_errno())}")
    run("mount", "--make-rprivate", "/")
    run("mount", "-t", "tmpfs", "shm", "/dev/shm")
    run("ip", "link", "set", "dev", "lo", "up")


def shut_down(handle: int) -> None:
    """Fails the file system of this open folder without a flush, and closes the handle."""
    fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, WITHOUT_LOG_FLUSH)
    # A frozen one would outlive its last mount.
    with suppress(OSError):
        fcntl.ioctl(handle, FITHAW)
    os.close(handle)


def await_release(image: Path) -> None:
    """A file system that is still in use would be mounted again as it is, with its cache."""
    end = time.monotonic() + RELEASE_PATIENCE_S
    while run("losetup", "--associated", image):
        if time.monotonic() > end:
            raise TimeoutError(f"a process still uses {image}")
        time.sleep(0.02)


class Disk:
    """Takes the place of a folder until `cleanup`, and starts with a copy of it."""

    def __init__(self, cleanup: ExitStack, folder: Path, mib: int = 2048) -> None:
        self.folder, self._image = folder, folder.with_suffix(".ext4")
        folder.mkdir(parents=True, exist_ok=True)
        mode = folder.stat().st_mode
        run("mkfs.ext4", "-q", "-d", folder, self._image, f"{mib}M")
        run("mount", self._image, folder)
        folder.chmod(mode)
        cleanup.callback(run, "umount", "--lazy", folder)

    def cut(self) -> None:
        shut_down(os.open(self.folder, os.O_RDONLY))

    def recover(self) -> None:
        """After `cut`, once its processes have been killed."""
        run("umount", "--lazy", self.folder)
        await_release(self._image)
        run("mount", self._image, self.folder)
