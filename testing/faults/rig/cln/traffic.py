"""Payments both ways through the router, and its books afterwards."""

import random
import threading
import time
from collections.abc import Sequence

from faults.rig.cln.network import FUNDING_SAT, Network
from faults.rig.cln.node import FEE_MSAT, Node
from faults.rig.verdict import require
from faults.rig.waiting import until

PAYERS_EACH_WAY = 8


class Traffic:
    """A tenth of them fail at the payee."""

    def __init__(self, cln: Network, dice: random.Random) -> None:
        self.cln, self.is_over = cln, threading.Event()
        # When each payment that has succeeded began and ended.
        self.done: list[tuple[float, float]] = []
        cln.cluster.cleanup.callback(self.is_over.set)
        self.payers = [
            threading.Thread(target=self._keep_paying, args=(step, random.Random(dice.random())))
            for step in [1, -1] * PAYERS_EACH_WAY
        ]
        for thread in self.payers:
            thread.start()

    def _keep_paying(self, step: int, dice: random.Random) -> None:
        while not self.is_over.is_set():
            path: Sequence[Node] = self.cln.path[::step]
            try:
                began, msat = time.monotonic(), dice.choice([1_234, 600_001, 3_000_999])
                invoice = path[-1].invoice(msat) | (
                    {"payment_secret": "11" * 32} if dice.random() < 0.1 else {}
                )
                path[0].rpc("waitsendpay", self.cln.send(path, msat, invoice))
                self.done.append((began, time.monotonic()))
            except OSError:
                time.sleep(0.2)

    def end_and_check_books(self) -> list[int]:
        """Returns the router's two balances, in msat."""
        payer, router, payee = self.cln.path
        self.is_over.set()
        self.cln.resume(payer, payee)
        for thread in self.payers:
            thread.join()
        until(
            lambda: not any(one["htlcs"] for node in self.cln.path for one in node.channels()),
            "the HTLCs to end",
        )
        there, back = paid(payer, payee), paid(payee, payer)
        moved = sum(there) - sum(back)
        gains = (moved + FEE_MSAT * len(there), FEE_MSAT * len(back) - moved)
        due_msat = [FUNDING_SAT * 500 + gain for gain in gains]
        held = [(router.channel(it)["state"], router.channel(it)["to_us_msat"]) for it in (payer, payee)]
        require(
            held == [("CHANNELD_NORMAL", msat) for msat in due_msat], f"the router has {held}, not {due_msat}"
        )
        return due_msat


def paid(sender: Node, receiver: Node) -> list[int]:
    sent = {one["payment_hash"] for one in sender.rpc("listsendpays", status="complete")["payments"]}
    invoices = [one for one in receiver.rpc("listinvoices")["invoices"] if one["status"] == "paid"]
    require(sent == {one["payment_hash"] for one in invoices}, "the two ends differ on a payment")
    return [one["amount_msat"] for one in invoices]
