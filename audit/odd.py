"""Writes short traces that are legal but odd, one for each corner of the format, into a folder."""

import argparse
import json
from pathlib import Path

from audit.generate import Event

STEP_MS = 400
BLOCK_MS = 1000


def do(op: str, **fields: object) -> Event:
    return {"op": op, **fields}


def update(ch: int, htlcs: int = 2, **fields: object) -> Event:
    return do("update", ch=ch, htlcs=htlcs, **fields)


def each(op: str, *replicas: int) -> list[Event]:
    return [do(op, replica=replica) for replica in replicas]


def at_once(*events: Event) -> list[Event]:
    return [event | {"at_once": True} for event in events]


MINE = do("mine")
BLOCKS = [MINE] * 7
WARM = at_once(*(update(ch) for _ in range(3) for ch in range(4)))
CHEAT = do("cheat", ch=0, back=1, second_stage=True)
CLOSE = do("close", chs=[1])
ENDINGS = [CHEAT, CLOSE, *BLOCKS]

# Each is played over four channels, but for those whose name begins with "none".
TRACES: dict[str, list[Event]] = {
    "empty": [],
    "none": [MINE],
    "none-then-opened": [
        *at_once(do("open", ch=0), update(0), do("open", ch=1), CLOSE, update(0)),
        CHEAT,
        *BLOCKS,
    ],
    "all-at-zero": [
        *WARM,
        *at_once(CHEAT, CLOSE, do("remote_close", ch=2), do("mutual_close", ch=3), MINE),
        *BLOCKS,
    ],
    "untouched": [CHEAT, CLOSE, do("remote_close", ch=2), do("mutual_close", ch=3), *BLOCKS],
    "twice": [*WARM, *[do("close", chs=[1, 1]), CHEAT, do("mutual_close", ch=2), MINE] * 2, *WARM, *BLOCKS],
    "closes": [
        *WARM,
        do("close", chs=[]),
        CLOSE | {"within": 1},
        do("close", chs=[2], within=10**6),
        *BLOCKS,
    ],
    "close-then-cheat": [*WARM, do("close", chs=[0]), CHEAT, *BLOCKS],
    "mutual-then-cheat": [*WARM, do("mutual_close", ch=0), CHEAT, *BLOCKS],
    "cheat-by-reorg": [*WARM, do("close", chs=[0]), MINE, do("reorg", depth=1), CHEAT, *BLOCKS],
    "reorg-first": [do("reorg", depth=1), *WARM, do("reorg", depth=6), *ENDINGS],
    "reorg-deep": [*WARM, *ENDINGS, do("mine", blocks=50), do("reorg", depth=57), *BLOCKS],
    "many-blocks": [*WARM, CHEAT, CLOSE, MINE, MINE, MINE, do("mine", blocks=2000), *BLOCKS],
    "block-bursts": [*WARM, CHEAT, CLOSE, *[do("mine", blocks=3)] * 4],
    "huge": [update(0, 966), update(0, 0), update(0, 966), update(0, 966), update(1, 966), MINE, *ENDINGS],
    "expired": [*(update(ch, 4, expiry=1) for ch in range(4)), *BLOCKS, *BLOCKS],
    "expired-cheat": [update(0, 40, expiry=1), update(0, 0), update(0, 0), *[MINE] * 3, CHEAT, *BLOCKS],
    "fees-low": [*WARM, do("feerate", sat_vb=0.5, floor=0.1), *ENDINGS],
    "fees-high": [*WARM, do("feerate", sat_vb=300, floor=200), *ENDINGS],
    "floor-above-rate": [*WARM, do("feerate", sat_vb=2, floor=40), *ENDINGS],
    "faults-repeated": [*WARM, *each("kill", 0, 0), *each("start", 0, 0, 1), *each("pause", 2, 2), *ENDINGS],
    "faults-idle": [*WARM, do("heal"), *each("resume", 0), *each("chain_on", 1), *ENDINGS],
    "faults-stacked": [
        *WARM,
        *(
            do(op, replica=0)
            for op in ("pause", "snapshot", "kill", "snapshot", "restore", "wipe", "restore", "start")
        ),
        *ENDINGS,
    ],
    "instant-restarts": [
        *at_once(*WARM, *[*each("kill", 0, 1, 2), *each("start", 0, 1, 2)] * 3, *WARM),
        *ENDINGS,
    ],
    "client-restarts": [*at_once(*WARM, *[do("restart_client")] * 5, *WARM), *ENDINGS],
    "client-alone": [
        do("partition", sides=[["client"], [0, 1, 2, 3, 4]]),
        *WARM,
        do("restart_client"),
        CLOSE,
        do("heal"),
        MINE,
        *ENDINGS,
    ],
    "bridge": [*WARM, do("partition", sides=[[0], [1], [2], [3]]), *WARM, *ENDINGS],
    "one-side": [do("partition", sides=[[0, 1]]), *WARM, *ENDINGS],
    "one-on-chain": [*WARM, *each("chain_off", 0, 1, 2, 3), *ENDINGS],
    "ends-with-minority": [*WARM, *each("kill", 0, 1, 2), *WARM, *ENDINGS],
    "ends-with-none": [*WARM, *each("pause", 0, 1), *each("power_off", 2, 3, 4), *WARM, *ENDINGS],
    "old-disk-cheat": [
        *each("snapshot", 2),
        *each("kill", 0, 1),
        *WARM,
        *each("kill", 2, 3, 4),
        *each("restore", 2),
        *each("start", 0, 1, 2),
        *ENDINGS,
        *each("start", 3, 4),
        *BLOCKS,
    ],
    "empty-disk-cheat": [
        *WARM,
        *each("kill", 0, 1, 3, 4),
        *each("wipe", 0, 1),
        *each("start", 0, 1),
        *ENDINGS,
        *each("start", 3, 4),
        *BLOCKS,
    ],
}


def lines(name: str) -> list[Event]:
    timed, t = [{"trace": 1, "channels": 0 if name.startswith("none") else 4, "seed": 2**64 - 1}], 0
    for event in map(dict, TRACES[name]):
        t += 0 if event.pop("at_once", False) else BLOCK_MS if event["op"] == "mine" else STEP_MS
        timed.append({"t": t} | event)
    return timed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    folder.mkdir(parents=True, exist_ok=True)
    for name in TRACES:
        (folder / f"{name}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines(name)))


if __name__ == "__main__":
    main()
