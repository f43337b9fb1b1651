"""A command that root runs leaves every file usable by the service, and no message advises removing a store."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from faults.rig.cluster import NODE, PROGRAM, Cluster
from faults.rig.verdict import require

SERVICE = 65534

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can write another user's files")


def give_to_service(folder: Path) -> None:
    subprocess.run(["chown", "-R", f"{SERVICE}:{SERVICE}", folder], check=True)


def roots_files(folder: Path) -> list[Path]:
    return [path for path in folder.rglob("*") if path.lstat().st_uid != SERVICE]


def test_a_replica_that_root_starts_names_the_owner_and_makes_nothing(cluster: Cluster) -> None:
    cluster.kill(0, power_cut=True)
    give_to_service(cluster.bundle(0))
    for has_store in (True, False):
        if not has_store:
            shutil.rmtree(cluster.data(0))
        for options in (["--check"], []):
            command: list[str | Path] = [PROGRAM, "replica", "--dir", cluster.bundle(0), *options]
            said = subprocess.run(command, check=False, capture_output=True, text=True, timeout=30).stderr
            require(f"belongs to user {SERVICE}" in said and "remove" not in said, said)
            require(not roots_files(cluster.bundle(0)), "root has left files")


def test_roots_commands_leave_the_bundles_with_the_service(cluster: Cluster) -> None:
    cluster.end("gateway")
    cluster.kill(*cluster.running())
    home = cluster.bundle(NODE).parent
    give_to_service(home)
    subprocess.run([PROGRAM, "certificates", "renew", "--dir", home], check=True)
    cluster.node_command("add", "paris").check_returncode()
    require(not roots_files(home), f"root has left {roots_files(home)[:3]}")
