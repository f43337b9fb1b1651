"""Makes the pool's folder, and starts its parts as its units would."""

import argparse
import json
import shutil
import subprocess
from pathlib import Path

SWEEP_ADDRESS = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"
ZONES = "aabbc"
# No two slots may name one Bitcoin node, so the one simulated chain has a port for each.
CHAIN_PORTS = range(8443, 8448)


def layout(args: argparse.Namespace) -> str:
    text = f"version = 1\nrepair_after_s = {args.repair_after}\n"
    text += f'[settings]\nnetwork = "regtest"\nsweep_address = "{SWEEP_ADDRESS}"\nmarks = "operator"\n'
    for zone, port in zip(ZONES, CHAIN_PORTS, strict=True):
        text += f'[[slot]]\nzone = "{zone}"\nchain.url = "http://{args.control}:{port}"\n'
    text += f'[[control]]\naddress = "{args.control}"\ndata = "{args.data}/etcd"\n'
    for number, address in enumerate(args.hosts):
        table = {
            "name": f"host{number}",
            "zone": ZONES[number % 5],
            "address": address,
            "data": f"{args.data}/host{number}",
            "witness": f"/dev/shm/quorumwatch/host{number}",
            "durable_witness": f"{args.witness}/host{number}",
            "max_replicas": max(8, -(-5 * args.cells // len(args.hosts))),
            "command": [str(args.program), "replica"],
        }
        lines = (*(f"{key} = {json.dumps(value)}" for key, value in table.items()), *args.host_key)
        text += "[[host]]\n" + "".join(f"{line}\n" for line in lines)
    return text


def prepare(args: argparse.Namespace) -> None:
    """The players get nodes of their own, so that a scenario of the whole pool can play each cell's first."""
    home, file = args.folder / "pool", args.folder / "layout.toml"
    args.folder.mkdir(parents=True)
    file.write_text(layout(args))

    def run(*words: str | Path) -> None:
        subprocess.run([args.program, *words], check=True, stdout=subprocess.DEVNULL)

    run("pool", "init", home, "--layout", file, "--cells", str(args.cells))
    for number in range(args.players):
        cell, player = home / f"cells/cell{number % args.cells}", f"player{number}"
        shutil.copytree(cell / "operator", args.folder / player / "operator")
        for node in (f"{player}-{node}" for node in range(args.nodes)):
            run("node", "add", node, "--dir", cell)
            (cell / node).rename(args.folder / player / node)


def spawn(out: Path, name: str, *command: str | Path, cwd: Path | None = None) -> None:
    out.mkdir(parents=True, exist_ok=True)
    with (out / f"{name}.log").open("ab") as log:
        subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=cwd)


def start_control(args: argparse.Namespace) -> None:
    bundle = args.folder / "pool/controls/control0"
    spawn(args.out, "chain", args.program, "chain", *(f"--listen=0.0.0.0:{port}" for port in CHAIN_PORTS))
    spawn(args.out, "etcd", "etcd", "--config-file", "etcd.json", cwd=bundle)
    spawn(args.out, "placer", args.program, "pool", "placer", "--dir", bundle)


def start_host(args: argparse.Namespace) -> None:
    spawn(
        args.out,
        "agent",
        args.program,
        "pool",
        "agent",
        "--dir",
        args.folder / f"pool/hosts/host{args.number}",
    )
