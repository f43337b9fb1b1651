"""Judges the raw record of a run. Exits with 0 only if no promise was broken."""

import argparse
import gc
from collections import Counter
from pathlib import Path

from audit import alarms, broadcasts, deadlines, stalls, updates
from audit.findings import Findings, Promise
from audit.record import Record, read_lines


def judge(folder: Path, trace: Path | None = None) -> Findings:
    record, findings = Record(folder), Findings()
    updates.check(record, findings)
    stalls.check(record, findings)
    broadcasts.check(record, findings)
    deadlines.check(record, findings)
    alarms.check(record, folder, findings)
    # A `replace` may come just after its store has rejoined. One that was needed shows as a stall.
    for fault in (fault for fault in record.faults if fault["op"] != "replace_failed"):
        findings.holds(Promise.PLAYED, not fault["op"].endswith("_failed"), fault["op"], "at", fault["t"])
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
