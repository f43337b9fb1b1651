#!/usr/bin/env python3
"""Takes a cluster on this machine through each procedure of docs/runbook.md while a trace plays.

Prints how long each took and the updates' waits during it. Fails if a promise was broken or an update was
not saved.
"""

import argparse
import json
import shutil
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

REPLICAS = [f"replica{index}" for index in range(5)]
MEMBERS = [*REPLICAS, "node", "operator"]
SWEEP_ADDRESS = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
# Lets one procedure's backlog drain before the next begins.
REST_SECONDS = 4


class Site:
    """A folder stands for each host, and `backup` is what `init` wrote."""

    def __init__(
        self, binary: Path, folder: Path, cleanup: ExitStack, chain_binary: Path | None = None
    ) -> None:
        self.binary, self.folder, self.cleanup = binary, folder, cleanup
        self.backup, self.hosts = folder / "backup", folder / "hosts"
        self.memory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # What was done to each replica and when, as the operations of a trace.
        self.faults: list[tuple[float, str, str]] = []

        self.chain_address = chain = self.free_address()
        layout = f'version = 1\nnetwork = "regtest"\nsweep_address = "{SWEEP_ADDRESS}"\n'
        layout += f'[chain]\nurl = "http://{chain}"\n'
        for name, zone in zip(REPLICAS, "aabbc", strict=True):
            layout += f'[[replica]]\naddress = "{self.free_address()}"\nzone = "{zone}"\n'
            layout += f'data = "data"\nwitness = "{self.memory / name}"\n'
        (folder / "layout.toml").write_text(layout)
        self.run("init", self.backup, "--layout", folder / "layout.toml")
        self.spawn("chain", "chain", "--listen", chain, binary=chain_binary)
        for name in MEMBERS:
            self.install(name)
        for name in REPLICAS:
            self.start(name)
        # Release 0.1.0 forms a cluster by itself.
        if "bootstrap" in self.run("--help"):
            self.run("bootstrap", "--dir", self.hosts / "operator")
        self.wait_until_ready()

    def free_address(self) -> str:
        # Stays bound, so that nothing else takes the port while its replica is down.
        reserved = self.cleanup.enter_context(socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reserved.getsockname()[1]}"

    def run(self, *arguments: str | Path, check: bool = True) -> str:
        command = [self.binary, *arguments, "--log", "error"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if check and result.returncode != 0:
            raise SystemExit(result.stdout + result.stderr)
        return result.stdout

    def spawn(self, name: str, *arguments: str | Path, binary: Path | None = None) -> None:
        with (self.folder / f"{name}.log").open("ab") as log:
            process = subprocess.Popen([binary or self.binary, *arguments], stdout=log, stderr=log)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        self.processes[name] = process

    def chain(self, method: str, *params: object) -> Any:  # noqa: ANN401
        body = json.dumps({"jsonrpc": "2.0", "id": 0, "method": method, "params": params}).encode()
        request = urllib.request.Request(
            f"http://{self.chain_address}", body, {"Authorization": "Basic YXVkaXQ6"}
        )  # audit:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return json.load(response)["result"]

    def install(self, name: str) -> None:
        shutil.copytree(self.backup / name, self.hosts / name)

    def note(self, fault: str, name: str) -> None:
        self.faults.append((time.time(), fault, name))

    def start(self, name: str) -> None:
        self.note("start", name)
        self.spawn(name, "replica", "--dir", self.hosts / name)

    @contextmanager
    def stopped(self, name: str) -> Iterator[None]:
        self.processes[name].terminate()
        self.processes[name].wait()
        self.note("kill", name)
        yield
        self.start(name)
        self.wait_until_ready()

    def power_off(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()
        self.note("power_off", name)
        shutil.rmtree(self.memory / name)

    def wipe(self, name: str) -> None:
        self.note("wipe", name)
        shutil.rmtree(self.hosts / name)

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.run("status", "--json", "--dir", self.hosts / "operator", check=False)))

    def wait_until_ready(self) -> None:
        self.run("status", "--wait", "120", "--dir", self.hosts / "operator")


def upgrade(site: Site, new_binary: Path) -> None:
    for name in REPLICAS:
        with site.stopped(name):
            site.binary = new_binary


def rotate_certificates(site: Site) -> None:
    for _ in range(3):
        site.run("certificates", "rotate", "--dir", site.backup)
        for name in MEMBERS:
            for file in ("trusted.pem", "identity.pem"):
                Path(shutil.copy(site.backup / name / file, site.hosts / name / "new")).replace(
                    site.hosts / name / file
                )
        site.wait_until_ready()
    # Open connections are checked against the retired authority within this time.
    time.sleep(6)


def replace_machine(site: Site) -> None:
    site.power_off("replica1")
    site.wipe("replica1")
    site.install("replica1")
    site.start("replica1")
    site.wait_until_ready()


