#!/usr/bin/env python3
"""Says in one line why each test failed, and what time the host withheld meanwhile.

`causes.py sample` prints the host's counters each second, and `causes.py SAMPLES REPORT...` reads JUnit reports.
"""

import os
import re
import sys
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from xml.etree import ElementTree

COUNTERS = ("stolen cores", "waiting for CPU", "waiting for disk")
# A replay's verdicts, or else what a panic says.
CAUSES = (re.compile(r"^(?:BROKEN|violation) .*", re.MULTILINE), re.compile(r"panicked at .*\n.*"))


def seconds_waited(resource: str) -> float:
    path = Path("/proc/pressure", resource)
    return int(path.read_text().split()[4].removeprefix("total=")) / 1e6 if path.exists() else float("nan")


def sample() -> None:
    while True:
        stolen = int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")
        print(time.time(), stolen, seconds_waited("cpu"), seconds_waited("io"), flush=True)
        time.sleep(1)


def withheld(samples: list[list[float]], began: float, ended: float) -> str:
    """Each counter's mean growth a second."""
    first = max((it for it in samples if it[0] <= began), default=samples[0])
    last = min((it for it in samples if it[0] > max(ended, first[0])), default=samples[-1])
    span = max(last[0] - first[0], 1)
    means = ((after - before) / span for before, after in zip(first[1:], last[1:], strict=True))
    return ", ".join(f"{name} {mean:.2f}" for name, mean in zip(COUNTERS, means, strict=True))


def cause(case: ElementTree.Element, failure: ElementTree.Element) -> str:
    output = "\n".join(case.itertext())
    found = next(filter(None, (pattern.findall(output) for pattern in CAUSES)), [failure.get("message", "")])
    return " ".join("; ".join(list(dict.fromkeys(found))[:2]).split())[:300]


def failures(report: Path, samples: list[list[float]]) -> Iterator[str]:
    for suite in ElementTree.parse(report).iter("testsuite"):
        for case in suite.iter("testcase"):
            for failure in case.findall("failure") + case.findall("error"):
                # pytest dates only the suite.
                dated = case if "timestamp" in case.attrib else suite
                began = datetime.fromisoformat(dated.attrib["timestamp"]).timestamp()
                host = withheld(samples, began, began + float(dated.attrib["time"]))
                yield f"{case.get('classname')} {case.get('name')}: {cause(case, failure)} [{host}]"


def main() -> None:
    if sys.argv[1] == "sample":
        sample()
    samples = [[float(word) for word in line.split()] for line in Path(sys.argv[1]).read_text().splitlines()]
    print(f"the whole run: {withheld(samples, samples[0][0], samples[-1][0])}")
    for report in sys.argv[2:]:
        for line in failures(Path(report), samples):
            print(line)


if __name__ == "__main__":
    main()
