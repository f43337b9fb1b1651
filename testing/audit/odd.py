"""Writes short traces that are legal but odd, one for each corner of the format, into a folder."""

import argparse
import json
from pathlib import Path

from audit.generate import Event

STEP_MS = 400
BLOCK_MS = 1000
CROWD = 3000
EXPIRY = 8


def do(op: str, **fields: object) -> Event:
    return {"op": op, **fields}


def update(ch: int, htlcs: int = 2, **fields: object) -> Event:
    return do("update", ch=ch, htlcs=htlcs, **fields)


def each(op: str, *replicas: int) -> list[Event]:
    return [do(op, replica=replica) for replica in replicas]


def after(ms: float, *events: Event) -> list[Event]:
    """Each of them comes this long after the event before it."""
    return [event | {"after_ms": ms} for event in events]


def at_once(*events: Event) -> list[Event]:
    return after(0, *events)


def tails(*then: Event, updates: int = 1, amid: Event | None = None) -> list[Event]:
    """A crowd of channels lose their HTLCs within a second, and stay idle while blocks pass the expiry.

    A second update carries the revocation, so that the record proves it saved even if the client is gone.
    """
    events = after(1 / 3, *(update(ch, expiry=EXPIRY) for ch in range(CROWD)))
    for ch in range(CROWD):
        events += after(1 / 3 if ch else 1500, update(ch, 0)) + at_once(*[update(ch, 0)] * (updates - 1))
        events += at_once(amid) if amid and ch % 141 == 140 else []
    return [*events, *then, *after(5000, MINE), *after(STEP_MS, *[MINE] * (EXPIRY + 9))]


MINE = do("mine")
BLOCKS = [MINE] * 7
WARM = at_once(*(update(ch) for _ in range(3) for ch in range(4)))
CHEAT = do("cheat", ch=0, back=1, second_stage=True)
CLOSE = do("close", chs=[1])
ENDINGS = [CHEAT, CLOSE, *BLOCKS]
RESTART = do("restart_client")
CUT_CLIENT = do("partition", sides=[["client"], [0, 1, 2, 3, 4]])
BLACKOUT = at_once(*each("power_off", 0, 1, 2, 3, 4)) + after(100, *each("start", 0, 1, 2, 3, 4))

# The channels that a trace starts with, by the first word of its name, if not four.
CHANNELS = {"none": 0, "tails": CROWD}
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
    "client-restarts": [*at_once(*WARM, *[RESTART] * 5, *WARM), *ENDINGS],
    "client-alone": [
        CUT_CLIENT,
        *WARM,
        RESTART,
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
    "tails-restarts": tails(amid=RESTART),
    "tails-restarts-blackout": tails(*BLACKOUT, amid=RESTART),
    "tails-restarts-cut": tails(*after(5000, CUT_CLIENT), amid=RESTART),
    "tails-restarts-swap": [
        *each("kill", 0, 1),
        *tails(*after(1000, *each("start", 0, 1), *each("kill", 3, 4)), amid=RESTART),
    ],
    "tails-blackout": tails(*BLACKOUT),
    "tails-cut": tails(*at_once(CUT_CLIENT), updates=2),
    "tails-cut-blackout": tails(*at_once(CUT_CLIENT), *BLACKOUT, updates=2),
}


def lines(name: str) -> list[Event]:
    timed: list[Event] = [{"trace": 1, "channels": CHANNELS.get(name.split("-")[0], 4), "seed": 2**64 - 1}]
    t = 0
    for event in map(dict, TRACES[name]):
        t += event.pop("after_ms", BLOCK_MS if event["op"] == "mine" else STEP_MS)
        timed.append({"t": round(t, 3)} | event)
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
