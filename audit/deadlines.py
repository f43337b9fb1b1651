"""Follows the chain block by block, through reorgs, and judges penalties and closes by their deadlines."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from audit.findings import Findings, Promise
from audit.record import Block, Line, Record
from audit.timeline import Phase
from audit.transaction import Outpoint, Transaction, is_balance_script
from audit.updates import OFFERED_GRACE

PENALTY_BLOCKS = 3
CLOSE_BLOCKS = 6
# A block counts against a deadline if a majority had this long to act since the block or fee change before.
REACTION_MS = 250.0
FULL_WEIGHT = 0.95 * 4_000_000


@dataclass(frozen=True)
class Link:
    """A block of the best chain, and whether it counts against each kind of deadline."""

    block: Block
    for_claims: bool
    for_closes: bool
    # The client could reach a trusted majority too.
    for_orders: bool

    def counts_for(self, order: Line) -> bool:
        before = self.block.t - REACTION_MS
        return self.for_closes and (order["done"] < before or (order["t"] < before and self.for_orders))


class Chain:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.links: list[Link] = []
        self.spenders: dict[Outpoint, Transaction] = {}
        self.position: dict[str, int] = {}
        # The confirmed spend of each channel's funding output.
        self.closes: dict[int, Transaction] = {}
        self._previous_t = -math.inf
        self._reorg_blocks_left = 0

    def _transactions(self, block: Block) -> list[Transaction]:
        return [self.record.transactions[txid] for txid in block.txids if txid in self.record.transactions]

    def disconnect(self) -> None:
        # A reorg may reach below the first block of the record.
        for tx in self._transactions(self.links.pop().block) if self.links else []:
            del self.position[tx.txid]
            for outpoint in tx.inputs:
                del self.spenders[outpoint]
            if spend := self.record.funding_spend(tx):
                del self.closes[spend.ch]
        self._reorg_blocks_left = (self._reorg_blocks_left or 1) + 1

    def connect(self, block: Block) -> None:
        transactions = self._transactions(block)
        for tx in transactions:
            self.position[tx.txid] = len(self.links)
            self.spenders |= dict.fromkeys(tx.inputs, tx)
            if spend := self.record.funding_spend(tx):
                self.closes[spend.ch] = tx
        has_room = sum(tx.weight for tx in transactions) < FULL_WEIGHT
        for_closes = self._had_time(block, Phase.can_close) and has_room
        for_orders = self._had_time(block, Phase.can_save)
        self.links.append(Link(block, self._had_time(block, Phase.can_claim), for_closes, for_orders))
        self._reorg_blocks_left = max(self._reorg_blocks_left - 1, 0)
        self._previous_t = block.t

    def _had_time(self, block: Block, able: Callable[[Phase], bool]) -> bool:
        start = block.t - REACTION_MS
        changes = [self._previous_t, *(change["t"] for change in self.record.run.get("feerates", []))]
        if self._reorg_blocks_left or any(start < t <= block.t for t in changes):
            return False
        return all(map(able, self.record.at_worst.during(start, block.t)))

    def untaken(self, cheat: Transaction) -> list[Outpoint]:
        """The outputs of a revoked commitment, or of its second stage, that are not ours yet."""
        missing = []
        for outpoint in cheat.claimable():
            spender = self.spenders.get(outpoint)
            if spender and spender.txid not in self.record.ours:
                outpoint = (spender.txid, spender.inputs.index(outpoint))
                spender = self.spenders.get(outpoint)
            if not spender or spender.txid not in self.record.ours:
                missing.append(outpoint)
        return missing


def check(record: Record, findings: Findings) -> None:
    chain = Chain(record)
    cheats = _cheats(record)
    orders = _orders(record)
    verdicts: dict[str, str | None] = {}
    late: dict[int, str | None] = {}
    took: dict[str, int] = {}
    for block in record.blocks:
        if not block.connected:
            chain.disconnect()
            continue
        chain.connect(block)
        for txid, (ch, revoked_t) in cheats.items():
            if (
                txid in chain.position
                and not verdicts.get(txid)
                and (txid not in took or chain.links[-1].for_claims)
            ):
                since = chain.links[chain.position[txid] + 1 :]
                blocks = sum(link.for_claims and link.block.t > revoked_t + REACTION_MS for link in since)
                missing = chain.untaken(record.transactions[txid])
                if not missing:
                    verdicts[txid] = None
                    took.setdefault(txid, blocks)
                # Nobody can answer a second stage in its own block.
                elif blocks >= PENALTY_BLOCKS and any(parent not in block.txids for parent, _ in missing):
                    verdicts[txid] = (
                        f"channel {ch}: {len(missing)} outputs like {missing[0]} at block {block.height}"
                    )
        for order in orders:
            ch = order["ch"]
            if ch in chain.closes:
                late.setdefault(ch, None)
            elif chain.links[-1].for_closes and not late.get(ch):
                blocks = sum(link.counts_for(order) for link in chain.links)
                if blocks >= order.get("within", CLOSE_BLOCKS):
                    late[ch] = f"channel {ch}, due from {order['t']}, is open at block {block.height}"

    for breach in verdicts.values():
        findings.holds(Promise.PUNISHED, breach is None, breach)
    for breach in late.values():
        findings.holds(Promise.CLOSED, breach is None, breach)
    findings.figures["cheats by the blocks that their penalties took"] = dict(
        sorted(Counter(took.values()).items())
    )
    findings.figures["cheats left unjudged"] = sum(
        txid in chain.position for txid in cheats.keys() - verdicts
    )
    findings.figures["closes left unjudged"] = len({order["ch"] for order in orders} - late.keys())
    findings.figures["blocks that counted"] = (
        f"{sum(link.for_claims for link in chain.links)} of {len(chain.links)}"
    )
    if record.run.get("settled"):
        _balances_swept(chain, findings)


def _orders(record: Record) -> list[Line]:
    """The closes that were taken, and those that an expired HTLC of ours calls for."""
    orders = []
    for ch in record.requests:
        orders += [line for line in record.lines(ch, "close") if line["result"] == "frozen"]
        for last in record.saves(ch)[-1:]:
            due = last.get("stake", {}).get("offered_expiry", math.inf) + OFFERED_GRACE
            if record.blocks and due <= record.blocks[-1].height:
                first = next(block for block in record.blocks if block.height >= due)
                since = max(first.t, last["done"])
                orders.append({"ch": ch, "t": since, "done": since})
    return orders


def _cheats(record: Record) -> dict[str, tuple[int, float]]:
    """Each commitment that the counterparty published and revoked: its channel, and when we saved that."""
    cheats = {}
    for txid, tx in record.transactions.items():
        spend = record.funding_spend(tx)
        if not spend or spend.number is None or txid in record.ours:
            continue
        # Their commitment n is signed only in a step that revokes n - 2. A fact may bring the secret sooner.
        times = [save["done"] for save in record.saves(spend.ch) if save["state"] == spend.number + 2]
        told = (
            line for line in record.lines(spend.ch, "cheat", "remote_close") if line["result"] == "revoked"
        )
        times += [line["done"] for line in told if line.get("txid", txid) == txid]
        if times:
            cheats[txid] = (spend.ch, min(times))
    return cheats


def _balances_swept(chain: Chain, findings: Findings) -> None:
    """Every channel of a trace keeps a balance on both sides, so each commitment has an output of ours."""
    for ch, tx in chain.closes.items():
        spend = chain.record.funding_spend(tx)
        if spend and spend.number is not None:
            claims = ((outpoint, chain.spenders.get(outpoint)) for outpoint in tx.claimable())
            swept = any(
                claim
                and claim.txid in chain.record.ours
                and is_balance_script(claim.scripts[claim.inputs.index(outpoint)])
                for outpoint, claim in claims
            )
        else:
            swept = any(output.script.hex() == chain.record.run["sweep_script"] for output in tx.outputs)
        findings.holds(Promise.PAID, swept, "our balance of channel", ch, "never reached the operator")
