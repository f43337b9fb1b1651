"""A pool on loopback: etcd, placers, an agent for each host, and a node in each cell that never stops paying."""

import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from faults.rig.chain import Chain, Parsed
from faults.rig.channel import Channel
from faults.rig.cluster import NODE, PROGRAM, SWEEP_ADDRESS, Cluster, reserve_address
from faults.rig.transaction import script_of
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until

ZONES = "aabbc"
REPAIR_AFTER = 6
WAIT = f"{PATIENCE:.0f}"


class Pool:
    """Ends with `cleanup`. Host `h` is in the zone of slot `h % 5`, and each process leads a group of its own."""

    def __init__(self, cleanup: ExitStack, chain: Chain | None = None) -> None:
        self.cleanup = cleanup
        self.folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.memory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.home = self.folder / "pool"
        self.network = f"127.{random.SystemRandom().randrange(1, 255)}.{os.getpid() % 256}"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.nodes: list[Node] = []
        cleanup.callback(self._print_logs)
        self.chain = chain or Chain(f"{self.network}.1:18443", self.folder / "chain.jsonl")
        if not chain:
            record = self.folder / "chain.jsonl"
            self.spawn("chain", PROGRAM, "chain", "--listen", self.chain.address, "--record", record)
        self.install(f'exec "{shutil.which(PROGRAM)}" replica "$@"')

    def start(self, hosts: int, cells: int, controls: int = 1, keep_old_stores: int = 86_400) -> "Pool":
        self.init([self.host_table(host) for host in range(hosts)], cells, controls, keep_old_stores)
        self.must("pool", "bootstrap", "--wait", WAIT)
        self.nodes = [Node(Cell(self, f"cell{cell}")) for cell in range(cells)]
        self.settle()
        return self

    def init(self, hosts: list[str], cells: int, controls: int = 1, keep_old_stores: int = 86_400) -> None:
        self.create(hosts, cells, controls, keep_old_stores)
        self.boot(len(hosts), controls)

    def create(
        self, hosts: list[str], cells: int, controls: int = 1, keep_old_stores: int = 86_400, slot: str = ""
    ) -> None:
        """`slot` has further lines for each slot's table."""
        text = f"version = 1\nrepair_after_s = {REPAIR_AFTER}\nkeep_old_stores_s = {keep_old_stores}\n"
        text += f'[settings]\nnetwork = "regtest"\nsweep_address = "{SWEEP_ADDRESS}"\n'
        text += "".join(
            f'[[slot]]\nzone = "{z}"\nchain.url = "http://{self.chain.address}"\n{slot}' for z in ZONES
        )
        for control in range(controls):
            text += f'[[control]]\naddress = "127.0.0.1"\ndata = "{self.folder}/etcd{control}"\n'
            text += "".join(f"{key} = {self.free_port()}\n" for key in ("port", "peer_port"))
            self.metrics_port = self.free_port()
            text += f"metrics_port = {self.metrics_port}\n"
        text += "".join(f"[[host]]\n{table}" for table in hosts)
        # As an editor on Windows saves it.
        (self.folder / "layout.toml").write_text(text, encoding="utf-8-sig", newline="\r\n")
        succeed("pool", "init", self.home, "--layout", self.folder / "layout.toml", "--cells", str(cells))

    def boot(self, hosts: int, controls: int = 1) -> None:
        for control in range(controls):
            self.start_etcd(control)
            self.start_placer(control)
        self.start_agents(*range(hosts))

    def free_port(self) -> str:
        return reserve_address(self.cleanup).split(":")[1]

    def install(self, script: str) -> None:
        """The program that agents start."""
        new = self.folder / "new"
        new.write_text(f"#!/bin/sh\n{script}\n")
        new.chmod(0o700)
        new.rename(self.folder / "server")

    def host_table(self, host: int) -> str:
        table = {
            "name": f"host{host}",
            "zone": ZONES[host % 5],
            "address": f"{self.network}.{10 + host}",
            "workers": 2,
            "data": str(self.data(host)),
            "witness": f"{self.memory}/host{host}",
            "durable_witness": f"{self.folder}/host{host}/durable-witness",
            "logs": str(self.folder),
            "command": [f"{self.folder}/server"],
        }
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

    def data(self, host: int) -> Path:
        return self.folder / f"host{host}" / "data"

    def spawn(self, name: str, *command: str | Path, cwd: Path | None = None) -> None:
        with open(self.folder / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, cwd=cwd, process_group=0)
        self.cleanup.callback(end_group, self.processes[name])

    def start_etcd(self, control: int = 0) -> None:
        self.spawn(f"etcd{control}", "etcd", "--config-file", "etcd.json", cwd=self.control(control))

    def start_placer(self, control: int = 0) -> None:
        self.spawn(f"placer{control}", PROGRAM, "pool", "placer", "--dir", self.control(control))

    def control(self, control: int) -> Path:
        return self.home / "controls" / f"control{control}"

    def start_agents(self, *hosts: int) -> None:
        for host in hosts:
            # A plain folder stands in for the control group.
            places = ("--dir", self.host(host), "--cgroup", self.memory / f"host{host}" / "cgroup")
            self.spawn(f"host{host}", PROGRAM, "pool", "agent", *places)

    def host(self, host: int) -> Path:
        return self.home / "hosts" / f"host{host}"

    def add_host(self, host: int) -> None:
        (self.folder / "host.toml").write_text(self.host_table(host))
        self.offline("pool", "host", "add", self.folder / "host.toml")
        self.start_agents(host)

    def end(self, *names: str) -> None:
        for name in names:
            end_group(self.processes[name])

    def stop_agents(self, *hosts: int) -> None:
        """Their replicas go on. No agent is waited for, so that `cleanup` can still end its group."""
        for host in hosts:
            agent = self.processes[f"host{host}"].pid
            os.kill(agent, signal.SIGTERM)
            until(lambda: not is_running(Path(f"/proc/{agent}")), "the agent to stop")  # noqa: B023

    def signal(self, host: int, number: signal.Signals) -> None:
        os.killpg(self.processes[f"host{host}"].pid, number)

    def power_off(self, *hosts: int) -> None:
        self.end(*(f"host{host}" for host in hosts))
        for host in hosts:
            shutil.rmtree(self.memory / f"host{host}", ignore_errors=True)

    def destroy(self, host: int) -> None:
        self.power_off(host)
        shutil.rmtree(self.folder / f"host{host}")

    def etcdctl(self, *arguments: str) -> str:
        url = json.loads((self.control(0) / "etcd.json").read_text())["advertise-client-urls"]
        tls = ["--cacert=trusted.pem", "--cert=identity.pem", "--key=identity.pem"]
        command = ["etcdctl", f"--endpoints={url}", *tls, *arguments]
        return subprocess.run(
            command, cwd=self.home / "operator", check=True, capture_output=True, text=True
        ).stdout

    def page(self, path: str) -> str:
        """From the last control's placer."""
        with urllib.request.urlopen(f"http://127.0.0.1:{self.metrics_port}{path}") as answer:
            return str(answer.read().decode())

    def command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return run(*arguments, "--dir", self.home / "operator")

    def must(self, *arguments: str | Path) -> str:
        return succeed(*arguments, "--dir", self.home / "operator")

    def offline(self, *arguments: str | Path) -> str:
        return succeed(*arguments, "--dir", self.home)

    def status(self) -> Parsed:
        return json.loads(until(lambda: self.command("pool", "status", "--json").stdout, "etcd"))

    def settle(self) -> None:
        self.must("pool", "status", "--wait", WAIT)

    def slots(self, *keys: str) -> list[tuple[Parsed, ...]]:
        cells = self.status()["cells"]
        return [tuple(slot[key] for key in keys) for cell in cells for slot in cell["slots"]]

    def loads(self, *hosts: int) -> list[int]:
        held = [host for (host,) in self.slots("host")]
        return [held.count(f"host{host}") for host in hosts]

    def serves(self) -> None:
        for node in self.nodes:
            node.pays_on()

    def judge(self) -> None:
        for node in self.nodes:
            node.judge()

    def _print_logs(self) -> None:
        """pytest shows the logs if the test fails."""
        for log in sorted(self.folder.glob("*.log")):
            print(f"--- {log.stem}", *log.read_text(errors="replace").splitlines()[-15:], sep="\n")


