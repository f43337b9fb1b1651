"""`pool upgrade` puts what is installed to use, and succeeds only if it has."""

import os
import shutil
from contextlib import ExitStack

from faults.rig.channel import Channel
from faults.rig.pool import WAIT, Cell, Pool
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within


def founded(pool: Pool, hosts: list[str]) -> Pool:
    pool.init(hosts, cells=1)
    pool.must("pool", "bootstrap", "--wait", WAIT)
    pool.settle()
    return pool


def edit(pool: Pool, old: str, new: str) -> None:
    layout = pool.home / "pool.toml"
    layout.write_text(layout.read_text().replace(old, new))
    assert "host0" in pool.offline("pool", "renew")


def require_outdated(pool: Pool) -> None:
    require(within(PATIENCE, lambda: pool.slots("outdated") == [(True,)] * 5), "replicas pass for current")


def test_a_program_behind_a_wrapper_is_upgraded_and_a_missing_one_is_named(cleanup: ExitStack) -> None:
    pool, nice = Pool(cleanup), shutil.which("nice")
    founded(
        pool,
        [pool.host_table(host).replace("command = [", f'command = ["{nice}", "-n0", ') for host in range(5)],
    )
    pool.install(f"echo new release >&2\n{(pool.folder / 'server').read_text()}")
    require_outdated(pool)
    pool.must("pool", "upgrade", "--wait", WAIT)
    logs = [log.read_text().partition("new release")[2] for log in pool.folder.glob("cell0.*.log")]
    require(["listening" in log for log in logs] == [True] * 5, "a replica runs the old program")

    edit(pool, f'"{nice}"', '"/not/installed"')
    require_outdated(pool)
    require(pool.command("pool", "upgrade", "--wait", "1").returncode != 0, "the upgrade succeeded")
    require(within(PATIENCE, lambda: "/not/installed" in pool.command("pool", "status").stdout), "no cause")


def test_an_upgrade_raises_the_budget_of_a_full_cell(cleanup: ExitStack) -> None:
    pool = Pool(cleanup)
    founded(pool, [pool.host_table(host) + "disk_budget_mib = 128\n" for host in range(5)])
    channel = Channel(Cell(pool, "cell0"))
    for store in pool.folder.glob("host*/data/*/store"):
        with open(store / "growth", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 85 << 20)
    until(lambda: pool.status()["cells"][0]["ready"] == 0, "full stores")
    edit(pool, "disk_budget_mib = 128", "disk_budget_mib = 2048")
    require_outdated(pool)
    upgrade = pool.command("pool", "upgrade", "--wait", WAIT)
    require(upgrade.returncode == 0, upgrade.stderr)
    draft = channel.joint_step(4_100_000)
    require(within(PATIENCE, lambda: channel.save(draft)), "updates are still refused")


def test_an_upgrade_needs_the_marks_only_if_it_moves_them(cleanup: ExitStack) -> None:
    pool = Pool(cleanup)
    pool.create([pool.host_table(host) for host in range(5)], cells=1)
    share, path = pool.folder / "share", pool.folder / "path"
    share.mkdir()
    path.symlink_to(share)
    edit(pool, "[settings]\n", f'[settings]\nmarks = "{path}/marks"\n')
    pool.boot(5)
    pool.must("pool", "bootstrap", "--wait", WAIT)
    pool.settle()
    path.unlink()
    path.touch()
    edit(pool, "workers = 2", "workers = 1")
    require_outdated(pool)
    upgrade = pool.command("pool", "upgrade", "--wait", WAIT)
    require(upgrade.returncode == 0, upgrade.stderr)

    before = pool.slots("pid")
    edit(pool, f"{path}/marks", f"{path}/others")
    require_outdated(pool)
    until(
        lambda: (
            pool.command("pool", "upgrade", "--wait", "1") and any(fault for (fault,) in pool.slots("fault"))
        ),
        "a check",
    )
    require(pool.slots("pid") == before, "a replica has moved to marks that it cannot reach")
