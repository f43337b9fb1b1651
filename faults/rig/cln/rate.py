"""Forwards a second through a stock and a guarded Core Lightning, which take turns between LDK peers."""

import argparse
import os
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, redirect_stdout
from io import StringIO
from pathlib import Path

from faults.rig.cln.ldk import ROUTER, Ldk, prepare
from faults.rig.cln.network import BareCluster
from faults.rig.cln.node import FEE_MSAT, Node
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within

MOST_PEERS = 40
# Core Lightning takes no more.
UNCONFIRMED_A_PEER = 3
SAT = 2_000
# More than either node could forward, so that the invoices last.
INVOICES_A_SECOND = 600


class Side:
    """A router with its peers, each of which pays the next."""

    def __init__(self, router: Node, channels: int) -> None:
        prepare(router)
        router.start()
        self.router, self.channels = router, channels
        self.peers = [Ldk(ROUTER + 1 + place, router) for place in range(min(channels, MOST_PEERS))]
        self.rates: list[float] = []

    def open_more(self) -> None:
        def open_in_turn(place: int) -> None:
            peer, due = self.peers[place], len(range(place, self.channels, len(self.peers)))
            for _ in range(min(due - len(peer.channels()), UNCONFIRMED_A_PEER)):
                peer.tell({"Open": {"peer": ROUTER, "channels": 1}})
                until(lambda: self.stored(peer) == len(peer.channels()), "an opening")

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(open_in_turn, range(len(self.peers))))

    def stored(self, peer: Ldk) -> int:
        return sum(one["num_channels"] for one in self.router.rpc("listpeers", peer.id)["peers"])

    def usable(self) -> list[bool]:
        return [one["is_usable"] for peer in self.peers for one in peer.channels()]

    def count(self, kind: str) -> int:
        return sum(len(peer.reports[kind]) for peer in self.peers)

    def balance_msat(self) -> int:
        until(lambda: not any(one["htlcs"] for one in self.router.channels()), "the HTLCs to end")
        return sum(int(one["to_us_msat"]) for one in self.router.channels())

    def cpu_ms(self) -> list[float]:
        """Of `lightningd`, and of what it has started as `hsmd`."""
        assert self.router.process
        pid = self.router.process.pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        signer = next(child for child in children if "hsmd" in Path(f"/proc/{child}/cmdline").read_text())
        ticks = [sum(map(int, Path(f"/proc/{one}/stat").read_text().split()[13:15])) for one in (pid, signer)]
        return [1000 * count / os.sysconf("SC_CLK_TCK") for count in ticks]

    def take_turn(self, seconds: float, in_flight: int) -> str:
        orders = []
        for payer, payee in zip(self.peers, self.peers[1:] + self.peers[:1], strict=True):
            ups, downs = payer.channels(), payee.channels()
            count = int(seconds * INVOICES_A_SECOND + in_flight) // len(self.peers)
            hops = [
                [
                    {"to": ROUTER, "short_id": random.choice(ups)["short_ids"][0]},
                    {"to": payee.name, "short_id": random.choice(downs)["short_ids"][1]},
                ]
                for _ in range(count)
            ]
            orders.append(list(zip(payee.ask({"MakeInvoices": count}, "Invoices"), hops, strict=True)))

        def keep_paying(place: int) -> None:
            payer, pending = self.peers[place], 0
            while (goes_on := orders[place] and time.monotonic() < began + seconds) or pending:
                if goes_on and pending < max(1, in_flight // len(self.peers)):
                    invoice, hops = orders[place].pop()
                    payer.tell({"Pay": {"invoice": invoice, "sat": SAT, "hops": hops}})
                    pending += 1
                else:
                    require(payer.ends.acquire(timeout=PATIENCE), "a payment is stuck")
                    pending -= 1

        balance, sent, failed = self.balance_msat(), self.count("Sent"), self.count("Failed")
        cpu, began = self.cpu_ms(), time.monotonic()
        with ThreadPoolExecutor(len(self.peers)) as pool:
            list(pool.map(keep_paying, range(len(self.peers))))
        sent, failed = self.count("Sent") - sent, self.count("Failed") - failed
        self.rates.append(sent / (time.monotonic() - began))
        node, signer = ((now - then) / sent for now, then in zip(self.cpu_ms(), cpu, strict=True))
        require(self.balance_msat() - balance == sent * FEE_MSAT, "the router's fees are not exact")
        return f"{self.rates[-1]:.0f}/s, {failed} failed, CPU {node:.1f} + {signer:.1f} ms"


def measure(cleanup: ExitStack, channels: int, turns: int, seconds: float, in_flight: int) -> None:
    cluster = BareCluster(cleanup, coins=[250_000] * (130 + channels // 4))
    stock, guarded = Node(cluster, "stock", holds=False), Node(cluster, "guarded", holds=False)
    guarded.guard()
    sides = [Side(stock, channels), Side(guarded, channels)]
    while len(sides[0].usable()) < channels:
        with ThreadPoolExecutor() as pool:
            list(pool.map(Side.open_more, sides))
        cluster.mine(pause=0)
        while not within(5, lambda: all(sides[0].usable() + sides[1].usable())):
            cluster.mine(pause=0)
    for _ in range(turns):
        print(*(f"{side.router.name} {side.take_turn(seconds, in_flight)}" for side in sides), sep="; ")
    ratio = statistics.median(sides[1].rates) / statistics.median(sides[0].rates)
    print(f"{channels} channels, {in_flight} in flight: {ratio:.2f} of the stock rate", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    # A payment holds one of a channel's 30 slots for a while after it has ended.
    for name, default in {"channels": 4, "turns": 5, "seconds": 5, "in-flight": 56}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    with ExitStack() as cleanup:
        measure(cleanup, **vars(parser.parse_args()))
        # The logs are shown only after a failure.
        with redirect_stdout(StringIO()):
            cleanup.close()


if __name__ == "__main__":
    main()
