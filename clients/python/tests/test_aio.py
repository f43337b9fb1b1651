"""The asyncio writer against a real gateway and five replicas."""

import asyncio
import os
import signal
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import TypeVar
from urllib.request import Request

import grpc
import pytest
import traffic
from conftest import PATIENCE, SWEEP_SCRIPT, Cluster, fetch, kill
from quorumwatch import Closing, Fenced, Refused, Unknown, aio, pb
from traffic import Script

Answer = TypeVar("Answer")


def connect(cluster: Cluster, timeout: float = PATIENCE) -> aio.Writer:
    return aio.Writer(aio.connect(cluster.gateway_address, cluster.folder / "node"), timeout)


def with_writer(test: Callable[[Cluster, aio.Writer], Awaitable[None]]) -> Callable[[Cluster], None]:
    def run(cluster: Cluster) -> None:
        async def connected() -> None:
            async with asyncio.timeout(PATIENCE):
                await test(cluster, connect(cluster))

        cluster.start_gateway()
        asyncio.run(connected())

    return run


async def opened(writer: aio.Writer, *steps: int) -> list[Script]:
    """A channel for each count of steps."""
    unsigned = await traffic.unsigned_scripts(writer, len(steps), Counter(dict(enumerate(steps))))
    scripts = [traffic.signed(script) for script in unsigned]
    await traffic.open_channels(writer, scripts)
    return scripts


@contextmanager
def paused_gateway(cluster: Cluster) -> Iterator[None]:
    cluster.gateway.send_signal(signal.SIGSTOP)
    # Its other threads go on answering until one has taken the signal.
    os.waitid(os.P_PID, cluster.gateway.pid, os.WSTOPPED)
    try:
        yield
    finally:
        cluster.gateway.send_signal(signal.SIGCONT)


@with_writer
async def test_calls_made_at_once_are_saved_in_each_channels_order(
    cluster: Cluster, writer: aio.Writer
) -> None:
    async def play(script: Script) -> None:
        async with asyncio.TaskGroup() as tasks:
            updates = []
            for number in range(1, len(script.steps)):
                updates.append(tasks.create_task(writer.update(script.channel, script.step(number))))
                tasks.create_task(
                    writer.save_facts(script.channel, revocations=[script.revocation(number - 1)])
                )
            read = tasks.create_task(writer.read(script.channel))
        script.answers += [update.result().SerializeToString() for update in updates]
        traffic.check(script)
        assert read.result().seq == len(updates)

    # More than one batch holds, in items and in bytes.
    await asyncio.gather(*map(play, await opened(writer, 40, *[1] * 300)))


@with_writer
async def test_a_bad_step_fails_only_the_steps_built_on_it(cluster: Cluster, writer: aio.Writer) -> None:
    script, other = await opened(writer, 3, 1)
    await writer.update(script.channel, script.step(1))
    bad = script.step(2)
    bad.holder.counterparty_signatures.htlcs.reverse()
    refusal, dropped, facts, saved = await asyncio.gather(
        writer.update(script.channel, bad),
        # The cluster would take this one.
        writer.update(script.channel, script.step(2)),
        writer.save_facts(script.channel, revocations=[script.revocation(0)]),
        writer.update(other.channel, other.step(1)),
        return_exceptions=True,
    )
    assert isinstance(refusal, Refused)
    assert (refusal.cause, refusal.code) == (pb.CAUSE_BAD_HTLC_SIGNATURE, grpc.StatusCode.INVALID_ARGUMENT)
    assert isinstance(dropped, Refused) and dropped.cause == pb.CAUSE_OVERLOADED
    assert facts == pb.SaveFactsResponse()
    assert isinstance(saved, pb.Saved) and saved.seq == 1
    assert (await writer.read(script.channel)).seq == 1


@with_writer
async def test_a_step_too_large_for_a_batch_goes_alone(cluster: Cluster, writer: aio.Writer) -> None:
    [script] = await opened(writer, 1)
    peer = replace(script.peer(), htlcs=483)
    step = peer.step(1, script.points[1])
    assert step.ByteSize() > 64 << 10
    signatures = (await writer.update(script.channel, step, follows=0)).signatures
    assert peer.accepts_commitment(1, signatures.commitment, signatures.htlcs)
    with pytest.raises(Refused, match="up to 512 KiB"):
        await writer.save_facts(script.channel, preimages=[bytes(1 << 20)])