def restore_by_mistake(site: Site) -> None:
    data, copy = site.hosts / "replica2" / "data", site.folder / "old-data"
    with site.stopped("replica2"):
        site.note("snapshot", "replica2")
        shutil.copytree(data, copy)
    with site.stopped("replica2"):
        site.note("restore", "replica2")
        shutil.rmtree(data)
        copy.rename(data)


def recover_from_blackout(site: Site) -> None:
    for name in REPLICAS:
        site.power_off(name)
    site.wipe("replica4")
    for name in REPLICAS[:4]:
        site.start(name)
    while (site.status()["waiting"] or {}).get("replicas") != [4]:
        if site.status()["serving"]:
            raise SystemExit("four rebooted replicas served without the fifth")
    site.install("replica4")
    site.start("replica4")
    while site.status()["awaiting_replace"] != [4]:
        if site.status()["serving"]:
            raise SystemExit("an empty store counted before the operator had named it")
    site.run("replace", "4", "--yes", "--dir", site.hosts / "operator")
    site.wait_until_ready()


def start_ms(out: Path) -> float:
    return float(json.loads((out / "player.json").read_text())["start_unix_ms"])


def judge(site: Site, out: Path) -> None:
    """The player's own verdict knows of no outside fault, so its record is judged again with them."""
    zero = start_ms(out)
    with (out / "faults.jsonl").open("a") as record:
        for when, fault, name in site.faults:
            if (t := when * 1000 - zero) >= 0:
                print(json.dumps({"t": t, "op": fault, "replica": REPLICAS.index(name)}), file=record)
    site.run("trace", "check", out)


def report(out: Path, spans: dict[str, tuple[float, float]]) -> None:
    zero = start_ms(out)
    lines = map(json.loads, (out / "client.jsonl").read_text().splitlines())
    updates = [(zero + line["t"], line["done"] - line["t"]) for line in lines if line["op"] == "update"]
    print(f"{'procedure':<24}{'took s':>8}{'updates':>9}{'p50 ms':>9}{'p99 ms':>9}{'max ms':>9}")
    for name, (began, ended) in spans.items():
        if ended * 1000 > max(due for due, _ in updates):
            raise SystemExit(f"the trace ended before '{name}' did; give it more --seconds")
        waits = sorted(wait for due, wait in updates if began <= due / 1000 <= ended)
        figures = "".join(f"{waits[(len(waits) - 1) * percent // 100]:9.1f}" for percent in (50, 99, 100))
        print(f"{name:<24}{ended - began:8.1f}{len(waits):9}{figures}")
    totals = json.loads((out / "report.json").read_text())["updates"]
    print(f"{totals['saved']} of {totals['offered']} updates saved, and no promise broken")
    if totals["saved"] != totals["offered"]:
        raise SystemExit(1)


def drill(
    site: Site, procedures: dict[str, Callable[[Site], None]], channels: str, rate: str, seconds: str
) -> None:
    trace, out = site.folder / "trace.jsonl", site.folder / "run"
    size = ["--channels", channels, "--rate", rate, "--seconds", seconds]
    site.run("trace", "generate", *size, "--out", trace)
    site.spawn("replay", "replay", trace, "--out", out, "--patience", "120", "--cluster", site.hosts / "node")
    player = site.processes["replay"]
    # `channels` is null while no trusted replica answers.
    while (site.status()["channels"] or {}).get("updates_saved", 0) <= int(
        channels
    ) and player.poll() is None:
        time.sleep(0.5)

    spans = {}
    for name, procedure in procedures.items():
        time.sleep(REST_SECONDS)
        began = time.time()
        procedure(site)
        spans[name] = (began, time.time())
    player.wait()
    if not (out / "report.json").exists():
        raise SystemExit((site.folder / "replay.log").read_text())
    judge(site, out)
    report(out, spans)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the quorumwatch program")
    parser.add_argument("--upgrade-to", type=Path, help="another build for the rolling upgrade")
    parser.add_argument("--channels", default="40000")
    parser.add_argument("--rate", default="3000", help="updates a second")
    parser.add_argument("--seconds", default="150")
    args = parser.parse_args()
    procedures: dict[str, Callable[[Site], None]] = {
        "nothing": lambda _: time.sleep(REST_SECONDS),
        "rolling upgrade": lambda site: upgrade(site, (args.upgrade_to or args.binary).resolve()),
        "rotate certificates": rotate_certificates,
        "replace a machine": replace_machine,
        "restore by mistake": restore_by_mistake,
        "blackout": recover_from_blackout,
    }

    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        site = Site(args.binary.resolve(), folder, cleanup, chain_binary=args.upgrade_to)
        drill(site, procedures, args.channels, args.rate, args.seconds)


if __name__ == "__main__":
    main()
