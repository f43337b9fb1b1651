"""A gateway that was replaced stays so, and says so. What reaches one late changes nothing."""

import asyncio
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import grpc
import pytest
import quorumwatch
from quorumwatch import aio, pb
from quorumwatch.v1.gateway_pb2_grpc import GatewayStub

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, PROGRAM, Cluster
from faults.rig.links import Link
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until


def connect(cluster: Cluster, address: str) -> quorumwatch.Writer:
    link = quorumwatch.connect(address, cluster.bundle(NODE))
    return quorumwatch.Writer(cluster.cleanup.enter_context(link))


def start_standby(cluster: Cluster, address: str) -> quorumwatch.Writer:
    cluster.spawn("standby", "gateway", "--dir", cluster.bundle(NODE), "--listen", address)
    return connect(cluster, address)


def standing(writer: quorumwatch.Writer, channel: Channel) -> str:
    def ask() -> str:
        try:
            writer.read(channel.id)
        except quorumwatch.Fenced:
            return "fenced"
        return "serves"

    return until(ask, "a gateway that serves or is fenced")


def test_a_fenced_gateway_says_so_of_a_step_that_was_overtaken(cluster: Cluster) -> None:
    channel, older = Channel(cluster), cluster.writer
    late = channel.our_step(4_000_000, fee=700).step
    connect(cluster, cluster.gateway_address).update(channel.id, channel.our_step(4_000_000).step)
    assert standing(start_standby(cluster, cluster.free_address()), channel) == "serves"
    until(lambda: standing(older, channel) == "fenced", "the fence")
    try:
        older.update(channel.id, late)
    except quorumwatch.Error as error:
        require(isinstance(error, quorumwatch.Fenced), f"it answers {error!r}")
    else:
        require(False, "it saves the step")


def test_failing_back_leaves_the_standby_fenced_across_its_restart(cluster: Cluster) -> None:
    channel, address = Channel(cluster), cluster.free_address()
    assert standing(start_standby(cluster, address), channel) == "serves"
    allow_takeover(cluster.bundle(NODE))
    cluster.restart_gateway()
    cluster.end("standby")
    require(
        standing(start_standby(cluster, address), channel) == "fenced", "the standby has taken over again"
    )
    assert standing(cluster.writer, channel) == "serves"


def start_from(cluster: Cluster, folder: Path) -> quorumwatch.Writer:
    """In place of the last gateway that this has started."""
    if "copy" in cluster.processes:
        cluster.end("copy")
    address = cluster.free_address()
    cluster.spawn("copy", "gateway", "--dir", folder, "--listen", address)
    return connect(cluster, address)


def allow_takeover(folder: Path) -> None:
    subprocess.run([PROGRAM, "gateway", "--dir", folder, "--allow-takeover"], check=True)


def test_a_replaced_gateway_stays_fenced_when_its_folder_is_restored(cluster: Cluster) -> None:
    channel, bundle, backup = Channel(cluster), cluster.bundle(NODE), cluster.folder / "backup"
    standby = start_standby(cluster, cluster.free_address())
    assert standing(standby, channel) == "serves"
    cluster.end("gateway")
    shutil.copytree(bundle, backup)
    cluster.spawn("gateway", "gateway", "--dir", backup, "--listen", cluster.gateway_address)
    require(standing(connect(cluster, cluster.gateway_address), channel) == "fenced", "it has taken over")
    require(standing(standby, channel) == "serves", "it has fenced its successor")


@pytest.mark.parametrize("lacks", ["nothing", "gateway-tenure.json"])
def test_a_standby_takes_over_only_at_the_operators_word(cluster: Cluster, lacks: str) -> None:
    channel, old, copy = Channel(cluster), cluster.writer, cluster.folder / "copy"
    shutil.copytree(cluster.bundle(NODE), copy, ignore=shutil.ignore_patterns(lacks))
    for _ in range(2):
        require(standing(start_from(cluster, copy), channel) == "fenced", "the copy has taken over")
        channel.update(4_000_000)

    events = old.events(timeout=PATIENCE)
    allow_takeover(copy)
    cluster.writer = start_from(cluster, copy)
    require(standing(cluster.writer, channel) == "serves", "the word was ignored")
    with pytest.raises(quorumwatch.Fenced):
        list(events)
    cluster.end("gateway")
    cluster.spawn("gateway", "gateway", "--dir", cluster.bundle(NODE), "--listen", cluster.gateway_address)
    require(standing(old, channel) == "fenced", "the old gateway has taken over again")
    with pytest.raises(quorumwatch.Fenced):
        old.close(channel.id)
    channel.update(4_100_000)