@with_writer
async def test_a_late_step_in_a_batch_replaces_nothing(cluster: Cluster, writer: aio.Writer) -> None:
    [script] = await opened(writer, 1)
    successor = connect(cluster)
    anew = replace(script.peer(), htlcs=1).step(1, script.points[1])
    await successor.update(script.channel, anew)
    for follows in (None, 0):
        with pytest.raises(Refused) as refusal:
            await writer.update(script.channel, script.step(1), follows)
        assert refusal.value.cause == pb.CAUSE_OUT_OF_ORDER
    assert (await writer.read(script.channel)).holder == anew.holder


@with_writer
async def test_a_read_does_not_vouch_for_a_step_that_was_called_before_it(
    cluster: Cluster, writer: aio.Writer
) -> None:
    [script] = await opened(writer, 1)
    anew = replace(script.peer(), htlcs=1).step(1, script.points[1])
    await connect(cluster).update(script.channel, anew)
    *_, late, _ = await asyncio.gather(
        *(writer.save_facts(script.channel, revocations=[script.revocation(0)]) for _ in range(20)),
        writer.update(script.channel, script.step(1)),
        writer.read(script.channel),
        return_exceptions=True,
    )
    assert isinstance(late, Refused) and late.cause == pb.CAUSE_OUT_OF_ORDER
    assert (await writer.read(script.channel)).holder == anew.holder


@with_writer
async def test_a_step_whose_caller_gave_up_is_never_sent(cluster: Cluster, writer: aio.Writer) -> None:
    [script] = await opened(writer, 2)
    with paused_gateway(cluster):
        sent, waiting = (asyncio.create_task(writer.update(script.channel, script.step(n))) for n in (1, 2))
        await asyncio.sleep(0.1)
        sent.cancel()
        waiting.cancel()
    assert (await writer.read(script.channel)).seq == 1


@with_writer
async def test_only_the_same_step_follows_a_cancelled_one(cluster: Cluster, writer: aio.Writer) -> None:
    [script] = await opened(writer, 2)
    with paused_gateway(cluster):
        first, second, retry = (
            asyncio.create_task(writer.update(script.channel, script.step(number))) for number in (1, 2, 1)
        )
        await asyncio.sleep(0.1)
        first.cancel()
    with pytest.raises(Refused, match="an earlier call of this channel failed"):
        await second
    assert (await retry).seq == 1


@with_writer
async def test_so_too_if_it_is_cancelled_with_its_answer_in_hand(
    cluster: Cluster, writer: aio.Writer
) -> None:
    [script] = await opened(writer, 2)
    with paused_gateway(cluster):
        first, second = (asyncio.create_task(writer.update(script.channel, script.step(n))) for n in (1, 2))
        await asyncio.sleep(0)
        [item] = writer._queues._lines[script.channel].sent
    while not item.answer.done():
        await asyncio.sleep(0)
    assert first.cancel()
    with pytest.raises(Refused, match="an earlier call of this channel failed"):
        await second


@with_writer
async def test_only_the_same_step_follows_an_unknown_one(cluster: Cluster, writer: aio.Writer) -> None:
    [script] = await opened(writer, 2)
    with paused_gateway(cluster):
        first, second, retry = (
            asyncio.create_task(writer.update(script.channel, script.step(number))) for number in (1, 2, 1)
        )
        await asyncio.sleep(0.1)
        kill(cluster.gateway)
    with pytest.raises(Unknown):
        await first
    with pytest.raises(Refused, match="an earlier call of this channel failed"):
        await second
    with pytest.raises(Unknown):
        await retry


@with_writer
async def test_a_silent_gateway_leaves_a_step_unknown(cluster: Cluster, writer: aio.Writer) -> None:
    [script] = await opened(writer, 1)
    with paused_gateway(cluster), pytest.raises(Unknown) as failure:
        await connect(cluster, timeout=0.1).update(script.channel, script.step(1))
    assert failure.value.code == grpc.StatusCode.DEADLINE_EXCEEDED


