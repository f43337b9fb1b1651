"""`replay --settle` waits for a penalty that is on its way, and still fails one that is late."""

import json
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from faults.rig.chain import Parsed
from faults.rig.cluster import NODE, PROGRAM, Cluster
from faults.rig.node_proxy import Forward, HttpFailure, Json
from faults.rig.waiting import PATIENCE

CHEAT = """{"trace": 1, "channels": 1, "seed": 7}
{"t": 0, "op": "update", "ch": 0, "htlcs": 2}
{"t": 100, "op": "update", "ch": 0, "htlcs": 0}
{"t": 200, "op": "update", "ch": 0, "htlcs": 0}
{"t": 1500, "op": "cheat", "ch": 0, "back": 1}
"""


def settle_a_cheat(cleanup: ExitStack, before_broadcast: Callable[[int], None]) -> Parsed:
    """`before_broadcast` is given the blocks that were mined since the first one."""
    heights: list[int] = []

    def hook(_: int, call: Json, forward: Forward) -> Json:
        if call["method"] in ("sendrawtransaction", "submitpackage"):
            heights.append(cluster.chain.rpc("getblockcount"))
            before_broadcast(heights[-1] - heights[0])
        return forward(call)

    cluster = Cluster(cleanup, node_hook=hook)
    trace, out = cluster.folder / "trace.jsonl", cluster.folder / "out"
    trace.write_text(CHEAT)
    arguments = ("--out", out, "--cluster", cluster.bundle(NODE), "--settle")
    cluster.spawn("replay", "replay", trace, *arguments).wait(2 * PATIENCE)
    return json.loads((out / "report.json").read_text())


def test_settling_waits_for_a_slow_penalty(cleanup: ExitStack) -> None:
    report = settle_a_cheat(cleanup, lambda _: time.sleep(1))
    assert (report["violations"], report["cheats"]["punished"]) == ([], 1)


def test_a_penalty_that_is_held_back_for_three_blocks_is_late(cleanup: ExitStack) -> None:
    def hold_back(blocks: int) -> None:
        if blocks < 3:
            raise HttpFailure

    report = settle_a_cheat(cleanup, hold_back)
    assert any("blocks to punish" in violation for violation in report["violations"]), report


def test_a_run_whose_channels_cannot_be_read_back_fails(tmp_path: Path) -> None:
    losses = [json.dumps({"t": 3000, "op": op, "replica": n}) for op in ("kill", "wipe") for n in range(3)]
    (tmp_path / "trace.jsonl").write_text("\n".join([*CHEAT.splitlines()[:2], *losses]))
    command = [PROGRAM, "replay", "trace.jsonl", "--out", "out", "--patience", "15"]
    assert subprocess.run(command, cwd=tmp_path, check=False).returncode != 0
    report = json.loads((tmp_path / "out/report.json").read_text())
    assert any("read back" in violation for violation in report["violations"]), report