def test_the_word_is_stale_once_another_writer_has_come(cluster: Cluster) -> None:
    channel, copy = Channel(cluster), cluster.folder / "copy"
    shutil.copytree(cluster.bundle(NODE), copy)
    allow_takeover(copy)
    cluster.restart_gateway()
    require(
        standing(start_from(cluster, copy), channel) == "fenced", "an old word has replaced a later writer"
    )
    channel.update(4_000_000)


def test_an_image_of_a_gateways_disk_is_stale_once_that_gateway_has_restarted(cluster: Cluster) -> None:
    """Hard links keep each file's inode and creation time, as an image does."""
    channel, image = Channel(cluster), cluster.folder / "image"
    shutil.copytree(cluster.bundle(NODE), image, copy_function=os.link)
    cluster.restart_gateway()
    require(standing(start_from(cluster, image), channel) == "fenced", "the image has taken over")
    channel.update(4_000_000)


def image_on_another_machine(cluster: Cluster) -> Path:
    image = cluster.folder / "image"
    shutil.copytree(cluster.bundle(NODE), image, copy_function=os.link)
    tenure, boot = image / "gateway-tenure.json", Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    tenure.write_text(tenure.read_text().replace(boot, "another"))
    return image


def test_an_image_whose_network_comes_late_leaves_its_original_serving(cluster: Cluster) -> None:
    channel, image = Channel(cluster), image_on_another_machine(cluster)
    settings = image / "cluster.toml"
    text, links = settings.read_text(), [Link(cluster.cleanup, address) for address in cluster.addresses]
    for address, link in zip(cluster.addresses, links, strict=True):
        link.is_cut, text = True, text.replace(address, link.address)
    settings.unlink()
    settings.write_text(text)
    copy = start_from(cluster, image)
    until(lambda: "waiting for the cluster" in cluster.log("copy"), "the image to find no cluster")
    for link in links:
        link.is_cut = False
    require(standing(copy, channel) == "fenced", "the image has taken over")
    require(standing(cluster.writer, channel) == "serves", "the image has fenced its original")


def test_an_image_that_is_first_to_reach_doubted_replicas_leaves_its_original_serving(
    cluster: Cluster,
) -> None:
    channel, image = Channel(cluster), image_on_another_machine(cluster)
    original = cluster.processes["gateway"]
    cluster.kill(*ALL, power_cut=True)
    original.send_signal(signal.SIGSTOP)
    cluster.start(0, 1, 2)
    copy = start_from(cluster, image)
    until(lambda: "waiting for the cluster" in cluster.log("copy"), "the image to wait")
    # These are the scene: the image has asked by the first's end, and the original is heard throughout the second.
    time.sleep(5)
    original.send_signal(signal.SIGCONT)
    time.sleep(10)
    cluster.start(3, 4)
    require(standing(copy, channel) == "fenced", "the image has taken over")


def test_an_image_on_another_machine_replaces_its_original_only_once_that_has_stopped(
    cluster: Cluster,
) -> None:
    channel, image = Channel(cluster), image_on_another_machine(cluster)
    require(standing(start_from(cluster, image), channel) == "fenced", "the image has taken over")
    require(standing(cluster.writer, channel) == "serves", "the image has fenced its original")
    cluster.end("gateway")
    require(standing(start_from(cluster, image), channel) == "serves", "a rebooted gateway stays fenced")


def test_a_gateway_that_reaches_only_a_minority_gets_no_announcement_signed(cluster: Cluster) -> None:
    keys = cluster.writer.new_channel()
    nodes, funding_keys = sorted(keys.points), keys.basepoints.funding + keys.points[0]
    announcement = bytes(2 + 32 + 8) + b"".join(nodes) + funding_keys
    cluster.writer.sign_announcement(keys.channel, announcement)
    cluster.kill(0, 1, 2)
    with pytest.raises(quorumwatch.Refused):
        cluster.writer.sign_announcement(keys.channel, announcement)


def test_a_request_that_is_no_protobuf_is_refused(cluster: Cluster) -> None:
    with quorumwatch.connect(cluster.gateway_address, cluster.bundle(NODE)) as link:
        update: grpc.UnaryUnaryMultiCallable[bytes, bytes] = link.unary_unary(
            "/quorumwatch.v1.Gateway/Update"
        )
        with pytest.raises(grpc.RpcError) as failure:
            update(b"\xff" * 8, timeout=60)
    assert failure.value.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert "quorumwatch-error" in str(failure.value.trailing_metadata())


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write another user's file")
def test_roots_allow_takeover_leaves_the_tenure_with_its_owner(cluster: Cluster) -> None:
    tenure, nobody = cluster.bundle("node") / "gateway-tenure.json", 65534
    os.chown(tenure, nobody, nobody)
    assert cluster.spawn("allow", "gateway", "--dir", cluster.bundle("node"), "--allow-takeover").wait() == 0
    assert tenure.stat().st_uid == nobody


