"""Follows the chain block by block, through reorgs, and judges penalties and closes by their deadlines."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from audit.findings import Findings, Promise
from audit.htlcs import OFFERED_GRACE
from audit.record import Block, Line, Record
from audit.timeline import Phase
from audit.transaction import Outpoint, Transaction, is_balance_script

PENALTY_BLOCKS = 3
CLOSE_BLOCKS = 6
# A block counts against a deadline if a majority had this long to act since the block or fee change before.
REACTION_MS = 250.0
# What a revoked HTLC adds to a penalty, and what a second-stage output takes in a penalty of its own.
INPUT_VBYTES, LONE_PENALTY_VBYTES = 105, 134
BLOCK_WEIGHT = 4_000_000
FULL_WEIGHT = 0.95 * BLOCK_WEIGHT


@dataclass(frozen=True)
class Link:
    """A block of the best chain, and whether it counts against each kind of deadline."""

    block: Block
    for_claims: bool
    for_closes: bool
    is_full: bool
    # The client could reach a trusted majority too.
    for_orders: bool
    # Any three were up and connected, whatever their disks held, and one saw the chain.
    had_three: bool
    # What a transaction had to pay to get in, at any time since the block before.
    sat_vb: float
    # All five were down shortly before, so a close that nobody ordered had to wait.
    awaits_proof: bool

    def counts_for(self, order: Line) -> bool:
        before = self.block.t - REACTION_MS
        if self.awaits_proof and order.get("for_htlc"):
            return False
        return self.for_closes and (order["done"] < before or (order["t"] < before and self.for_orders))


class Chain:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.links: list[Link] = []
        self.spenders: dict[Outpoint, Transaction] = {}
        self.position: dict[str, int] = {}
        # The confirmed spend of each channel's funding output.
        self.closes: dict[int, Transaction] = {}
        # For a full block, the weight of its closes with each deadline.
        self._deadlines_served: dict[float, Counter[int]] = {}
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
                self.closes.pop(spend.ch, None)
        self._reorg_blocks_left = (self._reorg_blocks_left or 1) + 1

    def connect(self, block: Block) -> None:
        transactions = self._transactions(block)
        for tx in transactions:
            self.position[tx.txid] = len(self.links)
            self.spenders |= dict.fromkeys(tx.inputs, tx)
            if (spend := self.record.funding_spend(tx)) and self.record.cell_of(spend.ch) == self.record.cell:
                self.closes[spend.ch] = tx
        is_full = sum(tx.weight for tx in transactions) >= FULL_WEIGHT
        for_claims, for_closes, for_orders = (
            self._had_time(block, able) for able in (Phase.can_claim, Phase.can_close, Phase.can_save)
        )
        had_three = self._had_time(block, Phase.has_chain_majority)
        sat_vb = self.record.dearest_rate(self._previous_t, block.t) + 1
        waits = self.record.at_worst.awaits_proof(block.t - REACTION_MS)
        self.links.append(Link(block, for_claims, for_closes, is_full, for_orders, had_three, sat_vb, waits))
        self._reorg_blocks_left = max(self._reorg_blocks_left - 1, 0)
        self._previous_t = block.t

    def _had_time(self, block: Block, able: Callable[[Phase], bool]) -> bool:
        start = block.t - REACTION_MS
        changes = [self._previous_t, *(change["t"] for change in self.record.run.get("feerates", []))]
        if self._reorg_blocks_left or any(start < t <= block.t for t in changes):
            return False
        return all(map(able, self.record.at_worst.during(start, block.t)))

    def had_revocation(self, link: Link, revoked_t: float) -> bool:
        """Whether a connected majority is sure to have held it."""
        if link.for_claims or not link.had_three:
            return link.for_claims
        start, timeline = link.block.t - REACTION_MS, self.record.at_worst
        holders = timeline.holders(revoked_t, start)
        return all(phase.can_claim(holders) for phase in timeline.during(start, link.block.t))

    def owed(self, cheat: Transaction) -> list[Outpoint]:
        """The untaken outputs that would have brought more than they cost in the last block."""
        costs = {cheat.txid: INPUT_VBYTES}
        return [
            outpoint
            for outpoint in self.untaken(cheat)
            if (self.record.value(outpoint) or 0)
            > self.links[-1].sat_vb * costs.get(outpoint[0], LONE_PENALTY_VBYTES)
        ]

    def is_stalled(self, order: Line) -> bool:
        """Whether it is overdue by the blocks in which any three were connected."""
        links = (link for link in self.links if link.had_three and order["t"] < link.block.t - REACTION_MS)
        return sum(not link.is_full for link in links) >= int(order.get("within", CLOSE_BLOCKS))

    def is_overdue(self, order: Line) -> bool:
        """A full block counts only if it had room for closes that were plainly less urgent."""
        if not self.links[-1].counts_for(order):
            return False
        links = (link for link in self.links if link.counts_for(order))
        blocks = sum(not link.is_full or self._spent_on_later(link.block, order) for link in links)
        return blocks >= int(order.get("within", CLOSE_BLOCKS))

    def _spent_on_later(self, block: Block, order: Line) -> bool:
        if block.t not in self._deadlines_served:
            served = self._deadlines_served[block.t] = Counter()
            for tx in self._transactions(block):
                spend = self.record.funding_spend(tx)
                if spend and tx.txid in self.record.ours and self._only_ordered(spend.ch):
                    closes = self.record.lines(spend.ch, "close")
                    served[min(self._deadline(close, close["t"]) for close in closes)] += tx.weight
        # The cluster counts from some height between an order and its answer.
        latest = self._deadline(order, order["done"] + REACTION_MS)
        later = (weight for deadline, weight in self._deadlines_served[block.t].items() if deadline > latest)
        return sum(later) > BLOCK_WEIGHT - FULL_WEIGHT

    def _only_ordered(self, ch: int) -> bool:
        others = self.record.lines(ch, "mutual_close", "cheat", "remote_close")
        return bool(self.record.lines(ch, "close")) and not others

    def _deadline(self, order: Line, since: float) -> int:
        return self.record.height_at(since) + int(order.get("within", CLOSE_BLOCKS))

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
    cheats = record.cheats()
    orders = _orders(record)
    verdicts: dict[str, str | None] = {}
    late: dict[int, str | None] = {}
    took: dict[str, int] = {}
    stalled_cheats: set[int] = set()
    stalled_closes: set[int] = set()
    for block in record.blocks:
        if not block.connected:
            chain.disconnect()
            continue
        chain.connect(block)
        counts = chain.links[-1].had_three
        if not block.txids and not counts:
            continue
        for txid, (ch, revoked_t) in cheats.items():
            if txid in chain.position and not verdicts.get(txid) and (txid not in took or counts):
                later = chain.links[chain.position[txid] + 1 :]
                since = [link for link in later if link.had_three and link.block.t > revoked_t + REACTION_MS]
                missing = chain.owed(record.transactions[txid])
                if not missing:
                    verdicts[txid] = None
                    took.setdefault(txid, len(since))
                # Nobody can answer a second stage in its own block.
                elif len(since) >= PENALTY_BLOCKS and any(parent not in block.txids for parent, _ in missing):
                    stalled_cheats.add(ch)
                    if sum(chain.had_revocation(link, revoked_t) for link in since) >= PENALTY_BLOCKS:
                        how = f"{len(missing)} outputs like {missing[0]} at block {block.height}"
                        verdicts[txid] = f"channel {ch}: {how}"
        for order in orders:
            ch = order["ch"]
            if ch in chain.closes:
                late.setdefault(ch, None)
            elif not late.get(ch) and chain.is_overdue(order):
                late[ch] = f"channel {ch}, due from {order['t']}, is open at block {block.height}"
            elif counts and ch not in stalled_closes and chain.is_stalled(order):
                stalled_closes.add(ch)

    for breach in verdicts.values():
        findings.holds(Promise.PUNISHED, breach is None, breach)
    for breach in late.values():
        findings.holds(Promise.CLOSED, breach is None, breach)
    for promise, channels in [(Promise.PUNISHED, stalled_cheats), (Promise.CLOSED, stalled_closes)]:
        if channels:
            how = f"{len(channels)} channels, such as {min(channels)}, were late if any three connected count"
            findings.stalled[promise].append(how)
    findings.figures["cheats by the blocks with any three connected that their penalties took"] = dict(
        sorted(Counter(took.values()).items())
    )
    findings.figures["cheats left unjudged"] = sum(
        txid in chain.position for txid in cheats.keys() - verdicts
    )
    findings.figures["closes left unjudged"] = len({order["ch"] for order in orders} - late.keys())
    findings.figures["blocks that counted"] = (
        f"{sum(link.had_three for link in chain.links)} of {len(chain.links)}"
    )
    if record.run.get("settled"):
        _balances_swept(chain, findings)
        _second_stages_swept(chain, findings)
        _closing_channels_closed(chain, findings)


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
                orders.append({"ch": ch, "t": since, "done": since, "for_htlc": True})
    return orders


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


def _second_stages_swept(chain: Chain, findings: Findings) -> None:
    sent = {submission.tx.txid for submission in chain.record.submissions if submission.replica is not None}
    for txid in chain.position.keys() & sent:
        for index in chain.record.second_stage_outputs(chain.record.transactions[txid]):
            swept = (txid, index) in chain.spenders
            findings.holds(Promise.PAID, swept, "output", index, "of our HTLC transaction", txid, "was left")


def _closing_channels_closed(chain: Chain, findings: Findings) -> None:
    for ch, lines in chain.record.requests.items():
        if any(line["result"] in ("closing", "frozen") for line in lines):
            findings.holds(Promise.CARRIED_OUT, ch in chain.closes, "channel", ch, "is still open")
