"""A cluster of real processes, started the way the manual says to."""

import base64
import json
import os
import socket
import subprocess
import tempfile
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import grpc
import pytest
import quorumwatch
from grpc_health.v1 import health_pb2, health_pb2_grpc

BINARY = os.environ.get("QUORUMWATCH", "quorumwatch")
SWEEP_ADDRESS = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
SWEEP_SCRIPT = bytes.fromhex("0014751e76e8199196d454941c45d1b3a323f1433bd6")
# Only a hang reaches this.
PATIENCE = 120.0


class Cluster:
    def __init__(self, folder: Path, cleanup: ExitStack) -> None:
        self.folder = folder
        self._cleanup = cleanup
        self._chain = self._free_address()
        self.metrics = [self._free_address() for _ in range(5)]
        witnesses = cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        layout = f'version = 1\nnetwork = "regtest"\nsweep_address = "{SWEEP_ADDRESS}"\n'
        layout += f'[chain]\nurl = "http://{self._chain}"\n'
        for index, zone in enumerate("aabbc"):
            layout += f'[[replica]]\naddress = "{self._free_address()}"\nzone = "{zone}"\n'
            layout += f'data = "data"\nwitness = "{witnesses}/{index}"\nmetrics = "{self.metrics[index]}"\n'
        (folder / "layout.toml").write_text(layout)
        subprocess.run([BINARY, "init", folder, "--layout", folder / "layout.toml"], check=True)

        self._start("chain", "--listen", self._chain)
        self.replicas = [self._start("replica", "--dir", folder / f"replica{index}") for index in range(5)]
        for command in ("bootstrap", "status"):
            self.wait_for(command)

    def wait_for(self, command: str) -> None:
        wait = ["--wait", f"{PATIENCE:.0f}"]
        subprocess.run([BINARY, command, "--dir", self.folder / "operator", *wait], check=True)

    def _free_address(self) -> str:
        # Stays bound, so that nothing else takes the port. A listener with SO_REUSEADDR can share it.
        reserved = self._cleanup.enter_context(socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reserved.getsockname()[1]}"

    def _start(self, *arguments: str | Path) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([BINARY, *arguments])
        self._cleanup.callback(process.wait)
        self._cleanup.callback(process.kill)
        return process

    def restart(self, process: subprocess.Popen[bytes]) -> subprocess.Popen[bytes]:
        kill(process)
        assert isinstance(process.args, list)
        return self._start(*process.args[1:])

    def start_gateway(self) -> grpc.Channel:
        address = self.gateway_address = self._free_address()
        self.gateway_metrics = self._free_address()
        addresses = ["--listen", address, "--metrics", self.gateway_metrics]
        self.gateway = self._start("gateway", "--dir", self.folder / "node", *addresses)
        channel = self._cleanup.enter_context(quorumwatch.connect(address, self.folder / "node"))
        wait_for_health(channel, health_pb2.HealthCheckResponse.SERVING)
        return channel

    def chain(self, method: str, *params: object) -> object:
        body = json.dumps({"jsonrpc": "2.0", "id": 0, "method": method, "params": params}).encode()
        headers = {"Authorization": "Basic " + base64.b64encode(b"counterparty:").decode()}
        request = urllib.request.Request(f"http://{self._chain}", body, headers)
        return json.loads(fetch(request))["result"]


def kill(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


def fetch(request: urllib.request.Request) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return str(response.read().decode())


def wait_for_health(channel: grpc.Channel, wanted: int) -> None:
    watch = health_pb2_grpc.HealthStub(channel).Watch  # type: ignore[attr-defined]
    reports = watch(health_pb2.HealthCheckRequest(), timeout=PATIENCE, wait_for_ready=True)
    assert any(report.status == wanted for report in reports)


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    with ExitStack() as cleanup:
        yield Cluster(Path(cleanup.enter_context(tempfile.TemporaryDirectory())), cleanup)