class Cell(Cluster):
    """One cell, with its gateway. Its replicas belong to the pool."""

    def __init__(self, pool: Pool, name: str) -> None:
        self.cleanup, self.chain, self.folder = pool.cleanup, pool.chain, pool.home / "cells" / name
        self.processes, self.env = {}, {}
        self.node, self.gateway, self.gateway_address = NODE, "gateway", self.free_address()
        self.fee_script = script_of(until(lambda: self.status()["chain"], "the chain")["fee_address"])
        self.chain.deposit([250_000] * 130, self.fee_script)
        self.chain.mine()
        self.start_gateway()
        until(lambda: self._has_wallet(250_000 * 130), "the fee wallet")


class Node:
    """Updates one channel until it is judged."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.channel, self.stop = cluster, Channel(cluster), threading.Event()
        cluster.cleanup.callback(self.stop.set)
        self.resume()

    def resume(self) -> None:
        # After a blackout the gateway may redial later than the pool settles.
        until(lambda: self.cluster.writer.read(self.channel.id), "the gateway's majority")
        self.stop.clear()
        self.paying = ThreadPoolExecutor().submit(self._pay)

    def rest(self) -> None:
        self.pays_on()
        self.stop.set()
        self.paying.result()

    def _pay(self) -> None:
        while not self.stop.wait(0.05):
            self.channel.update(4_000_000 + len(self.channel.ours))

    def pays_on(self) -> None:
        """Returns once updates that began after this call are saved."""
        saved = len(self.channel.ours)
        until(lambda: self.paying.done() or len(self.channel.ours) > saved + 2, "more updates")
        require(not self.paying.done(), f"an update failed: {self.paying.done() and self.paying.exception()}")

    def judge(self) -> None:
        """Today's replicas must hold the last update, and punish the channel's very first state."""
        self.rest()
        cluster, channel = self.cluster, self.channel
        cluster.wait_until_ready()
        last = channel.seq
        require(channel.read().seq == last, "a saved update is lost")
        cheat = channel.theirs[0]
        cluster.chain.hand_to_miner(cheat.tx)
        cluster.chain.mine()
        theirs = max(range(len(cheat.tx.outputs)), key=lambda vout: cheat.tx.outputs[vout][0])
        require(cluster.offers_claim((cheat.tx.id, theirs), PATIENCE), "a cheat is not punished")


def run(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command: list[str | Path] = [PROGRAM, *arguments]
    return subprocess.run(command, check=False, capture_output=True, text=True, timeout=2 * PATIENCE)


def succeed(*arguments: str | Path) -> str:
    done = run(*arguments)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def end_group(leader: subprocess.Popen[bytes]) -> None:
    """Until the leader has been waited for, no other group can get its id."""
    if leader.returncode is None:
        os.killpg(leader.pid, signal.SIGKILL)
        # A killed process still finishes its call, which may make a file in a folder that is about to go.
        until(lambda: not any(map(is_running, members_of(leader.pid))), "the group to end")
        leader.wait()


def members_of(group: int) -> Iterator[Path]:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(ProcessLookupError):
            if os.getpgid(int(process.name)) == group:
                yield process


def is_running(process: Path) -> bool:
    """False for a zombie. Raises if a thread ends meanwhile."""
    states = (stat.read_text().rpartition(") ")[2][0] for stat in process.glob("task/*/stat"))
    return any(state != "Z" for state in states)
