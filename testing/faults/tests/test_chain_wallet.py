"""The fee wallet's coins stay usable."""

import threading
import time
from contextlib import ExitStack

from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.disks import HUNG_MS, SlowDisk
from faults.rig.node_proxy import Forward, HttpFailure, Json
from faults.rig.scenes import claims_in_time, mine_until_spent, owed
from faults.rig.verdict import require
from faults.rig.waiting import until


# Which replica owns the coin goes by its hash, so one run in 800 never gives it to the hung one.
def test_the_only_coin_passes_from_a_replica_whose_disk_hangs(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, coins=[700_000])
    disk = SlowDisk(cluster, 4)
    cluster.chain.ask(10)
    disk.delay_flushes(HUNG_MS)
    cluster.mine(pause=6, seen_by=range(4))
    for _ in range(30):
        # With several open at once, the coin would be split.
        channel = Channel(cluster)
        cluster.writer.close(channel.id, 6)
        for _ in range(6):
            if channel.funding not in cluster.chain.spent:
                cluster.offers_claim(channel.our_anchor, 9)
                cluster.mine(pause=0.5, seen_by=range(4))
        require(
            channel.funding in cluster.chain.spent, "a close is late, beside a coin that would pay for it"
        )


def test_a_miners_reward_is_used_once_it_has_matured(cleanup: ExitStack) -> None:
    def hook(_: int, call: Json, forward: Forward) -> Json:
        reply = forward(call)
        for coin in reply["result"]["unspents"] if call["method"] == "scantxoutset" else []:
            coin.update(coinbase=True, height=195)
        return reply

    cluster = Cluster(cleanup, coins=[600_000], node_hook=hook, awaits_wallet=False)
    channel = Channel(cluster)
    htlc = owed(channel, 1_000_000, 330)
    cluster.chain.ask(10)
    cluster.mine(htlc.expiry - 20 - cluster.chain.height, pause=10)
    require(claims_in_time(channel, htlc), "the HTLC is unclaimed at its expiry")


def test_a_passing_failure_does_not_throw_the_wallet_away(cleanup: ExitStack) -> None:
    is_away, is_back, overloaded = threading.Event(), threading.Event(), set[int]()

    def hook(replica: int, call: Json, forward: Forward) -> Json:
        if is_away.is_set():
            raise HttpFailure
        if is_back.is_set() and call["method"] == "getblock" and replica not in overloaded:
            overloaded.add(replica)
            raise HttpFailure(503)
        if is_back.is_set() and call["method"] == "scantxoutset":
            # It takes minutes on the real chain.
            time.sleep(60)
        return forward(call)

    cluster = Cluster(cleanup, node_hook=hook)
    channel = Channel(cluster)
    cluster.chain.ask(50)
    cluster.mine()
    is_away.set()
    cluster.chain.mine()
    time.sleep(2)
    is_back.set()
    is_away.clear()
    until(lambda: len(overloaded) == 5, "the failed calls")
    cluster.mine()
    cluster.writer.close(channel.id, 6)
    require(cluster.offers_claim(channel.our_anchor, 15), "the close gets no fee until a new scan has ended")
    assert not mine_until_spent(cluster, [channel.funding], 6)
