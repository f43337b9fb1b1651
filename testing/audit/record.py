"""Loads the raw record of a run."""

import copy
import json
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

from audit.pool import Pool, Process
from audit.timeline import Phase, Timeline
from audit.transaction import Outpoint, Transaction, decode

Line = dict[str, Any]
Span = tuple[float, float]
STARTING_SAT_VB = 2.0
HTLC_SCRIPT_START = b"\x76\xa9\x14"


def read_lines(path: Path) -> Iterator[Line]:
    with path.open(encoding="utf-8-sig") as file:
        yield from (json.loads(line) for line in file if line.strip())


def _outpoint(text: str) -> Outpoint:
    txid, vout = text.split(":")
    return txid, int(vout)


@dataclass(frozen=True, slots=True)
class Submission:
    t: float
    # None for the counterparty.
    replica: int | None
    tx: Transaction
    accepted: bool
    # In a pool. Otherwise a replica is the process of its number.
    process: int | None


@dataclass(frozen=True, slots=True)
class Block:
    t: float
    height: int
    txids: list[str]
    connected: bool


@dataclass(frozen=True, slots=True)
class FundingSpend:
    ch: int
    # None for a cooperative close.
    number: int | None


class Record:
    """The whole run, with the timelines and the wallet of cell 0. A cluster with no pool is that cell."""

    def __init__(self, folder: Path) -> None:
        self.funding: dict[Outpoint, tuple[int, int]] = {}
        for line in read_lines(folder / "channels.jsonl"):
            self.funding[_outpoint(line["funding"])] = (line["ch"], line["obscure"])

        self.requests: dict[int, list[Line]] = defaultdict(list)
        for line in read_lines(folder / "client.jsonl"):
            self.requests[line["ch"]].append(line)
        for lines in self.requests.values():
            lines.sort(key=lambda line: (line["done"], line.get("state", 0)))
        self._all_requests = self.requests

        self.submissions: list[Submission] = []
        self.blocks: list[Block] = []
        self._read_chain(folder / "chain.jsonl")
        heights = [block.height for block in self.blocks]
        self._heights = list(accumulate(heights, max, initial=heights[0] - 1 if heights else 0))
        self.transactions = {submission.tx.txid: submission.tx for submission in self.submissions}
        self.ours = {submission.tx.txid for submission in self.submissions if submission.replica is not None}

        # These two files go beyond the trace format, and the checks that need them are skipped without.
        run, coins = folder / "run.json", folder / "coins.jsonl"
        self.run: Line = json.loads(run.read_text()) if run.exists() else {}
        self.header: Line = self.run.get("header", {})
        self.nodes: int = self.header.get("nodes", 1)

        self.faults = list(read_lines(folder / "faults.jsonl"))
        self.is_pool = bool(self.header.keys() & {"cells", "hosts", "repair_after_s"})
        self._placement = list(read_lines(folder / "placement.jsonl")) if self.is_pool else []
        self._coins = list(read_lines(coins)) if coins.exists() else []
        self._enter(0)

    def pool(self) -> Pool:
        return Pool(self.header, self.faults, self._placement)

    def cells(self) -> list["Record"]:
        """Each has its own requests and broadcasts, and shares the chain."""
        if not self.is_pool:
            return [self]
        cells = [copy.copy(self) for _ in range(self.header.get("cells", 1))]
        processes = self.pool().processes
        for number, cell in enumerate(cells):
            cell._enter(number)
            cell.requests = {ch: lines for ch, lines in self.requests.items() if self.cell_of(ch) == number}
            cell.submissions = [
                sent
                for sent in self.submissions
                if sent.process is None or processes[sent.process].cell == number
            ]
        return cells

    def _enter(self, cell: int) -> None:
        self.cell, exclude_after_s = cell, self.header.get("exclude_after_s")
        faults = self.pool().retell(cell) if self.is_pool else self.faults
        self.at_best = Timeline(faults, True, exclude_after_s)
        self.at_worst = Timeline(faults, False, exclude_after_s)
        self.processes = [Process(replica, cell, replica, replica) for replica in range(5)]
        # The hopeful timeline as each process met it.
        self.at_best_for = dict.fromkeys(range(5), self.at_best)
        if self.is_pool:
            self.processes = [who for who in self.pool().processes.values() if who.cell == cell]
            self.at_best_for = {
                who.process: Timeline(self.pool().retell(cell, who), True, exclude_after_s)
                for who in self.processes
            }
        # For each node, the stretches in which one writer of its own had a trusted majority.
        able = self.at_worst.spells(Phase.can_save)
        self.writer_spells = [self._between_restarts(node, able) for node in range(self.nodes)]

        wallet = [coin for coin in self._coins if coin.get("cell", 0) == cell]
        self.fee_scripts = {coin["script"] for coin in wallet}
        self.fee_coins: dict[Outpoint, int] = {_outpoint(coin["outpoint"]): coin["sat"] for coin in wallet}

    def _between_restarts(self, node: int, spells: list[Span]) -> list[Span]:
        own = (fault for fault in self.faults if fault.get("node") in (node, None))
        restarts = sorted(fault["t"] for fault in own if fault["op"] == "restart_client")
        return [
            spell
            for start, end in spells
            for spell in pairwise([start, *(t for t in restarts if start < t < end), end])
        ]

    def _read_chain(self, path: Path) -> None:
        decoded: dict[str, Transaction] = {}
        for line in read_lines(path):
            if line["event"] != "submit":
                self.blocks.append(Block(line["t"], line["height"], line["txids"], line["event"] == "block"))
                continue
            if line["hex"] not in decoded:
                decoded[line["hex"]] = decode(bytes.fromhex(line["hex"]))
            replica = None if line["from"] == "counterparty" else int(line["from"].removeprefix("replica"))
            tx, process = decoded[line["hex"]], line.get("process", replica)
            self.submissions.append(Submission(line["t"], replica, tx, line["accepted"], process))

    def funding_spend(self, tx: Transaction) -> FundingSpend | None:
        for outpoint in tx.inputs:
            if outpoint in self.funding:
                ch, obscure = self.funding[outpoint]
                return FundingSpend(ch, tx.commitment_number(obscure))
        return None

    def node_of(self, ch: int) -> int:
        return 0 if ch < self.header.get("first_node_channels", 0) else ch % self.nodes

    def cell_of(self, ch: int) -> int:
        return self.node_of(ch) % int(self.header.get("cells", 1))

    def lines(self, ch: int, *ops: str) -> list[Line]:
        return [line for line in self._all_requests.get(ch, []) if line["op"] in ops]

    def updates(self, ch: int) -> list[Line]:
        return self.lines(ch, "update", "resolve")

    def saves(self, ch: int) -> list[Line]:
        return [line for line in self.updates(ch) if line["result"] == "saved"]

    def value(self, outpoint: Outpoint) -> int | None:
        txid, vout = outpoint
        if txid in self.transactions:
            return self.transactions[txid].outputs[vout].sat
        return self.fee_coins.get(outpoint)

    def dearest_rate(self, start: float, end: float) -> float:
        """The most that other people's traffic paid between those times, in sat/vB."""
        changes = [change for change in self.run.get("feerates", []) if change["t"] <= end]
        at_start = [STARTING_SAT_VB, *(change["sat_vb"] for change in changes if change["t"] <= start)][-1]
        return float(max([at_start, *(change["sat_vb"] for change in changes if change["t"] > start)]))

    def height_at(self, t: float) -> int:
        """The greatest that the chain had reached by then."""
        return self._heights[bisect_right(self.blocks, t, key=lambda block: block.t)]

    def second_stage_outputs(self, tx: Transaction) -> set[int]:
        """SIGHASH_SINGLE pairs each HTLC input of our commitment with the output at its index."""
        inputs = enumerate(zip(tx.inputs, tx.scripts, strict=True))
        return {
            index
            for index, ((parent, _), script) in inputs
            if parent in self.ours and script.startswith(HTLC_SCRIPT_START)
        }

    def cheats(self) -> dict[str, tuple[int, float]]:
        """Each commitment that the counterparty published and revoked: its channel, and when we saved that."""
        cheats = {}
        for txid, tx in self.transactions.items():
            spend = self.funding_spend(tx)
            if not spend or spend.number is None or txid in self.ours or self.cell_of(spend.ch) != self.cell:
                continue
            # Their commitment n is signed only in a step that revokes n - 2. A fact may bring the secret sooner.
            times = [save["done"] for save in self.saves(spend.ch) if save["state"] == spend.number + 2]
            told = (
                line for line in self.lines(spend.ch, "cheat", "remote_close") if line["result"] == "revoked"
            )
            times += [line["done"] for line in told if line.get("txid", txid) == txid]
            if times:
                cheats[txid] = (spend.ch, min(times))
        return cheats
