"""`recover` sweeps each peer's close, also of channels that the backup lacks.

Three peers have closed channels that are in no backup, and `recover` has found our 12,000,000 sat. Its
Bitcoin node then fails `getblock` for a few seconds. A scan of the unspent outputs takes 5 s here, and
minutes on the real chain.

`recover` must not say that every close is swept, and exit with 0, while those balances are unspent.
"""

import threading
import time
from contextlib import ExitStack

from faults.rig.backups import Ruin
from faults.rig.cluster import Cluster
from faults.rig.node_proxy import Forward, HttpFailure, Json
from faults.rig.scenes import channels, peer_closes
from faults.rig.verdict import require
from faults.rig.waiting import until, within


def play(cleanup: ExitStack, a_block_fails: bool) -> None:
    is_slow, is_failing = threading.Event(), threading.Event()

    def node(_: int, call: Json, forward: Forward) -> Json:
        if call["method"] == "getblock" and is_failing.is_set():
            raise HttpFailure(503)
        reply = forward(call)
        if call["method"] == "scantxoutset" and is_slow.is_set():
            time.sleep(5)
        return reply

    cluster = Cluster(cleanup, coins=[250_000] * 10, node_hook=node)
    chain, opened = cluster.chain, channels(cluster, 3)
    ruin = Ruin(cluster)
    balances = [peer_closes(channel) for channel in opened]
    chain.mine()
    is_slow.set()
    ruin.recover("--seed-only")
    until(lambda: "3 claims pending" in cluster.log("recover"), "its report")

    if a_block_fails:
        is_failing.set()
    chain.mine()
    within(10, lambda: f"Block {chain.height}" in cluster.log("recover"))
    is_failing.clear()

    for _ in range(40):
        if ruin.process.poll() is None:
            time.sleep(2)
            chain.mine()
    assert ruin.process.poll() is not None
    left = sum(chain.values[balance] for balance in balances if not cluster.is_ours(balance))
    require(
        not left or ruin.process.returncode != 0, f"it exited with 0, and {left} sat of ours are not swept"
    )


def test_recover_sweeps_what_it_found_before_an_unreadable_block(cleanup: ExitStack) -> None:
    play(cleanup, a_block_fails=True)
