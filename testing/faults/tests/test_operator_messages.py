"""What goes wrong is named, in words that an operator can act on."""

import re
import subprocess
from pathlib import Path

import pytest

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, Cluster
from faults.rig.disks import FAILING, SlowDisk, swap_disk
from faults.rig.restores import await_salvage, back_up_all, restore_all
from faults.rig.waiting import until, within


def test_a_proven_loss_of_updates_is_logged(cluster: Cluster) -> None:
    channel = Channel(cluster)
    back_up_all(cluster)
    channel.update(4_000_000)
    restore_all(cluster, "images")
    await_salvage(cluster)
    line = f"The cluster is behind: channel {channel.id:016x}"
    assert within(20, lambda: all(line in cluster.log(f"replica{replica}") for replica in ALL))


def test_a_dead_disk_is_named_by_its_folder(cluster: Cluster) -> None:
    channel = Channel(cluster)
    SlowDisk(cluster, 0).delay_flushes(FAILING)
    channel.update(4_000_000)
    until(lambda: "the replica stops" in cluster.log("replica0"), "the failure")
    assert f"cannot flush the log in {cluster.data(0)}" in cluster.log("replica0")


def test_status_warns_of_a_zone_that_the_replicas_name_otherwise(cluster: Cluster) -> None:
    def warnings() -> list[str]:
        return [warning for warning in cluster.status()["warnings"] if "zone" in warning]

    assert not warnings()
    file = cluster.bundle("operator") / "cluster.toml"
    file.write_text(
        file.read_text().replace('zone = "c"', 'zone = "old"').replace('zone = "a"', 'zone = "A"')
    )
    [warning] = warnings()
    assert warning.startswith('Replica 4 is in zone "old" by this bundle, but in "c" by replicas 0')


def test_the_advice_of_a_withdrawal_after_a_total_loss_works_however_the_file_is_saved(
    cluster: Cluster,
) -> None:
    cluster.kill(*ALL, power_cut=True)
    for replica in ALL:
        swap_disk(cluster, replica, keep_as="lost")
    cluster.start(*ALL)
    cluster.bootstrap_by_mistake()
    until(lambda: cluster.status()["all_ready"], "the empty cluster")
    withdraw = ("fee-wallet", "withdraw", "--yes", "--replica", str(cluster.bundle(0)))
    advice = re.search(r"birth, (\w+), into", cluster.command(*withdraw).stderr)
    assert advice
    for encoding in ("utf-8-sig", "utf-16"):
        (cluster.bundle("operator") / "birth").write_bytes(f"{advice[1]} \r\n".encode(encoding))
        cluster.must(*withdraw)
    assert cluster.chain.submitted()


def test_a_birth_with_a_byte_order_mark_is_read(cluster: Cluster) -> None:
    file = cluster.bundle("operator") / "birth"
    birth = file.read_text().strip()
    file.write_bytes(f"{birth}\r\n".encode("utf-8-sig"))
    assert birth in cluster.must("bootstrap")


@pytest.mark.parametrize(
    ("entry", "cause"),
    [
        ('address = "0.0.0.0:9750"', "other hosts cannot dial"),
        ('address = "[::]:9750"', "other hosts cannot dial"),
        ('address = "127.0.0.1:9750"\nmetrics = "127.0.0.1:9750"', "a port of its own"),
        ('address = "localhost:9750"\nmetrics = "0.0.0.0:9750"', "a port of its own"),
        ('address = "localhost:1"\nlisten = "0.0.0.0:9750"\nmetrics = "127.0.0.1:9750"', "a port of its own"),
        (
            'address = "127.0.0.1:9750"\nmetrics = "localhost:9760"',
            "line 9: expected an IP address and a port",
        ),
    ],
)
def test_init_refuses_an_address_that_cannot_work(tmp_path: Path, entry: str, cause: str) -> None:
    layout = 'version = 1\nnetwork = "regtest"\n'
    layout += 'sweep_address = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"\n'
    layout += '[chain]\nurl = "http://127.0.0.1:1"\n'
    entries = [entry, *(f'address = "127.0.0.1:{port}"' for port in range(9751, 9755))]
    for zone, lines in zip("aabbc", entries, strict=True):
        layout += f'[[replica]]\nzone = "{zone}"\n{lines}\n'
    (tmp_path / "layout.toml").write_text(layout)
    command = [PROGRAM, "init", "--layout", "layout.toml"]
    done = subprocess.run(command, cwd=tmp_path, check=False, capture_output=True, text=True)
    assert cause in done.stderr and not (tmp_path / "cluster").exists()
