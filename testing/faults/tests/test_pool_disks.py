"""A pool's hosts with disks that are mounted late, come from another host, hang or have no room."""

import shutil
from contextlib import ExitStack
from pathlib import Path

from faults.rig.pool import Pool, run
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within


def test_a_refusal_spares_a_witness_whose_disk_was_mounted_meanwhile(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=6, cells=1)
    pool.must("pool", "move", "cell0", "0", "host5")
    pool.settle()
    pool.nodes[0].rest()
    pool.nodes[0].cluster.end("gateway")
    pool.power_off(*range(6))

    witness = pool.folder / "host5" / "durable-witness"
    files = [file for file in witness.rglob("*") if file.is_file()]
    pool.data(5).rename(pool.folder / "data-disk")
    disk = witness.rename(pool.folder / "witness-disk")
    for log in ("host5.log", "cell0.0.1.log"):
        (pool.folder / log).write_text("")
    pool.start_agents(5)
    until(lambda: "listening" in (pool.folder / "cell0.0.1.log").read_text(), "the empty stand-in")
    witness.rename(pool.folder / "hidden")
    disk.rename(witness)
    until(
        lambda: "started" in (pool.folder / "host5.log").read_text().partition("have not accepted")[2],
        "its refusal",
    )
    require(files and all(map(Path.exists, files)), "the real witness is deleted")


def test_the_disks_of_a_replica_that_never_moved_serve_on_another_host(cleanup: ExitStack) -> None:
    pool = Pool(cleanup).start(hosts=6, cells=1)
    pool.nodes[0].rest()
    pool.power_off(*range(6))
    shutil.rmtree(pool.folder / "host5")
    (pool.folder / "host0").rename(pool.folder / "host5")
    pool.start_agents(*range(1, 6))
    place = ("pool", "place", "cell0.0.1", "--old-store", "0", "--dir", pool.host(5))
    require(within(PATIENCE, lambda: run(*place).returncode == 0), "the real disks cannot be used")
    at = f"{pool.network}.15:9800"
    until(lambda: pool.command("admit", "0", "--at", at, "--cell", "cell0", "--yes").returncode == 0, "admit")
    pool.settle()
    pool.nodes[0].resume()
    pool.judge()
