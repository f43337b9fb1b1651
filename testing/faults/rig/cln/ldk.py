"""A stock LDK node as a peer of Core Lightning's. It is a process of the example `ldk_failover`."""

import hmac
import json
import subprocess
import threading
from collections import defaultdict
from pathlib import Path

from coincurve import PrivateKey

from faults.rig.chain import Parsed
from faults.rig.cln.node import Node
from faults.rig.cluster import PROGRAM
from faults.rig.waiting import until

EXAMPLE = Path(PROGRAM).parent / "examples/ldk_failover"
# The example knows each node by a number, from which it derives that node's key.
ROUTER = 9


def key_of(name: int) -> PrivateKey:
    """BIP 32's m/0', as LDK's KeysManager has it."""
    master = hmac.digest(b"Bitcoin seed", bytes([name] * 32), "sha512")
    child = hmac.digest(master[32:], b"\0" + master[:32] + (1 << 31).to_bytes(4), "sha512")
    return PrivateKey(master[:32]).add(child[:32])


class Ldk:
    """It keeps connecting to the router, which must have the key of ROUTER."""

    def __init__(self, name: int, router: Node) -> None:
        self.name, self.id = name, key_of(name).public_key.format().hex()
        self.reports: dict[str, list[Parsed]] = defaultdict(list)
        chain, peers = f"http://{router.cluster.chain.address}", [[ROUTER, router.address]]
        settings = {"name": name, "storage": "None", "chain_url": chain, "peers": peers, "verbose": False}
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(
            [EXAMPLE, "node", json.dumps(settings)], stdin=pipe, stdout=pipe, text=True
        )
        router.cluster.cleanup.callback(self.process.wait)
        router.cluster.cleanup.callback(self.process.kill)
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        for report in map(json.loads, self.process.stdout or ()):
            for kind, value in report.items() if isinstance(report, dict) else [(report, None)]:
                self.reports[kind].append(value)

    def tell(self, command: object) -> None:
        print(json.dumps(command), file=self.process.stdin, flush=True)

    def ask(self, command: object, kind: str) -> Parsed:
        self.reports[kind].clear()
        self.tell(command)
        return until(lambda: self.reports[kind], str(command))[0]

    def channels(self) -> list[Parsed]:
        return list(self.ask("ListChannels", "Channels"))

    def send(self, payee: "Ldk", sat: int) -> Parsed:
        """Through the router. Returns the payment's hash."""
        [invoice] = payee.ask({"MakeInvoices": 1}, "Invoices")
        hops = [
            {"to": ROUTER, "short_id": self.channels()[0]["short_ids"][0]},
            {"to": payee.name, "short_id": payee.channels()[0]["short_ids"][1]},
        ]
        self.tell({"Pay": {"invoice": invoice, "sat": sat, "hops": hops}})
        return invoice["hash"]

    def pay(self, payee: "Ldk", sat: int) -> bool:
        payment = self.send(payee, sat)
        until(lambda: payment in self.reports["Sent"] + self.reports["Failed"], "a payment")
        return payment in self.reports["Sent"]
