"""Resending a saved step gives the same answer, and a step that is refused as invalid is not saved.

The cluster stalls for a moment, so a step ends as `Unknown` although it is then saved. The node sends the
same step again, as the rules ask. Another task has just begun to save the preimage of a trimmed HTLC on
that channel, as the rules also ask, which is always refused. The resent step must get its answer, or a
failure that leaves the outcome open. It must not be refused as invalid, which tells the node that it was
never saved.
"""

import asyncio
import os
import signal
from contextlib import suppress

import grpc
import pytest
import quorumwatch
from quorumwatch import aio, pb

from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import NODE, Cluster
from faults.rig.verdict import expect_wrong, require
from faults.rig.waiting import until


async def resend(cluster: Cluster, is_trimmed: bool) -> None:
    channel, htlc = Channel(cluster), Htlc(IN, 50_000, cluster.chain.height + 200)
    channel.update(4_000_000, [htlc])
    step = channel.our_step(4_000_000, [htlc, Htlc(IN, 70_000, htlc.expiry)]).step
    number = step.holder.commitment.number
    slow = [cluster.processes[f"replica{replica}"] for replica in range(3)]
    async with aio.connect(cluster.gateway_address, cluster.bundle(NODE)) as link:
        writer = aio.Writer(link)
        await writer.read(channel.id)
        for replica in slow:
            replica.send_signal(signal.SIGSTOP)
        with pytest.raises(quorumwatch.Unknown):
            await writer.update(channel.id, step, follows=channel.seq)
        for replica in slow:
            replica.send_signal(signal.SIGCONT)
        until(
            lambda: any(
                it.holder_number == number and not it.is_undecided for it in cluster.writer.channels()
            ),
            "the step",
        )

        fact = asyncio.create_task(
            writer.save_facts(channel.id, [os.urandom(32) if is_trimmed else htlc.preimage])
        )
        again = asyncio.create_task(writer.update(channel.id, step, follows=channel.seq))
        with suppress(quorumwatch.Refused):
            await fact
        try:
            await again
        except quorumwatch.Refused as refused:
            cause = pb.Cause.Name(pb.Cause.ValueType(refused.cause))
            require(
                refused.code != grpc.StatusCode.INVALID_ARGUMENT,
                f"the channel's newest saved step, sent again after Unknown, is refused as {cause}: {refused}",
            )


def test_a_saved_step_is_never_refused_as_invalid(cluster: Cluster) -> None:
    with expect_wrong("aio-refuses-a-saved-step", today="refused as CAUSE_OUT_OF_ORDER"):
        asyncio.run(resend(cluster, is_trimmed=True))
