"""Judges the alarms in the replicas' logs that tell an operator to act on money or keys."""

import math
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from audit.broadcasts import close_ordered
from audit.deadlines import Chain
from audit.findings import Findings, Promise
from audit.htlcs import OFFERED_GRACE
from audit.record import Record, read_lines
from audit.timeline import REPLICAS

WARNING = re.compile(r"(\S+Z) +WARN (.*)")
UNKNOWN_CLOSE = re.compile(r"closed by ([0-9a-f]{64}), which matches no known state")
UNCHECKED_CLOSE = "cannot be explained without three trusted replicas"
# A replica waits this long for three trusted ones before it says so.
TRUST_PATIENCE_MS = 3000.0
FEE_COINS = "waiting for fee coins"
# An alarm may rest on what its replica saw this long before, pauses aside.
STALE_MS = 5000.0
# Only coins with half of their 250,000 sat left are counted. One pays for any claim up to this fee rate, at
# twice the rate, and for a commitment with this many HTLCs.
COIN_SAT, COIN_SAT_VB, COIN_HTLCS = 125_000, 125, 5
MAX_HTLC_SAT = 40_000


@dataclass(frozen=True)
class Alarm:
    t: float
    replica: int
    process: int
    text: str

    def __str__(self) -> str:
        return f"replica {self.replica} at {self.t:.0f}: {self.text}"


def check(record: Record, folder: Path, findings: Findings) -> None:
    name = "process" if record.is_pool else "replica"
    logs = {who: folder / "logs" / f"{name}{who.process}.log" for who in record.processes}
    if not all(log.exists() for log in logs.values()):
        findings.figures["alarms"] = "not judged, for want of the replicas' logs"
        return
    start = next(read_lines(folder / "player.json"))["start_unix_ms"]
    alarms = [
        Alarm(datetime.fromisoformat(stamp).timestamp() * 1000 - start, who.replica, who.process, text)
        for who, log in logs.items()
        for stamp, text in WARNING.findall(log.read_text(errors="replace"))
    ]
    findings.checked[Promise.ALARMS] += len(logs)
    for alarm in alarms:
        if named := UNKNOWN_CLOSE.search(alarm.text):
            findings.holds(Promise.ALARMS, named[1] not in record.transactions, alarm)
        elif UNCHECKED_CLOSE in alarm.text:
            findings.holds(Promise.ALARMS, not _had_trusted_majority(record, alarm), alarm)
    _fee_coins(record, [alarm for alarm in alarms if FEE_COINS in alarm.text], findings)
    kinds = (re.sub(r"\b[0-9a-f]*\d[0-9a-f]*\b", "N", alarm.text.split(":")[0]) for alarm in alarms)
    findings.figures["warnings in the logs"] = dict(Counter(kinds))


def _had_trusted_majority(record: Record, alarm: Alarm) -> bool:
    own = record.at_best_for[alarm.process].during(alarm.t - TRUST_PATIENCE_MS, alarm.t)
    return all(phase.peers(alarm.replica) for phase in own) and all(
        alarm.replica in phase.running and phase.has_majority(REPLICAS - phase.doubted, also=(alarm.replica,))
        for phase in record.at_worst.during(alarm.t - TRUST_PATIENCE_MS, alarm.t)
    )


def _fee_coins(record: Record, alarms: list[Alarm], findings: Findings) -> None:
    since = {alarm: record.at_best.running_back(alarm.replica, alarm.t, STALE_MS) for alarm in alarms}
    least = dict.fromkeys(alarms, math.inf)
    for chain, start, end in _between_blocks(record) if alarms else []:
        if raised := [alarm for alarm in alarms if since[alarm] <= end and start <= alarm.t]:
            spare = _coins_held(chain) - _coins_needed(chain, end)
            least |= {alarm: min(least[alarm], spare) for alarm in raised}
    for alarm in alarms:
        findings.holds(Promise.ALARMS, least[alarm] < 0, alarm, f"(with {least[alarm]} coins to spare)")


def _between_blocks(record: Record) -> Iterator[tuple[Chain, float, float]]:
    chain, start = Chain(record), -math.inf
    for block in record.blocks:
        yield chain, start, block.t
        if block.connected:
            chain.connect(block)
        else:
            chain.disconnect()
        start = block.t
    yield chain, start, math.inf


def _coins_held(chain: Chain) -> int:
    record = chain.record
    change = {
        (txid, index): output.sat
        for txid in chain.position
        for index, output in enumerate(record.transactions[txid].outputs)
        if output.script.hex() in record.fee_scripts
    }
    coins = record.fee_coins | change
    return sum(sat >= COIN_SAT and coin not in chain.spenders for coin, sat in coins.items())


def _coins_needed(chain: Chain, t: float) -> int:
    """The most that all claims together can want by `t`, with no further block."""
    record, cheats = chain.record, chain.record.cheats()
    ending = {spend.ch for tx in record.transactions.values() if (spend := record.funding_spend(tx))}
    ending = {ch for ch in ending if record.cell_of(ch) == record.cell}
    claims = 0
    for ch in ending | {ch for ch in record.requests if record.lines(ch, "close")}:
        stakes = [line["stake"] for line in record.updates(ch) if "stake" in line][-2:]
        htlcs = max((stake.get("htlcs", 0) for stake in stakes), default=0)
        close = chain.closes.get(ch)
        if not close:
            claims += (close_ordered(record, ch, t) <= t) * (1 + htlcs // COIN_HTLCS)
        elif close.txid in cheats:
            claims += len(chain.untaken(close))
        elif close.txid in record.ours:
            left = (index for txid, index in close.claimable() if (txid, index) not in chain.spenders)
            unclaimed = sum(close.outputs[index].sat <= MAX_HTLC_SAT for index in left)
            expiry = min((stake.get("offered_expiry", math.inf) for stake in stakes), default=math.inf)
            # Until ours expire, only the older half can be claimed, whose preimages the node handed over.
            is_near = expiry - OFFERED_GRACE <= record.height_at(t)
            claims += unclaimed if is_near else min(unclaimed, math.ceil(htlcs / 2))
    rates = (change["sat_vb"] for change in record.run.get("feerates", []) if change["t"] <= t)
    return claims * math.ceil(max([1, *rates]) / COIN_SAT_VB)
