"""No neighbour on a host, no stray text and no slip of the operator's costs the seed or the money."""

import os
import shutil
import subprocess
import threading
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig.cluster import ALL, PROGRAM, Cluster
from faults.rig.node_proxy import Forward, Json, failure
from faults.rig.verdict import require
from faults.rig.waiting import never, until, within

OWN_ADDRESS = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"


def run(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, *arguments], check=False, capture_output=True, text=True)


def init(folder: Path, sweep: str = OWN_ADDRESS, last_line: str = "") -> subprocess.CompletedProcess[str]:
    layout = run("init", "--sample-layout").stdout.replace("YOUR ADDRESS", sweep)
    (folder / "layout.toml").write_text(f"{layout}\n{last_line}\n")
    return run("init", folder / "cluster", "--layout", folder / "layout.toml")


@pytest.mark.parametrize(
    "address",
    [
        "bc1pfeessrawgf",
        "bc1zw508d6qejxtdg4y5r3zarvaryvaxxpcs",
        "bc1qft5p2uhsdcdc3l2ua4ap5qqfg4pjaqlp250x7us7a8qqhrxrxfsq2gp3gp",
    ],
)
def test_init_refuses_a_sweep_address_that_anyone_can_spend(tmp_path: Path, address: str) -> None:
    assert "anyone can spend" in init(tmp_path, address).stderr
    assert init(tmp_path).returncode == 0


def test_init_refuses_a_witness_path_that_leads_out_of_memory(tmp_path: Path) -> None:
    assert "no .. in it" in init(tmp_path, last_line='witness = "/dev/shm/../../etc"').stderr


def test_an_error_in_the_cluster_file_does_not_steer_the_terminal(tmp_path: Path) -> None:
    said = init(tmp_path, last_line='"\\u001b[2Jkey" = 1').stderr
    assert "[2Jkey" in said and "\x1b" not in said


def test_a_bitcoin_nodes_words_forge_no_log_line(cleanup: ExitStack) -> None:
    is_lying = threading.Event()

    def hook(_: int, call: Json, forward: Forward) -> Json:
        return failure(call, -1, "oops\nFORGED") if is_lying.is_set() else forward(call)

    cluster = Cluster(cleanup, node_hook=hook)
    is_lying.set()
    until(lambda: "FORGED" in cluster.log("replica0"), "the node's error in the log")
    assert "\nFORGED" not in cluster.log("replica0")


def test_an_interrupted_rotation_takes_the_same_step_again(tmp_path: Path) -> None:
    assert init(tmp_path).returncode == 0
    folder = tmp_path / "cluster"
    for step in ("Step 1", "Step 2", "Step 3"):
        # The last bundle cannot be written, after the others have been.
        in_the_way = folder / "operator" / "trusted.pem"
        in_the_way.unlink()
        in_the_way.mkdir()
        assert run("certificates", "rotate", "--dir", folder).returncode != 0
        in_the_way.rmdir()
        assert run("certificates", "rotate", "--dir", folder).stdout.startswith(step)


def test_an_authority_key_that_all_can_read_is_refused(tmp_path: Path) -> None:
    assert init(tmp_path).returncode == 0
    (tmp_path / "cluster/authority/current.pem").chmod(0o644)
    assert "chmod 600" in run("certificates", "renew", "--dir", tmp_path / "cluster").stderr


def test_a_renewed_key_that_would_stop_the_next_start_is_reported(cluster: Cluster) -> None:
    def is_reported() -> bool:
        return "identity.pem" in cluster.command("status").stdout

    assert run("certificates", "renew", "--dir", cluster.folder).returncode == 0
    for replica in ALL:
        (cluster.bundle(replica) / "identity.pem").chmod(0o644)
    require(within(60, is_reported), "`status` says nothing of five keys that no replica would start with")


@pytest.mark.parametrize("slip", ["plain HTTP", "is on a disk"])
def test_a_cluster_file_that_would_stop_the_next_start_is_reported(cluster: Cluster, slip: str) -> None:
    file = cluster.bundle(0) / "cluster.toml"
    # Any folder on a disk would do, but only /proc is sure to be no tmpfs.
    old, new = ("http://", "https://") if "HTTP" in slip else (str(cluster.witnesses), "/proc/witnesses")
    file.write_text(file.read_text().replace(old, new))
    require(within(20, lambda: slip in cluster.command("status").stdout), "`status` says nothing of it")


def test_a_replica_writes_through_no_link_in_its_witness_folder(cluster: Cluster) -> None:
    seed, folder = cluster.bundle(4) / "seed", cluster.witnesses / "4"
    before = seed.read_bytes()
    cluster.kill(4, power_cut=True)
    folder.mkdir()
    folder.chmod(0o777)
    (folder / "witness").symlink_to(seed)
    cluster.start(4)
    until(lambda: 4 not in cluster.running() or seed.read_bytes() != before, "a refusal, or the witness")
    require(seed.read_bytes() == before, "the seed is overwritten")
    assert "is a link" in cluster.log("replica4")


def test_a_data_folder_that_was_there_already_is_closed_to_others(cleanup: ExitStack) -> None:
    def make_mount_point(cluster: Cluster) -> None:
        cluster.data(0).mkdir()
        cluster.data(0).chmod(0o755)

    cluster = Cluster(cleanup, edit=make_mount_point)
    require(os.stat(cluster.data(0)).st_mode & 0o077 == 0, "every user can enter the store")


def test_a_replica_never_speaks_with_another_ones_certificate(cluster: Cluster) -> None:
    def is_excluded() -> bool:
        return any(replica["excluded_by"] for replica in cluster.status()["replicas"])

    own = (cluster.bundle(0) / "identity.pem").read_bytes()
    shutil.copy(cluster.bundle(1) / "identity.pem", cluster.bundle(0))
    cluster.kill(1)
    cluster.start(1)
    assert never(10, is_excluded)
    until(lambda: "is replica1's, and this is replica0" in cluster.log("replica0"), "the slip to be named")
    (cluster.bundle(0) / "identity.pem").write_bytes(own)
    cluster.wait_until_ready()
