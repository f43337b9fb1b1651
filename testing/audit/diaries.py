"""Turns the six machines' diaries into the faults of a record, on the player's clock."""

from collections.abc import Iterator
from statistics import median

from audit.record import Line
from audit.timeline import CLIENT, STAMP_MS

# A power cut comes within this long of the machine's last sign of life.
POWER_CUT_MS = 100.0
# Clocks are compared by this many of the nearest probes each way.
CLOCK_SAMPLES = 9


class Clock:
    def __init__(self, diaries: list[list[Line]], machine: int, start_ms: float) -> None:
        self._out = [line for line in diaries[machine] if line["op"] == "delay" and line["from"] == CLIENT]
        self._back = [line for line in diaries[CLIENT] if line["op"] == "delay" and line["from"] == machine]
        self._start_ms = start_ms

    def ahead_ms(self, at: float) -> float:
        out, back = (
            median(
                line["ms"] for line in sorted(lines, key=lambda line: abs(line["at"] - at))[:CLOCK_SAMPLES]
            )
            if lines
            else 0.0
            for lines in (self._out, self._back)
        )
        return float(out - back) / 2

    def span(self, since: float, until: float) -> Line:
        early, late = (at - self.ahead_ms(at) - self._start_ms for at in (since, until))
        return {"t": (early + late) / 2, "between": [early - STAMP_MS, late + STAMP_MS]}


def faults(diaries: list[list[Line]], start_ms: float) -> list[Line]:
    found = [
        fault
        for machine, diary in enumerate(diaries)
        for fault in _faults(machine, diary, Clock(diaries, machine, start_ms))
    ]
    found.sort(key=lambda fault: fault["t"])
    return sorted([*found, *_chain_cuts(found)], key=lambda fault: fault["t"])


def _faults(machine: int, diary: list[Line], clock: Clock) -> Iterator[Line]:
    alive = None
    for line in diary:
        match line["op"]:
            case "alive":
                alive = line["at"]
            case "boot" if alive:
                cut = {"op": "power_off", "replica": machine, "drops_writes": True}
                yield cut | clock.span(alive, alive + POWER_CUT_MS)
            case "silence":
                link = {"link": [line["from"], machine]}
                yield link | {"op": "cut"} | clock.span(line["since"], line["since"] + STAMP_MS)
                yield link | {"op": "mend"} | clock.span(line["at"] - STAMP_MS, line["at"])
            case op if "since" in line:
                exit_status = {"exit": line["exit"]} if "exit" in line else {}
                yield (
                    {"op": op, "replica": line.get("replica", machine)}
                    | exit_status
                    | clock.span(line["since"], line["at"])
                )


def _chain_cuts(found: list[Line]) -> Iterator[Line]:
    """The chain runs on the client's machine, and a replica needs the link both ways."""
    cuts = dict.fromkeys(range(CLIENT), 0)
    for fault in (fault for fault in found if CLIENT in fault.get("link", [])):
        replica, is_cut = min(fault["link"]), fault["op"] == "cut"
        cuts[replica] += 1 if is_cut else -1
        if cuts[replica] == is_cut:
            when = {"t": fault["t"], "between": fault["between"]}
            yield {"op": "chain_off" if is_cut else "chain_on", "replica": replica} | when