@with_writer
async def test_the_other_calls_and_errors(cluster: Cluster, writer: aio.Writer) -> None:
    events = writer.events()
    script, other = await opened(writer, 2, 1)
    saved = await writer.update(script.channel, script.step(1))
    assert (await writer.settings()).sweep_script == SWEEP_SCRIPT
    assert sum(replica.trusted for replica in (await writer.status()).replicas) >= 3
    verdict = (await writer.check_secret(script.channel, saved.revocation)).verdict
    assert verdict == pb.CheckSecretResponse.VERDICT_CURRENT
    assert len(await writer.sign_announcement(script.channel, bytes(174))) == 64
    assert script.channel in [brief.channel async for brief in writer.channels()]
    with pytest.raises(Refused) as refusal:
        await writer.may_forward([pb.Htlc()])
    assert refusal.value.cause == pb.CAUSE_BAD_REQUEST
    with pytest.raises(Refused, match="within_blocks"):
        await writer.close_cooperatively(pb.CloseCooperativelyRequest(channel=script.channel))

    assert (await writer.close(script.channel)).holder_number == 1
    assert (
        await anext(event.frozen.holder_number async for event in events if event.channel == script.channel)
        == 1
    )
    with pytest.raises(Closing):
        await writer.update(script.channel, script.step(2))

    cluster.start_gateway()
    with pytest.raises(Fenced):
        await writer.update(other.channel, other.step(1))
    with pytest.raises(Fenced):
        _ = [event async for event in events]


@with_writer
async def test_every_answer_is_right_while_the_gateway_and_replicas_are_killed(
    cluster: Cluster, writer: aio.Writer
) -> None:
    scripts = await opened(writer, *[24] * 30)
    failures: Counter[type] = Counter()

    async def insist(call: Callable[..., Awaitable[Answer]], *arguments: object) -> Answer:
        while True:
            try:
                return await call(*arguments)
            except (Unknown, Refused) as error:
                assert isinstance(error, Unknown) or error.cause in (
                    pb.CAUSE_NO_MAJORITY,
                    pb.CAUSE_OVERLOADED,
                )
                failures[type(error)] += 1
                await asyncio.sleep(0.05)

    def restart_gateway() -> None:
        cluster.gateway = cluster.restart(cluster.gateway)

    def restart_replicas(*indices: int) -> None:
        for index in indices:
            cluster.replicas[index] = cluster.restart(cluster.replicas[index])

    # Each strikes at a count of answers, so that others are in flight however slow the machine is.
    faults: dict[int, Callable[[], None]] = {
        100: restart_gateway,
        200: lambda: kill(cluster.replicas[0]),
        250: lambda: kill(cluster.replicas[1]),
        350: restart_gateway,
        450: lambda: restart_replicas(0, 1, 2, 3, 4),
        600: restart_gateway,
    }

    async def play(script: Script) -> None:
        for number in range(1, len(script.steps)):
            saved = await insist(writer.update, script.channel, script.step(number), number - 1)
            script.answers.append(saved.SerializeToString())
            if fault := faults.pop(sum(len(each.answers) for each in scripts), None):
                fault()
            await insist(writer.save_facts, script.channel, [], [script.revocation(number - 1)])

    await asyncio.gather(*map(play, scripts))
    assert not faults and failures[Unknown] > 0
    cluster.wait_for("status")
    for script in scripts:
        traffic.check(script)
        assert (await writer.read(script.channel)).holder == script.step(24).holder


@with_writer
async def test_metrics_count_each_stage_and_each_refusal_once(cluster: Cluster, writer: aio.Writer) -> None:
    def scrape() -> dict[str, float]:
        lines = fetch(Request(f"http://{cluster.gateway_metrics}/metrics")).splitlines()
        samples = (line.removeprefix("quorumwatch_gateway_").split() for line in lines if line[0] != "#")
        return {name: float(value) for name, value in samples}

    [script] = await opened(writer, 3)
    await writer.update(script.channel, script.step(1))
    metrics = scrape()
    assert metrics["is_writer"] == 1
    for stage in ("queue", "shares", "check", "signatures"):
        assert metrics[f'stage_wait_seconds_bucket{{le="+Inf",stage="{stage}"}}'] == 2
    assert metrics['stage_wait_seconds_sum{stage="shares"}'] > 0

    with pytest.raises(Refused):
        await writer.update(script.channel, script.step(2), follows=0)
    with pytest.raises(Refused):
        await writer.close(script.channel, within_blocks=0)
    assert {name: count for name, count in scrape().items() if "_total" in name and count} == {
        'failures_total{kind="refused"}': 2,
        'refusals_total{cause="CAUSE_OUT_OF_ORDER"}': 1,
        'refusals_total{cause="CAUSE_BAD_REQUEST"}': 1,
        'refusals_total{cause="CAUSE_STALE_TICKET"}': 1,
    }
