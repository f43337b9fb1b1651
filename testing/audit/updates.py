"""Judges what the client was told."""

import math
from collections import Counter
from itertools import pairwise

from audit.findings import Findings, Promise
from audit.htlcs import htlc_due
from audit.record import Line, Record
from audit.stalls import PATIENCE_MS
from audit.timeline import CLIENT, MAJORITY, Phase
from audit.transaction import child_secret, parent_secret_number

NOTABLE_WAIT_MS = 100.0


def check_secrets(record: Record, findings: Findings) -> None:
    owners: dict[str, int] = {}
    for ch in record.requests:
        _secrets(ch, record.saves(ch), owners, findings)


def check(record: Record, findings: Findings) -> None:
    for ch in record.requests:
        saves = record.saves(ch)
        _order(ch, saves, findings)
        _majority(record, ch, saves, findings)
        _kept(record, ch, saves, findings)
        _closing_is_final(record, ch, findings)
        _answered(record, ch, findings)

    for fault in (fault for fault in record.faults if "exit" in fault):
        findings.holds(Promise.ANSWERED, False, "a replica exited by itself:", fault)

    lines = [line for lines in record.requests.values() for line in lines]
    findings.figures["requests"] = dict(Counter(f"{line['op']} {line['result']}" for line in lines))
    findings.figures["longest wait with a majority (ms, channel, end)"] = _longest_stall(record)


def _secrets(ch: int, saves: list[Line], owners: dict[str, int], findings: Findings) -> None:
    secrets = {save["state"] - 1: bytes.fromhex(save.get("secret", "")) for save in saves}
    for number, secret in secrets.items():
        parent, bit = parent_secret_number(number)
        chains = len(secrets.get(parent, b"")) != 32 or child_secret(secrets[parent], bit) == secret
        fresh = secret.hex() not in owners
        owners[secret.hex()] = ch
        findings.holds(
            Promise.SECRETS, len(secret) == 32 and chains and fresh, "channel", ch, "secret", number
        )


def _order(ch: int, saves: list[Line], findings: Findings) -> None:
    for before, save in pairwise([{"state": 0, "t": -math.inf}, *saves]):
        proposed = save.get("stake", {}).get("number", save["state"])
        in_turn = (
            save["state"] == before["state"] + 1 == proposed and before["t"] <= save["t"] <= save["done"]
        )
        findings.holds(
            Promise.ORDER, in_turn, "channel", ch, "saved", save["state"], "after", before["state"]
        )


def _majority(record: Record, ch: int, saves: list[Line], findings: Findings) -> None:
    # An update is sent only once the one before it is saved.
    for before, save in pairwise([{"done": -math.inf}, *saves]):
        sent = max(save["t"], before["done"])
        answers = record.at_best.answers(CLIENT, sent, save["done"], trusted=True, flushed=True)
        findings.holds(Promise.MAJORITY_SAVES, answers >= MAJORITY, "channel", ch, "saved at", save["done"])

    closes = record.lines(ch, "close", "mutual_close")
    for close in (close for close in closes if close["result"] == "frozen"):
        # Any one replica can run the freeze, and the channel may have been frozen for an earlier reason.
        start = min(other["t"] for other in closes)
        if not record.lines(ch, "cheat", "remote_close") and not htlc_due(record, ch, close["done"]):
            counts = (record.at_best.answers(r, start, close["done"], True, flushed=True) for r in range(5))
            froze = max(counts) >= MAJORITY
            findings.holds(Promise.MAJORITY_SAVES, froze, "channel", ch, "frozen at", close["done"])


def _kept(record: Record, ch: int, saves: list[Line], findings: Findings) -> None:
    saved = max((save["state"] for save in saves), default=0)
    for read in (read for read in record.lines(ch, "read") if read["result"] == "found"):
        held = read.get("state", -1)
        findings.holds(
            Promise.KEPT, saved <= held <= saved + 1, "channel", ch, "saved", saved, "and holds", held
        )


def _closing_is_final(record: Record, ch: int, findings: Findings) -> None:
    told = [line["done"] for line in record.requests[ch] if line["result"] in ("closing", "frozen")]
    if not told:
        return
    late = [save["state"] for save in record.saves(ch) if save["t"] > min(told)]
    findings.holds(Promise.CLOSING_FINAL, not late, "channel", ch, "was closing, and then saved", late)
    asked = record.lines(ch, "close", "mutual_close", "cheat", "remote_close")
    has_reason = any(line["t"] <= min(told) for line in asked) or htlc_due(record, ch, min(told))
    findings.holds(Promise.NOT_NEEDLESS, has_reason, "channel", ch, "was closing at", min(told))


def _answered(record: Record, ch: int, findings: Findings) -> None:
    for line in record.lines(ch, "update", "resolve", "open", "close", "mutual_close", "read"):
        fine = line["result"] not in ("invalid", "wrong")
        if line["result"] == "unfinished":
            start = line["done"] - PATIENCE_MS
            able = all(phase.can_save() for phase in record.at_worst.during(start, line["done"]))
            fine = line["t"] > start or not able
        findings.holds(
            Promise.ANSWERED, fine, "channel", ch, line["op"], "of", line["t"], "is", line["result"]
        )


def _longest_stall(record: Record) -> tuple[float, int, float]:
    """The longest that a sent update waited while a trusted majority stayed connected, its channel and when."""
    spells = record.at_worst.spells(Phase.can_save)
    stalls = (
        (round(min(end, save["done"]) - max(start, save["t"], before["done"])), ch, save["done"])
        for ch in record.requests
        for before, save in pairwise([{"done": -math.inf}, *record.saves(ch)])
        if save["op"] == "update" and save["done"] - max(save["t"], before["done"]) >= NOTABLE_WAIT_MS
        for start, end in spells
    )
    return max(stalls, default=(0, 0, 0))
