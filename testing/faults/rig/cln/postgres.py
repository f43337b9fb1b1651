"""Two PostgreSQL servers, of which one commits only what the other has flushed."""

import os
import shutil
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest

from faults.rig.cluster import Cluster

# Debian keeps the server's programs off the PATH.
INITDB = shutil.which("initdb") or max(map(str, Path("/usr/lib/postgresql").glob("*/bin/initdb")), default="")
needs_postgres = pytest.mark.skipif(not INITDB, reason="PostgreSQL is not installed")
# It refuses to run as root.
USER = "nobody" if os.geteuid() == 0 else None
OPTIONS = (
    "target_session_attrs=read-write"
    "&connect_timeout=3&keepalives_idle=5&keepalives_interval=2&tcp_user_timeout=10000"
)
SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
synchronous_standby_names = '*'
idle_in_transaction_session_timeout = '10s'
"""


class Postgres:
    def __init__(self, cluster: Cluster) -> None:
        self.folder = Path(cluster.cleanup.enter_context(tempfile.TemporaryDirectory()))
        if USER:
            shutil.chown(self.folder, USER)
        self.primary, self.replica = (cluster.free_address().split(":")[1] for _ in range(2))
        hosts = f"127.0.0.1:{self.primary},127.0.0.1:{self.replica}"
        self.wallet = f"wallet=postgres://node@{hosts}/postgres?{OPTIONS}"
        cluster.cleanup.callback(self._end)
        self._run("initdb", "-D", self.primary, "-U", "node", "--auth=trust", "--no-sync")
        with open(self.folder / self.primary / "postgresql.conf", "a") as settings:
            settings.write(SETTINGS)
        self._start(self.primary)
        self._make_replica()

    def lose_primary(self) -> None:
        self._run("pg_ctl", "stop", "-D", self.primary, "-m", "immediate")
        shutil.rmtree(self.folder / self.primary)
        self._run("pg_ctl", "promote", "-D", self.replica)
        self.primary, self.replica = self.replica, self.primary
        self._make_replica()

    def _make_replica(self) -> None:
        source = f"postgres://node@127.0.0.1:{self.primary}/postgres"
        self._run("pg_basebackup", "-d", source, "-D", self.replica, "-R", "--checkpoint=fast", "--no-sync")
        self._start(self.replica)

    def _start(self, port: str) -> None:
        self._run("pg_ctl", "start", "-D", port, "-l", f"{port}.log", "-o", f"-p {port}")

    def _end(self) -> None:
        for port in (self.primary, self.replica):
            with suppress(subprocess.CalledProcessError):
                self._run("pg_ctl", "stop", "-D", port, "-m", "immediate")

    def _run(self, program: str, *arguments: str) -> None:
        command = [str(Path(INITDB).resolve().with_name(program)), *arguments]
        subprocess.run(command, check=True, cwd=self.folder, user=USER, stdout=subprocess.DEVNULL)
