"""Judges each transaction that a replica handed to the chain, whether or not the chain took it."""

import math

from audit.findings import Findings, Promise
from audit.record import FundingSpend, Record, Submission
from audit.timeline import MAJORITY
from audit.updates import htlc_due

# A transaction that a majority decided may leave this long after the majority was lost, pauses aside.
IN_FLIGHT_MS = 5000.0
# SIGHASH_SINGLE pairs each HTLC input with the output at its index, whose script the channel fixes.
HTLC_SCRIPT_START = b"\x76\xa9\x14"


def check(record: Record, findings: Findings) -> None:
    first_confirmed: dict[str, float] = {}
    for block in reversed(record.blocks):
        first_confirmed |= dict.fromkeys(block.txids, block.t)

    commitments: dict[int, str] = {}
    for submission in record.submissions:
        if submission.replica is None:
            continue
        tx = submission.tx
        if spend := record.funding_spend(tx):
            is_first = spend.ch not in commitments
            same = commitments.setdefault(spend.ch, tx.txid) == tx.txid
            findings.holds(Promise.ONE_STATE, same, "channel", spend.ch, "has a second commitment", tx.txid)
            _commitment(record, submission, spend, findings)
            cause = _close_ordered(record, spend.ch, submission.t)
            if is_first:
                findings.holds(Promise.NOT_NEEDLESS, cause <= submission.t, "channel", spend.ch, submission.t)
        else:
            _destinations(record, submission, findings)
            # Their commitment or second stage is acted on only once it is in a block.
            theirs = {
                txid for txid, _ in tx.inputs if txid in record.transactions and txid not in record.ours
            }
            cause = max((first_confirmed.get(txid, -math.inf) for txid in theirs), default=-math.inf)
        if cause > submission.t:
            cause = -math.inf
        since = max(cause, record.at_best.running_back(submission.replica, submission.t, IN_FLIGHT_MS))
        answers = record.at_best.answers(submission.replica, since, submission.t, trusted=spend is not None)
        evidence = ("replica", submission.replica, "sent", tx.txid, "at", submission.t, "with", answers)
        findings.holds(Promise.MAJORITY_SENDS, answers >= MAJORITY, *evidence, "replicas since", since)
    findings.figures["channels whose commitment a replica submitted"] = len(commitments)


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


def _close_ordered(record: Record, ch: int, t: float) -> float:
    """The earliest time at which anything can have called for our commitment."""
    if htlc_due(record, ch, t):
        return -math.inf
    # Their close is a reason too, should a reorg undo it.
    reasons = record.lines(ch, "close", "mutual_close", "cheat", "remote_close")
    return min((line["t"] for line in reasons), default=math.inf)


def _destinations(record: Record, submission: Submission, findings: Findings) -> None:
    if not record.run.get("sweep_script"):
        return
    tx = submission.tx
    allowed = {record.run["sweep_script"], *record.fee_scripts}
    second_stage = {
        index
        for index, ((parent, _), script) in enumerate(zip(tx.inputs, tx.scripts, strict=True))
        if parent in record.ours and script.startswith(HTLC_SCRIPT_START)
    }
    strays = [
        index
        for index, output in enumerate(tx.outputs)
        if output.script.hex() not in allowed and index not in second_stage
    ]
    findings.holds(Promise.PAID, not strays, tx.txid, "pays a stranger in outputs", strays)