def test_a_read_overtakes_no_step_of_its_own_connection(cluster: Cluster) -> None:
    """The connection stands still for longer than the steps' deadline, so the reads arrive just behind them."""
    channels, link = [Channel(cluster) for _ in range(8)], Link(cluster.cleanup, cluster.gateway_address)

    async def give_up_and_read(line: grpc.aio.Channel, channel: Channel) -> int:
        with pytest.raises(quorumwatch.Unknown):
            await aio.Writer(line, timeout=1).update(
                channel.id, channel.their_step(3_900_000).step, channel.seq
            )
        return (await aio.Writer(line).read(channel.id)).seq

    async def node() -> list[int]:
        async with aio.connect(link.address, cluster.bundle(NODE)) as line:
            await aio.Writer(line).new_channel()
            link.is_stalled = True
            reads = asyncio.gather(*(give_up_and_read(line, channel) for channel in channels))
            await asyncio.sleep(2)
            link.is_stalled = False
            return await reads

    shown = asyncio.run(node())
    time.sleep(1)
    later = [cluster.writer.read(channel.id).seq for channel in channels]
    require(later == shown, "a step was saved after the read")


@pytest.mark.parametrize(("headers", "are_refused"), [(4, False), (400, True)])
def test_a_calls_headers_count_against_the_gateways_memory(
    cluster: Cluster, headers: int, are_refused: bool
) -> None:
    """Each call holds its memory for 10 s, since its request never comes."""
    method = f"/{pb.DESCRIPTOR.services_by_name['Gateway'].full_name}/Read"
    metadata = tuple((f"h{number}", "") for number in range(headers))

    async def refusals() -> list[str]:
        async with aio.connect(cluster.gateway_address, cluster.bundle(NODE)) as line:
            begin: grpc.aio.StreamUnaryMultiCallable[bytes, bytes] = line.stream_unary(method)
            calls = [begin(metadata=metadata) for _ in range(3000)]
            return [await call.details() for call in calls]

    causes = set(asyncio.run(refusals()))
    require(any("too many calls" in cause for cause in causes) == are_refused, f"the gateway says {causes}")


def test_a_step_that_is_held_up_is_not_saved_after_a_read(cluster: Cluster) -> None:
    """The node's next run reads the channel, and then the step of its last run arrives."""
    channel = Channel(cluster)
    with quorumwatch.connect(cluster.gateway_address, cluster.bundle(NODE)) as link:
        last_run = GatewayStub(link)
        before = last_run.Read(pb.ReadRequest(channel=channel.id))
        step = channel.their_step(3_900_000).step
        assert channel.read().seq == before.seq
        for ticket in (before.ticket, 0):
            with pytest.raises(grpc.RpcError):
                last_run.Update(
                    pb.UpdateRequest(channel=channel.id, step=step, follows=before.seq, ticket=ticket)
                )
    require(channel.read().seq == before.seq, "the step was saved after the read")


def test_a_cancelled_step_is_not_sent_again_with_a_new_ticket(cluster: Cluster) -> None:
    channel, link = Channel(cluster), Link(cluster.cleanup, cluster.gateway_address)

    async def node() -> list[int]:
        async with aio.connect(link.address, cluster.bundle(NODE)) as line:
            writer = aio.Writer(line)
            await writer.read(channel.id)
            link.is_stalled = True
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(writer.update(channel.id, channel.their_step(3_900_000).step, 0), 1)
            shown = channel.read().seq
            link.is_stalled = False
            return [shown, (await writer.read(channel.id)).seq]

    require(asyncio.run(node()) == [0, 0], "the step was saved after the read")


def test_steady_reads_of_a_channel_do_not_starve_its_steps(cluster: Cluster) -> None:
    channel, reader, is_over = Channel(cluster), connect(cluster, cluster.gateway_address), Event()

    def read() -> None:
        while not is_over.is_set():
            reader.read(channel.id)

    with ThreadPoolExecutor(16) as pool:
        try:
            for _ in range(16):
                pool.submit(read)
            require([channel.move_ours(4_000_000).seq for _ in range(20)][-1] == 20, "a step is missing")
        finally:
            is_over.set()
