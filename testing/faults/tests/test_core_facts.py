"""Any three connected replicas keep and use a fact."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import quorumwatch
from quorumwatch import aio

from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.disks import SlowDisk
from faults.rig.scenes import channels, cheat, refusal
from faults.rig.verdict import require
from faults.rig.waiting import until, within


def test_a_gateway_that_a_blackout_restarted_passes_on_a_revocation(cluster: Cluster) -> None:
    channel = Channel(cluster)
    channel.save(channel.joint_step(9_000_000))
    cluster.kill(*ALL, power_cut=True)
    cluster.end("gateway")
    cluster.start(0, 2, 4)
    cluster.spawn("gateway", "gateway", "--dir", cluster.bundle(NODE), "--listen", cluster.gateway_address)
    cheat = channel.theirs[0]
    cluster.chain.hand_to_miner(cheat.tx)
    cluster.chain.mine()

    def is_punished_after_a_try() -> bool:
        with pytest.raises((quorumwatch.Unknown, quorumwatch.Refused)):
            cluster.writer.save_facts(channel.id, [os.urandom(32)], [channel.revocation(0)])
        return cluster.offers_claim(cheat.balance, 2)

    require(any(is_punished_after_a_try() for _ in range(30)), "the cheat goes unpunished")


def test_a_starting_gateway_refuses_no_good_preimage_for_a_trimmed_one(cluster: Cluster) -> None:
    channel, htlc = Channel(cluster), Htlc(IN, 1_000_000, 400)
    channel.update(4_000_000, [htlc])
    cluster.end("gateway")
    # A takeover waits for three flushes, and a refusal for one.
    for disk in [SlowDisk(cluster, replica) for replica in range(3)]:
        disk.delay_flushes(1_000)
    cluster.spawn("gateway", "gateway", "--dir", cluster.bundle(NODE), "--listen", cluster.gateway_address)

    def is_saved() -> bool:
        cause = refusal(lambda: cluster.writer.save_facts(channel.id, [htlc.preimage, os.urandom(32)]))
        require(cause != "CAUSE_UNKNOWN_PAYMENT_HASH", "a call with a good preimage is refused for good")
        return cause is None

    until(is_saved, "the facts")
    assert htlc.preimage in channel.read().preimages


def test_large_calls_of_facts_all_reach_three_doubted_replicas(cluster: Cluster) -> None:
    def save(channel: Channel) -> None:
        with suppress(quorumwatch.Error):
            cluster.writer.save_facts(channel.id, [htlc.preimage for htlc in htlcs], [channel.revocation(0)])

    cheated, htlcs = channels(cluster, 12), [Htlc(IN, 10_000, 5_000) for _ in range(30)]
    for channel in cheated:
        channel.save(channel.joint_step(9_000_000, htlcs))
    cluster.kill(*ALL, power_cut=True)
    cluster.start(0, 2, 4)
    until(lambda: len(cluster.writer.status().replicas) == 3, "the gateway to reach the three")
    with ThreadPoolExecutor(len(cheated)) as pool:
        list(pool.map(save, cheated))
    balances = [cheat(channel) for channel in cheated]
    cluster.chain.mine()
    assert within(60, lambda: all(map(cluster.chain.waiting, balances)))


@pytest.mark.parametrize("reads_between", [False, True])
def test_the_asyncio_writer_brings_all_of_a_channels_facts_to_doubted_replicas(
    cluster: Cluster, reads_between: bool
) -> None:
    channel, htlcs = Channel(cluster), [Htlc(IN, 200_000, 400) for _ in range(12)]
    channel.update(4_000_000, htlcs)
    cluster.kill(*ALL, power_cut=True)
    cluster.start(0, 2, 4)
    until(lambda: sum(view["state"] == "doubted" for view in cluster.status()["replicas"]) == 3, "the three")

    async def save_each_once() -> list[object]:
        writer = aio.Writer(aio.connect(cluster.gateway_address, cluster.bundle(NODE)))
        saves, reads = [], []
        for htlc in htlcs:
            saves.append(asyncio.create_task(writer.save_facts(channel.id, [htlc.preimage])))
            if reads_between:
                reads.append(asyncio.create_task(writer.read(channel.id)))
        await asyncio.gather(*reads, return_exceptions=True)
        return list(await asyncio.gather(*saves, return_exceptions=True))

    ends = asyncio.run(save_each_once())
    require(all(isinstance(end, quorumwatch.Unknown) for end in ends), f"some were never sent: {ends}")
    cluster.start(1, 3)
    cluster.wait_until_ready()
    assert set(until(channel.read, "a read").preimages) == {htlc.preimage for htlc in htlcs}
