"""Judges each transaction that a replica handed to the chain, whether or not the chain took it."""

import math

from audit.findings import Findings, Promise
from audit.htlcs import htlc_due
from audit.record import FundingSpend, Record, Submission
from audit.timeline import MAJORITY, Timeline
from audit.transaction import ANCHOR_SAT

# A transaction that a majority decided may leave this long after the majority was lost, pauses aside.
IN_FLIGHT_MS = 5000.0
# A penalty may pay this share of what it takes. It may pay the rest too, but only to meet the going rate, which a
# replica's estimate can overshoot.
PENALTY_SHARE, OVERSHOOT = 0.9, 2
# The player gives a cooperative close this many blocks before it is forced.
MUTUAL_CLOSE_BLOCKS = 6


def check(record: Record, findings: Findings) -> None:
    first_confirmed: dict[str, float] = {}
    for block in reversed(record.blocks):
        first_confirmed |= dict.fromkeys(block.txids, block.t)

    revoked = set(record.cheats())
    revoked |= {
        txid
        for txid, tx in record.transactions.items()
        if txid not in record.ours and any(parent in revoked for parent, _ in tx.inputs)
    }
    commitments: dict[int, str] = {}
    for submission in record.submissions:
        if submission.replica is None or submission.process is None:
            continue
        tx = submission.tx
        if spend := record.funding_spend(tx):
            is_first = spend.ch not in commitments
            same = commitments.setdefault(spend.ch, tx.txid) == tx.txid
            findings.holds(Promise.ONE_STATE, same, "channel", spend.ch, "has a second commitment", tx.txid)
            _commitment(record, submission, spend, findings)
            cause = close_ordered(record, spend.ch, submission.t)
            if is_first:
                findings.holds(Promise.NOT_NEEDLESS, cause <= submission.t, "channel", spend.ch, submission.t)
                _not_forced_early(record, spend.ch, submission.t, findings)
        else:
            _destinations(record, submission, findings)
            _budget(record, submission, revoked, findings)
            # Their commitment or second stage is acted on only once it is in a block.
            theirs = {
                txid for txid, _ in tx.inputs if txid in record.transactions and txid not in record.ours
            }
            cause = max((first_confirmed.get(txid, -math.inf) for txid in theirs), default=-math.inf)
        if cause > submission.t:
            cause = -math.inf
        _had_majority(
            record, record.at_best_for[submission.process], submission.replica, submission, cause, findings
        )
    findings.figures["channels whose commitment a replica submitted"] = len(commitments)


def _had_majority(
    record: Record, timeline: Timeline, replica: int, submission: Submission, cause: float, findings: Findings
) -> None:
    # The chain stamps a transaction when it arrives, which can be after its sender has stopped.
    sent = timeline.last_alive(replica, submission.t)
    late = submission.t - sent
    if late > IN_FLIGHT_MS:
        arrival = (submission.tx.txid, "arrived", late, "ms after replica", replica, "stopped")
        findings.holds(Promise.MAJORITY_SENDS, False, *arrival)
        return
    since = max(cause, timeline.running_back(replica, sent, IN_FLIGHT_MS - late))
    is_commitment = record.funding_spend(submission.tx) is not None
    answers = timeline.answers(replica, since, sent, trusted=is_commitment) if since <= sent else 0
    evidence = ("replica", replica, "sent", submission.tx.txid, "at", submission.t, "with", answers)
    findings.holds(Promise.MAJORITY_SENDS, answers >= MAJORITY, *evidence, "replicas since", since)


def _commitment(record: Record, submission: Submission, spend: FundingSpend, findings: Findings) -> None:
    if spend.number is None:
        return
    # Secrets are released in order, so the newest one revokes every commitment below the saved state.
    saved = max((save["state"] for save in record.saves(spend.ch)), default=0)
    evidence = ("replica", submission.replica, "sent state", spend.number, "of channel", spend.ch)
    findings.holds(Promise.NOT_REVOKED, spend.number >= saved, *evidence, "and", saved, "was saved")
    in_flight = len(record.updates(spend.ch)) > saved
    reads = [read["state"] for read in record.lines(spend.ch, "read") if "state" in read]
    known = spend.number <= saved + in_flight and all(held == spend.number for held in reads)
    findings.holds(Promise.ONE_STATE, known, *evidence, "with", saved, "saved and", reads, "read back")


def close_ordered(record: Record, ch: int, t: float) -> float:
    """The earliest time at which anything can have called for our commitment."""
    if htlc_due(record, ch, t):
        return -math.inf
    # Their close is a reason too, should a reorg undo it.
    reasons = record.lines(ch, "close", "mutual_close", "cheat", "remote_close")
    return min((line["t"] for line in reasons), default=math.inf)


def _not_forced_early(record: Record, ch: int, t: float, findings: Findings) -> None:
    reasons = [line for line in record.lines(ch, "close", "cheat", "remote_close") if line["t"] <= t]
    if not reasons and not htlc_due(record, ch, t) and (mutual := record.lines(ch, "mutual_close")):
        # The replica that takes the order may not have seen the newest block.
        due = record.height_at(mutual[0]["t"] - IN_FLIGHT_MS) + MUTUAL_CLOSE_BLOCKS
        evidence = ("the cooperative close of channel", ch, "was forced at", t, "before block", due)
        findings.holds(Promise.NOT_NEEDLESS, record.height_at(t) >= due, *evidence)


def _budget(record: Record, submission: Submission, revoked: set[str], findings: Findings) -> None:
    tx = submission.tx
    values = {outpoint: sat for outpoint in tx.inputs if (sat := record.value(outpoint)) is not None}
    taken = [sat for (parent, _), sat in values.items() if parent in revoked]
    if not taken or len(values) < len(tx.inputs):
        return
    fee = sum(values.values()) - sum(output.sat for output in tx.outputs)
    sat_per_weight = OVERSHOOT * record.dearest_rate(-math.inf, submission.t) / 4
    if taken == [ANCHOR_SAT]:
        # No penalty, but a child that gets the cheat confirmed, as after a reorg.
        cheat = next(record.transactions[parent] for parent, _ in values if parent in revoked)
        taken = [cheat.outputs[vout].sat for _, vout in cheat.claimable()]
        budget = min(PENALTY_SHARE * sum(taken), sat_per_weight * (cheat.weight + tx.weight))
    else:
        budget = max(PENALTY_SHARE * sum(taken), min(sat_per_weight * tx.weight, sum(taken)))
    findings.holds(Promise.BUDGET, fee <= budget, tx.txid, "pays", fee, "to take", sum(taken))


def _destinations(record: Record, submission: Submission, findings: Findings) -> None:
    if not record.run.get("sweep_script"):
        return
    tx = submission.tx
    allowed = {record.run["sweep_script"], *record.fee_scripts}
    second_stage = record.second_stage_outputs(tx)
    strays = [
        index
        for index, output in enumerate(tx.outputs)
        if output.script.hex() not in allowed and index not in second_stage
    ]
    findings.holds(Promise.PAID, not strays, tx.txid, "pays a stranger in outputs", strays)
