"""A pool's offline folder, as an operator edits, copies and hands it out."""

import os
import shutil
import signal
import subprocess
import threading
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig.pool import WAIT, Pool, run, succeed
from faults.rig.verdict import require


@pytest.fixture
def pool(cleanup: ExitStack) -> Pool:
    """One that has never run."""
    pool = Pool(cleanup)
    pool.create([pool.host_table(host) for host in range(5)], cells=1)
    return pool


def fetch(folder: Path) -> None:
    """As `scp -r` does: files get new times, and links become folders."""
    subprocess.run(
        ["cp", "-rL", folder.rename(folder.with_name("original")), folder], check=True, umask=0o077
    )


@pytest.mark.parametrize(
    ("table", "chain", "cause"),
    [
        ("[settings]", '{ url = "http://rpc:hunter2@127.0.0.1:1" }', "settings takes no `chain`"),
        ("[[host]]", '{ url = "http://127.0.0.1:1", user = "hunter2", cookie_file = "c" }', "host host0"),
    ],
)
def test_a_chain_that_no_replica_could_use_is_refused(pool: Pool, table: str, chain: str, cause: str) -> None:
    file = pool.home / "pool.toml"
    file.write_text(file.read_text().replace(table, f"{table}\nchain = {chain}", 1))
    done = run("pool", "renew", "--dir", pool.home)
    require(done.returncode != 0 and cause in done.stderr, done.stdout + done.stderr)
    require("hunter2" not in (pool.host(0) / "pool.toml").read_text() + done.stderr, "it was handed out")


def test_a_certificate_is_renewed_by_its_expiry_and_not_by_its_files_time(pool: Pool) -> None:
    short, sound = (bundle / "identity.pem" for bundle in (pool.control(0), pool.host(0)))
    issue = ["openssl", "req", "-x509", "-key", str(short), "-subj", "/CN=control0", "-days", "30"]
    short.write_bytes(subprocess.check_output(issue))
    os.utime(sound, (0, 0))
    said = pool.offline("pool", "renew")
    require("control0" in said and "host0" not in said, said)


def test_a_rotation_in_a_copy_reaches_the_hosts_and_the_operator(pool: Pool) -> None:
    fetch(pool.home)
    said = pool.offline("certificates", "rotate", "--cell", "cell0")
    trusted = (pool.home / "cells/cell0/node/trusted.pem").read_text()
    for bundle in (pool.home / "operator/cells/cell0", pool.host(0) / "cells/cell0/replica0"):
        require((bundle / "trusted.pem").read_text() == trusted, f"{bundle} is left behind: {said}")


def test_a_folder_adds_no_cell_without_the_births_or_with_an_open_seed(pool: Pool) -> None:
    pool.boot(hosts=5)
    laptop, status = shutil.copytree(pool.home / "operator", pool.folder / "laptop"), pool.folder / "status"
    succeed("pool", "bootstrap", "--wait", WAIT, "--dir", laptop)
    status.write_text(succeed("pool", "status", "--json", "--wait", WAIT, "--dir", laptop))
    add = ("pool", "cell", "add", "--status", status, "--dir", pool.home)
    require("lacks the birth of cell cell0" in run(*add).stderr, "the next copy would erase a birth")

    shutil.copytree(laptop, pool.home / "operator", dirs_exist_ok=True)
    (pool.home / "authority/master-seed").chmod(0o644)
    require("chmod 600" in run(*add).stderr, "a seed that every user can read was used")
    (pool.home / "authority/master-seed").chmod(0o600)
    succeed(*add)


def test_an_order_outlasts_a_stall_of_etcd(pool: Pool) -> None:
    pool.start_etcd()
    pool.status()
    etcd = pool.processes["etcd0"]
    etcd.send_signal(signal.SIGSTOP)
    threading.Timer(5, etcd.send_signal, [signal.SIGCONT]).start()
    done = pool.command("pool", "drain", "host0")
    require(done.returncode == 0, done.stderr)
