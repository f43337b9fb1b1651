"""One `lightningd`, stock or guarded."""

import json
import os
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from faults.rig.chain import Parsed
from faults.rig.cluster import NODE, PROGRAM, Cluster
from faults.rig.waiting import PATIENCE, until

CONNECTOR = os.environ.get("QUORUMWATCH_CLN", PROGRAM + "-cln")
DELTA = 40
FEE_MSAT = 1000
# The plugin `recover` holds addresses on mainnet.
CONFIG = f"""
dev-bitcoind-poll=1
dev-fast-gossip
dev-fast-reconnect
disable-dns
autoconnect-seeker-peers=0
announce-addr-discovered=false
disable-plugin=recover
disable-plugin=recklessrpc
disable-plugin=bcli
plugin={Path(__file__).with_name("plugin.py")}
rescan=5
ignore-fee-limits=false
fee-base={FEE_MSAT}
fee-per-satoshi=0
"""
# Shorter than what `setup` prints, so that a scene needs fewer blocks.
SETTINGS = {"cltv-delta": DELTA, "cltv-final": 24, "watchtime-blocks": 72, "max-concurrent-htlcs": 30}


class CommandError(OSError):
    pass


class Node:
    """Is stopped until `start`. `holds` gives it the hook that holds payments."""

    def __init__(self, cluster: Cluster, name: str, holds: bool = True) -> None:
        self.cluster, self.name, self.holds = cluster, name, holds
        self.folder = cluster.folder / name
        self.home = self.folder / "regtest"
        self.home.mkdir(parents=True)
        self.address = cluster.free_address()
        self.settings = dict(SETTINGS)
        # More lines of its configuration.
        self.lines: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None
        cluster.cleanup.callback(lambda: print(f"--- {name}", *self.notable()[-25:], sep="\n"))
        cluster.cleanup.callback(self.kill)

    def connector(self, command: str, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [CONNECTOR, command, self.home, *arguments], check=False, capture_output=True, text=True
        )

    def must(self, command: str, *arguments: str | Path) -> str:
        done = self.connector(command, *arguments)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def guard(self, bundle: str = NODE, *options: str) -> None:
        lines = self.must("setup", "--dir", self.cluster.bundle(bundle), *options).splitlines()
        self.lines += [line for line in lines if line.split("=")[0] not in self.settings]

    def let_channeld_linger(self) -> None:
        """From its next start, a peer's messages go unread for half a second after that daemon has ended."""
        stock = Path(shutil.which("lightningd") or "").resolve().parents[1] / "libexec/c-lightning"
        wrapper = self.folder / "channeld"
        wrapper.write_text(
            "#!/bin/bash\n"
            '[ "$1" = --version ] || (tail --pid $$ -s 0.05 -f /dev/null; sleep 0.5) <&- 4<&- &\n'
            f'exec {stock}/lightning_channeld "$@"\n'
        )
        wrapper.chmod(0o755)
        self.lines.append(f"subdaemon=channeld:{wrapper}")

    def launch(self) -> None:
        settings = [f"{name}={value}" for name, value in self.settings.items()]
        (self.folder / "config").write_text(
            "\n".join([CONFIG, f"bind-addr={self.address}", *self.lines, *settings])
        )
        env = os.environ | {"CHAIN": self.cluster.chain.address, "HOLDS": "yes" * self.holds}
        command = ["lightningd", f"--lightning-dir={self.folder}", "--network=regtest", "--developer"]
        self._earlier = len(self.log())
        with open(self.folder / "log", "ab") as log:
            self.process = subprocess.Popen(
                command, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )

    def await_start(self) -> None:
        until(lambda: not self.is_running() or "Server started" in self.said(), f"the start of {self.name}")
        self.id: str = self.rpc("getinfo")["id"]

    def said(self) -> str:
        """Since its last launch."""
        return self.log()[self._earlier :]

    def start(self) -> None:
        self.launch()
        self.await_start()

    def refusal(self) -> str:
        """Starts it, and returns what it has said by the time that it has ended or come up."""
        self.launch()
        until(lambda: not self.is_running() or "Server started" in self.said(), "a refusal")
        self.kill()
        return self.said()

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def kill(self) -> None:
        """With all its daemons, which are in the group that `launch` has made."""
        if self.process:
            with suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            self.process = None

    @contextmanager
    def paused(self) -> Iterator[None]:
        assert self.process
        os.killpg(self.process.pid, signal.SIGSTOP)
        try:
            os.waitpid(self.process.pid, os.WUNTRACED)
            yield
        finally:
            os.killpg(self.process.pid, signal.SIGCONT)

    def back_up(self) -> None:
        shutil.copytree(
            self.home,
            self.folder / "backup",
            symlinks=True,
            ignore=shutil.ignore_patterns("lightning-rpc", "*.sock"),
        )

    def restore(self) -> None:
        self.home.rename(self.folder / "newest")
        (self.folder / "backup").rename(self.home)

    def log(self) -> str:
        path = self.folder / "log"
        return path.read_text(errors="replace") if path.exists() else ""

    def notable(self) -> list[str]:
        lines = [line[:300] for line in self.log().splitlines() if "notification topic" not in line]
        return [line for line in lines if "quorumwatch" in line or " INFO " not in line]

    def rpc(self, method: str, *by_place: object, **by_name: object) -> Parsed:
        with socket.socket(socket.AF_UNIX) as link:
            link.settimeout(PATIENCE)
            link.connect(str(self.home / "lightning-rpc"))
            link.sendall(
                json.dumps(
                    {"jsonrpc": "2.0", "id": 0, "method": method, "params": by_place or by_name}
                ).encode()
            )
            with link.makefile() as lines:
                line = lines.readline()
        reply = json.loads(line) if line.endswith("\n") else {"error": "no answer"}
        if "error" in reply:
            raise CommandError(f"{method}: {reply['error']}")
        return reply["result"]

    def connect(self, other: "Node") -> None:
        until(lambda: self.rpc("connect", f"{other.id}@{other.address}"), "a connection")

    def channels(self) -> list[Parsed]:
        return list(self.rpc("listpeerchannels")["channels"])

    def channel(self, other: "Node") -> Parsed:
        return self.rpc("listpeerchannels", other.id)["channels"][-1]

    def invoice(self, msat: int) -> Parsed:
        return self.rpc("invoice", msat, os.urandom(8).hex(), "a test")

    def outcome(self, payment_hash: str) -> str:
        return str(self.rpc("listsendpays", payment_hash=payment_hash)["payments"][-1]["status"])
