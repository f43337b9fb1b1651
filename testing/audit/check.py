"""Judges the raw record of a run. Exits with 0 only if no promise was broken."""

import argparse
import gc
from collections import Counter
from pathlib import Path

from audit import alarms, broadcasts, deadlines, placement, stalls, updates
from audit.findings import Findings, Promise
from audit.record import Record, read_lines


def judge(folder: Path, trace: Path | None = None) -> Findings:
    record, findings = Record(folder), Findings()
    cells = record.cells()
    updates.check_secrets(record, findings)
    for number, cell in enumerate(cells):
        found = Findings()
        updates.check(cell, found)
        stalls.check(cell, found)
        broadcasts.check(cell, found)
        deadlines.check(cell, found)
        alarms.check(cell, folder, found)
        findings.absorb(found, f"cell {number}: " if record.is_pool else "")
    if record.is_pool:
        placement.check(record, cells, findings)
    findings.figures["faults"] = dict(Counter(fault["op"] for fault in record.faults))
    if trace:
        offered = Counter(event["ch"] for event in read_lines(trace) if event.get("op") == "update")
        for ch, count in offered.items():
            recorded = len(record.lines(ch, "update"))
            findings.holds(
                Promise.ANSWERED, recorded == count, "channel", ch, "has", recorded, "of", count, "updates"
            )
    return findings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="what `quorumwatch replay` was given as --out")
    parser.add_argument(
        "--trace", type=Path, help="also check that the record has every update of this trace"
    )
    args = parser.parse_args()
    # A record is millions of objects that all live to the end.
    gc.disable()
    findings = judge(args.folder, args.trace)
    print(findings)
    raise SystemExit(bool(findings.broken))


if __name__ == "__main__":
    main()
