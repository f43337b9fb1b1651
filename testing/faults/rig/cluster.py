"""Five replicas, a chain and a gateway, each a process of the program that QUORUMWATCH names."""

import copy
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

import quorumwatch

from faults.rig import node_proxy
from faults.rig.chain import Chain, Parsed
from faults.rig.links import Link
from faults.rig.transaction import Outpoint, script_of
from faults.rig.waiting import PATIENCE, until, within

PROGRAM = os.environ.get("QUORUMWATCH", "quorumwatch")
SWEEP_ADDRESS = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
SWEEP = script_of(SWEEP_ADDRESS)
ALL = tuple(range(5))
NODE = "node"
# A replica's number, or NODE.
Caller = int | str


def reserve_address(cleanup: ExitStack) -> str:
    # Stays bound, so that nothing else takes the port. A listener with SO_REUSEADDR can share it.
    reserved = cleanup.enter_context(socket.socket())
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reserved.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reserved.getsockname()[1]}"


class Cluster:
    """Is ready once it is made, and ends with `cleanup`.

    `coins` are the fee wallet's. `node_hook` puts a proxy before each replica's Bitcoin node, and `linked`
    one on each link, for `split`. `edit` may change the bundles before anything starts.
    """

    def __init__(
        self,
        cleanup: ExitStack,
        *,
        coins: Sequence[int] = (250_000,) * 130,
        node_hook: node_proxy.NodeHook | None = None,
        linked: bool = False,
        awaits_wallet: bool = True,
        edit: Callable[["Cluster"], object] | None = None,
    ) -> None:
        self.cleanup = cleanup
        self.folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.witnesses = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        cleanup.callback(self._print_logs)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # What to add to a process's environment, by its name.
        self.env: dict[str, dict[str, str]] = {}
        self.links: dict[tuple[Caller, int], Link] = {}
        self.chain = Chain(self.free_address(), self.folder / "chain.jsonl")
        self.addresses = [self.free_address() for _ in ALL]
        self.metrics = [self.free_address() for _ in ALL]
        self.node, self.gateway, self.gateway_address = NODE, "gateway", self.free_address()

        self.fee_script = self._init(node_hook)
        if linked:
            self._link_members()
        if edit:
            edit(self)
        self.spawn("chain", "chain", "--listen", self.chain.address, "--record", self.folder / "chain.jsonl")
        until(lambda: self.chain.rpc("getblockcount"), "the chain")
        self.chain.coins(coins, self.fee_script)
        self._first_start()
        self.wait_until_ready()
        self.start_gateway()
        if awaits_wallet:
            until(lambda: self._has_wallet(sum(coins)), "the scan of the fee wallet")

    def _first_start(self) -> None:
        self.start(*ALL)
        self.must("bootstrap", "--wait", f"{PATIENCE:.0f}")

    def _init(self, node_hook: node_proxy.NodeHook | None) -> bytes:
        layout = f'version = 1\nnetwork = "regtest"\nsweep_address = "{SWEEP_ADDRESS}"\n'
        layout += f'[chain]\nurl = "http://{self.chain.address}"\n'
        for replica, zone in enumerate("aabbc"):
            layout += f'[[replica]]\naddress = "{self.addresses[replica]}"\nzone = "{zone}"\ndata = "data"\n'
            layout += f'witness = "{self.witnesses}/{replica}"\nmetrics = "{self.metrics[replica]}"\n'
            if node_hook:
                proxy = node_proxy.serve(self.cleanup, self.chain.address, replica, node_hook)
                layout += f'[replica.chain]\nurl = "http://{proxy}"\n'
        (self.folder / "layout.toml").write_text(layout)
        command: list[str | Path] = [PROGRAM, "init", self.folder, "--layout", self.folder / "layout.toml"]
        said = subprocess.run(command, check=True, capture_output=True, text=True).stdout
        return script_of(re.findall(r"Fee wallet\s+(\S+)", said)[0])

    def _link_members(self) -> None:
        callers: list[Caller] = [*ALL, NODE]
        for caller, replica in itertools.product(callers, ALL):
            if caller != replica:
                link = self.links[caller, replica] = Link(self.cleanup, self.addresses[replica])
                path = self.bundle(caller) / "cluster.toml"
                path.write_text(path.read_text().replace(f'"{self.addresses[replica]}"', f'"{link.address}"'))

    def _has_wallet(self, sat: int) -> bool:
        return [replica.fee_reserve_sat for replica in self.writer.status().replicas] == [sat] * len(ALL)

    def _print_logs(self) -> None:
        """pytest shows them if the test fails."""
        for name in self.processes:
            print(f"--- {name}", *self.log(name).splitlines()[-25:], sep="\n")

    def free_address(self) -> str:
        return reserve_address(self.cleanup)

    def bundle(self, member: Caller) -> Path:
        return self.folder / (member if isinstance(member, str) else f"replica{member}")

    def data(self, replica: int) -> Path:
        return self.bundle(replica) / "data"

    def durable_witness(self, replica: int) -> Path:
        return self.bundle(replica) / "durable-witness"

    @property
    def marks(self) -> Path:
        """The folder that a cluster on one machine gets unasked."""
        return self.folder / "marks"

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def spawn(self, name: str, *arguments: str | Path, program: str = PROGRAM) -> subprocess.Popen[bytes]:
        with open(self.folder / f"{name}.log", "ab") as log:
            env = os.environ | self.env.get(name, {})
            process = subprocess.Popen([program, *arguments], stdout=log, stderr=log, env=env)
        self.processes[name] = process
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def end(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()

    def start(self, *replicas: int) -> None:
        for replica in replicas:
            self.spawn(f"replica{replica}", "replica", "--dir", self.bundle(replica))

    def kill(self, *replicas: int, power_cut: bool = False) -> None:
        for replica in replicas:
            self.end(f"replica{replica}")
            if power_cut:
                shutil.rmtree(self.witnesses / str(replica), ignore_errors=True)

    def running(self) -> list[int]:
        return [replica for replica in ALL if self.processes[f"replica{replica}"].poll() is None]

    def start_gateway(self) -> None:
        self.spawn(self.gateway, "gateway", "--dir", self.bundle(self.node), "--listen", self.gateway_address)
        connection = quorumwatch.connect(self.gateway_address, self.bundle(self.node))
        self.writer = quorumwatch.Writer(self.cleanup.enter_context(connection))
        until(self.writer.new_channel, "the gateway")

    def restart_gateway(self) -> None:
        self.end(self.gateway)
        self.start_gateway()

    def add_node(self, name: str) -> "Cluster":
        """The same cluster, with the writer of a new node."""
        self.node_command("add", name).check_returncode()
        added = copy.copy(self)
        added.node, added.gateway, added.gateway_address = name, f"gateway-{name}", self.free_address()
        added.start_gateway()
        return added

    def node_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command: list[str | Path] = [PROGRAM, "node", *arguments, "--dir", self.folder]
        return subprocess.run(command, check=False, capture_output=True, text=True, timeout=2 * PATIENCE)

    def split(self, *side: Caller) -> None:
        """Cuts every link between `side` and the rest. With no side, all links work."""
        assert self.links, "the cluster was not made with `linked`"
        for (caller, replica), link in self.links.items():
            link.is_cut = (caller in side) != (replica in side)

    def command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        """Runs an operator's command."""
        command: list[str | Path] = [PROGRAM, *arguments, "--dir", self.bundle("operator")]
        return subprocess.run(command, check=False, capture_output=True, text=True, timeout=2 * PATIENCE)

    def must(self, *arguments: str | Path) -> str:
        done = self.command(*arguments)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def await_marks(self) -> None:
        """Until each running replica has landed a mark that it drew after this call."""
        began = time.monotonic()

        def have_landed() -> bool:
            waited_ms = 1000 * (time.monotonic() - began)
            views = self.status()["replicas"]
            ages = [(views[replica]["marks"] or {}).get("confirmed_ms_ago") for replica in self.running()]
            return all(age is not None and age + 1 < waited_ms for age in ages)

        until(have_landed, "marks to land")

    def attest(self, *replicas: int) -> None:
        until(lambda: set(replicas) <= set(self.status()["unwitnessed"]), "the stores with no witness")
        for replica in replicas:
            self.must("attest", str(replica), "--yes")

    def bootstrap_by_mistake(self) -> None:
        """From a copy of the operator's bundle that is older than the cluster."""
        birth = self.bundle("operator") / "birth"
        known = birth.read_text()
        birth.unlink()
        self.must("bootstrap", "--wait", f"{PATIENCE:.0f}")
        birth.write_text(known)

    def wait_until_ready(self) -> None:
        self.must("status", "--wait", f"{PATIENCE:.0f}")

    def status(self) -> Parsed:
        return json.loads(self.command("status", "--json").stdout)

    def never_shows(self, flag: str, seconds: float) -> bool:
        """Whether `status` leaves the flag off. All that were not killed must then answer, since the dead show nothing."""
        if within(seconds, lambda: self.status()[flag]):
            return False
        alive = [one for one in ALL if self.processes[f"replica{one}"].poll() != -signal.SIGKILL]

        def answered() -> Parsed | None:
            status = self.status()
            return status if all(status["replicas"][one]["state"] != "unreachable" for one in alive) else None

        return not until(answered, "the replicas to answer")[flag]

    def alarms(self) -> set[str]:
        return {alarm for replica in self.writer.status().replicas for alarm in replica.alarms}

    def heights(self) -> dict[int, int]:
        return {replica.replica: replica.chain_height for replica in self.writer.status().replicas}

    def mine(self, blocks: int = 1, pause: float = 1.0, seen_by: Sequence[int] | None = None) -> None:
        """Mines at once, waits until the running replicas have the tip, and gives them `pause` seconds more."""
        self.chain.mine(blocks)
        readers = self.running() if seen_by is None else seen_by
        at_tip = {(replica, self.chain.height) for replica in readers}
        until(lambda: at_tip <= self.heights().items(), f"block {self.chain.height} at replicas {readers}")
        time.sleep(pause)

    def is_ours(self, outpoint: Outpoint) -> bool:
        """Whether a confirmed transaction of the cluster's spent it."""
        spender = self.chain.spent.get(outpoint)
        return spender is not None and spender.paid_to(SWEEP, self.fee_script) > 0

    def offers_claim(self, outpoint: Outpoint, seconds: float = 20) -> bool:
        """Waits for the mempool to hold a spend of it."""
        return within(seconds, lambda: self.chain.waiting(outpoint)) is not None

    def fees_paid(self, since: int = 0) -> int:
        """By the cluster's own transactions in the blocks after `since`."""
        ours = [
            tx
            for height, tx in self.chain.mined.values()
            if height > since and tx.paid_to(SWEEP, self.fee_script)
        ]
        return sum(self.chain.fee(tx) for tx in ours if self.chain.values.keys() >= set(tx.spends))
