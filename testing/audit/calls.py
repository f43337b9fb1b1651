"""Judges the calls that rival nodes made through their gateways, as `audit.rivals` records them."""

import math
from collections import Counter, defaultdict
from itertools import pairwise

from audit.findings import Findings, Promise
from audit.record import Line

# A step is known by its commitment number and its version, which the probe hides in the balance.
Step = tuple[int, int]


def judge(calls: list[Line]) -> Findings:
    findings = Findings()
    channels: dict[int, list[Line]] = defaultdict(list)
    for call in calls:
        if "ch" in call:
            channels[call["ch"]].append(call)
    _writers(calls, findings)
    for history in channels.values():
        saves = [call for call in history if call["op"] == "update" and call["result"] == "ok"]
        _saves(history, saves, findings)
        _refusals(history, saves, findings)
        _closes(history, saves, findings)
    findings.figures["calls"] = dict(Counter(f"{call['op']} {call['result']}" for call in calls))
    return findings


def _step(call: Line) -> Step:
    return call["number"], call["version"]


def _writers(calls: list[Line], findings: Findings) -> None:
    """Writers are numbered in the order in which they connected."""
    replaced = {call["writer"] - 1: call["done"] for call in calls if call["op"] == "connect"}
    fenced: dict[int, float] = defaultdict(lambda: math.inf)
    for call in (call for call in calls if call["result"] == "fenced"):
        fenced[call["writer"]] = min(fenced[call["writer"]], call["done"])
    for call in calls:
        if call["op"] == "wrong_role":
            findings.holds(Promise.ROLES, call["result"] != "ok", call)
        if call["op"] not in ("update", "load", "read", "close"):
            continue
        if call["t"] > replaced.get(call["writer"], math.inf):
            findings.holds(Promise.ONE_WRITER, call["result"] != "ok", call)
        if call["t"] > fenced[call["writer"]]:
            findings.holds(Promise.FENCED_FINAL, call["result"] in ("fenced", "unknown"), call)


def _saves(history: list[Line], saves: list[Line], findings: Findings) -> None:
    answers: dict[Step, str] = {}
    for call in history:
        if call["result"] != "ok" or call["op"] not in ("read", "update"):
            continue
        newest = max((save["number"] for save in saves if save["done"] < call["t"]), default=0)
        if call["op"] == "read":
            findings.holds(Promise.KEPT, call["number"] >= newest, call, "after a save of", newest)
        elif call["op"] == "update":
            findings.holds(Promise.ONE_VERSION, call["number"] >= newest, call, "after a save of", newest)
            findings.holds(Promise.SECRETS, call["verified"], call)
            if _step(call) in answers:
                findings.holds(Promise.REPEATABLE, answers[_step(call)] == call["answer"], call)
            answers[_step(call)] = call["answer"]
            follows = call["number"] == 0 or any(
                _may_have_saved(other) and other["number"] == call["number"] - 1 and other["t"] < call["done"]
                for other in history
            )
            findings.holds(Promise.ORDER, follows and call["signed"], call)


def _may_have_saved(call: Line) -> bool:
    return bool(call["op"] == "update" and call["result"] != "refused" and call["signed"])


def _refusals(history: list[Line], saves: list[Line], findings: Findings) -> None:
    possible = [call for call in history if _may_have_saved(call)]
    steps = set(map(_step, possible))
    for read in (call for call in history if call["op"] == "read" and call["result"] == "ok"):
        findings.holds(Promise.REFUSED, _step(read) in steps, read, "shows a step that was only ever refused")
    # A refused step that was saved and then replaced still shows, as a `seq` that nothing else can explain.
    for before, save in pairwise(sorted(saves, key=lambda save: save["seq"])):
        between = sum(
            call["result"] != "ok" and before["number"] <= call["number"] <= save["number"]
            for call in possible
        )
        findings.holds(Promise.REFUSED, save["seq"] - before["seq"] - 1 <= between, save, "after", before)


def _closes(history: list[Line], saves: list[Line], findings: Findings) -> None:
    closes = [call for call in history if call["op"] == "close"]
    closing = [call for call in history if call["result"] == "closing" or call.get("closing")]
    # A read may also show a freeze that is only under way.
    promised = min((call["done"] for call in closing if call["op"] != "read"), default=math.inf)
    if told := [call["done"] for call in closing]:
        asked = any(close["result"] != "refused" and close["t"] < min(told) for close in closes)
        findings.holds(Promise.REFUSED, asked, "closing with no close that may have been taken:", closing[0])
        late = [save for save in saves if save["t"] > min(told)]
        # Sending the newest step again may repeat its answer, which gives away nothing new.
        sent = {_step(call) for call in history if call["op"] == "update" and call["t"] <= min(told)}
        findings.holds(Promise.CLOSING_FINAL, all(_step(save) in sent for save in late), late[:1])
        for read in (call for call in history if call["op"] == "read" and call["result"] == "ok"):
            if read["t"] > promised:
                findings.holds(Promise.CLOSING_FINAL, read["closing"], read, "shows it open again")
    if promised < math.inf:
        sent_out = any(call["op"] == "broadcast" for call in history)
        findings.holds(Promise.CARRIED_OUT, sent_out, "never broadcast, after", closing[0])
    newest = max((save["number"] for save in saves), default=0)
    frozen = [call for call in history if call["op"] in ("close", "broadcast") and call["result"] == "ok"]
    for call in frozen:
        findings.holds(Promise.NOT_REVOKED, call["number"] >= newest, call, "though", newest, "was saved")
        findings.holds(Promise.ONE_STATE, call["number"] == frozen[0]["number"], call, "and", frozen[0])
