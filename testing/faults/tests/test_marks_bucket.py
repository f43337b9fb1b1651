"""Marks in a real S3 server: whatever befalls the bucket stops no running replica, and lets no old image serve."""

import os
import re
import subprocess
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig import scenes
from faults.rig.bucket import SECRET, Bucket, Server, needs_weed, set_marks, write_keys
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, Cluster
from faults.rig.disks import back_up, swap_disk
from faults.rig.pool import WAIT, Cell, Node, Pool, is_running, members_of
from faults.rig.restores import back_up_all, closes, require_nothing_revoked, restore_all
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, never, until

pytestmark = needs_weed


@pytest.fixture(scope="module")
def server() -> Iterator[Server]:
    with ExitStack() as cleanup:
        yield Server(cleanup)


@pytest.fixture
def bucket(cleanup: ExitStack, server: Server) -> Bucket:
    return Bucket(cleanup, server)


@pytest.fixture
def cluster(cleanup: ExitStack, bucket: Bucket) -> Iterator[Cluster]:
    cluster = Cluster(cleanup, edit=bucket.give_to)
    cluster.await_marks()
    yield cluster
    said = [cluster.command("status").stdout, *map(cluster.log, cluster.processes)]
    require(not any(SECRET in text for text in said), "the bucket's key was shown")


def metric(cluster: Cluster, name: str) -> list[float]:
    def of(address: str) -> float:
        with urllib.request.urlopen(f"http://{address}/metrics") as page:
            values = dict(line.rsplit(" ", 1) for line in page.read().decode().splitlines())
        return float(values[f"quorumwatch_{name}"])

    return [of(address) for address in cluster.metrics]


def black_out(cluster: Cluster) -> None:
    cluster.kill(*ALL, power_cut=True)
    cluster.start(*ALL)


def require_service(channel: Channel) -> None:
    channel.cluster.wait_until_ready()
    seq = channel.seq
    require(until(channel.read, "a read").seq == seq, "an update is lost")
    until(lambda: channel.update(4_100_000 + len(channel.ours)), "an update")


def require_wait_for_attest(cluster: Cluster) -> None:
    until(lambda: (status := cluster.status())["awaiting_attest"] or status["serving"], "the verdict")
    require(never(3, lambda: cluster.status()["serving"]), "stores serve that nothing vouches for")


def check(cluster: Cluster, replica: int) -> subprocess.CompletedProcess[str]:
    command: list[str | Path] = [PROGRAM, "replica", "--check", "--dir", cluster.bundle(replica)]
    env = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    return subprocess.run(command, check=False, capture_output=True, text=True, env=env)


def test_a_blackout_ends_unaided_and_images_are_refused(cluster: Cluster) -> None:
    channel = Channel(cluster)
    black_out(cluster)
    require_service(channel)
    back_up_all(cluster)
    require_service(channel)
    restore_all(cluster, "marked images")
    until(lambda: cluster.status()["exposed"] == list(ALL), "the refusal")
    require(cluster.command("attest", "0", "--yes").returncode, "an exposed image was attested")
    cluster.command("close", f"{channel.id:016x}", "--timeout", "2")
    for replica in ALL:
        cluster.kill(replica, power_cut=True)
        swap_disk(cluster, replica, "mistake", "real", with_witness=True)
        cluster.start(replica)
    require_service(channel)
    require(closes(channel), "the channel does not close at its newest state")
    require_nothing_revoked(channel)


def test_check_proves_the_bucket_and_names_what_is_wrong(cluster: Cluster, bucket: Bucket) -> None:
    require(check(cluster, 1).returncode == 0, check(cluster, 1).stderr)
    require("has no keys" in check(cluster, 0).stderr, "a bucket with no keys passes")
    write_keys(cluster.bundle(1), "another secret")
    require("403" in check(cluster, 1).stderr, "a wrong key passes")
    set_marks(cluster, bucket.url.replace(bucket.name, "no-such-bucket"))
    require("NoSuchBucket" in check(cluster, 2).stderr, "a missing bucket passes")
    set_marks(cluster, bucket.url)
    bucket.link.is_cut = True
    require(check(cluster, 2).returncode, "a bucket that is down passes")


@pytest.mark.parametrize("fault", ["is_cut", "is_stalled"])
def test_a_bucket_that_is_away_stops_nothing_but_a_blackout(
    cluster: Cluster, bucket: Bucket, fault: str
) -> None:
    channel, closed, cheater = Channel(cluster), Channel(cluster), scenes.cheatable(cluster)
    setattr(bucket.link, fault, True)
    until(lambda: metric(cluster, "marks_lapsed") == metric(cluster, "marks_failing") == [1] * 5, "the lapse")
    require("Marks have lapsed" in cluster.command("status").stdout, "`status` raises no alarm")
    for replica, power_cut in [(0, False), (1, True)]:
        cluster.kill(replica, power_cut=power_cut)
        cluster.start(replica)
        require_service(channel)
    require(closes(closed), "a close waits for the bucket")

    black_out(cluster)
    require_wait_for_attest(cluster)
    loot = scenes.cheat(cheater)
    cluster.chain.mine()
    require(cluster.offers_claim(loot), "a penalty waits for the bucket")
    for number in "012":
        cluster.must("attest", number, "--yes")
    require_service(channel)

    setattr(bucket.link, fault, False)
    cluster.await_marks()
    until(lambda: metric(cluster, "marks_lapsed") == [0] * 5, "the end of the lapse")
    black_out(cluster)
    require_service(channel)


def test_a_blackout_that_takes_the_bucket_too_ends_when_it_is_back(cluster: Cluster, bucket: Bucket) -> None:
    channel = Channel(cluster)
    cluster.kill(*ALL, power_cut=True)
    bucket.link.is_cut = True
    cluster.start(*ALL)
    require_wait_for_attest(cluster)
    until(lambda: "The marks cannot be reached" in cluster.command("status").stdout, "the cause in `status`")
    bucket.link.is_cut = False
    require_service(channel)


def empty(bucket: Bucket, _earlier: dict[str, bytes]) -> None:
    bucket.empty()


def restore(bucket: Bucket, earlier: dict[str, bytes]) -> None:
    bucket.put(earlier)


def take_over(bucket: Bucket, earlier: dict[str, bytes]) -> None:
    bucket.put({key: os.urandom(len(body)) for key, body in earlier.items()})


@pytest.mark.parametrize("change", [empty, restore, take_over])
def test_a_bucket_that_is_changed_raises_an_alert_and_vouches_for_no_image(
    cluster: Cluster, bucket: Bucket, change: Callable[[Bucket, dict[str, bytes]], None]
) -> None:
    channel, earlier = Channel(cluster), bucket.contents()
    assert len(earlier) == len(ALL)
    for _ in range(2):
        cluster.await_marks()
    change(bucket, earlier)
    channel.update(4_000_001)
    until(lambda: all(metric(cluster, "mark_surprises")), "the alert")
    require("The bucket was emptied" in cluster.command("status").stdout, "`status` says nothing of it")
    cluster.await_marks()
    black_out(cluster)
    require_service(channel)

    back_up_all(cluster)
    require_service(channel)
    cluster.kill(*ALL, power_cut=True)
    change(bucket, earlier)
    for replica in ALL:
        swap_disk(cluster, replica, "real", "backup", with_witness=True)
    cluster.end("gateway")
    cluster.start(*ALL)
    require_wait_for_attest(cluster)


def test_new_keys_need_no_restart(cluster: Cluster, bucket: Bucket) -> None:
    write_keys(cluster.bundle(1), "another secret")
    bucket.link.is_cut = True
    until(lambda: metric(cluster, "marks_failing")[1], "the failure")
    bucket.link.is_cut = False
    until(lambda: "403" in cluster.command("status").stdout, "the refusal of the key")
    write_keys(cluster.bundle(1))
    cluster.await_marks()


def test_a_stop_waits_for_its_last_mark_or_says_that_it_has_none(cluster: Cluster, bucket: Bucket) -> None:
    first, second = cluster.processes["replica0"], cluster.processes["replica1"]
    bucket.link.is_cut = True
    first.terminate()
    require(first.wait(PATIENCE) != 0, "the exit status hides that the last mark is missing")
    require("without its last mark" in cluster.log("replica0"), "the log hides it")

    def mark() -> list[bytes]:
        return [body for key, body in bucket.contents().items() if key.endswith("-1")]

    before = mark()
    second.terminate()
    until(lambda: "stopping" in cluster.log("replica1"), "the stop")
    bucket.link.is_cut = False
    require(second.wait(PATIENCE) == 0 and mark() != before, "the last mark is not tried again")


def test_a_change_of_the_endpoints_variable_voids_the_old_marks(cleanup: ExitStack, bucket: Bucket) -> None:
    other = Bucket(cleanup, Server(cleanup))

    def point_at(cluster: Cluster, server: Server) -> None:
        set_marks(cluster, f"s3://{bucket.name}/{bucket.prefix}")
        for replica in ALL:
            write_keys(cluster.bundle(replica))
            cluster.env[f"replica{replica}"] = {"AWS_ENDPOINT_URL": f"http://{server.address}"}

    cluster = Cluster(cleanup, edit=lambda new: point_at(new, bucket.server))
    channel = Channel(cluster)
    cluster.await_marks()
    cluster.kill(*ALL)
    for replica in ALL:
        back_up(cluster, replica, "backup")
    point_at(cluster, other.server)
    cluster.start(*ALL)
    require_service(channel)

    cluster.end("gateway")
    cluster.kill(*ALL, power_cut=True)
    point_at(cluster, bucket.server)
    for replica in ALL:
        swap_disk(cluster, replica, "real", "backup", with_witness=True)
    cluster.start(*ALL)
    require_wait_for_attest(cluster)


def test_a_check_without_the_marks_wants_keys_and_tries_a_new_endpoint(
    cleanup: ExitStack, bucket: Bucket
) -> None:
    in_use = f"HTTP://{bucket.server.address}"

    def edit(cluster: Cluster) -> None:
        set_marks(cluster, f"s3://{bucket.name}/{bucket.prefix}")
        for replica in ALL:
            write_keys(cluster.bundle(replica))
            cluster.env[f"replica{replica}"] = {"AWS_ENDPOINT_URL": in_use}

    cluster = Cluster(cleanup, edit=edit)

    def complaint(endpoint: str) -> str:
        command: list[str | Path] = [
            PROGRAM,
            "replica",
            "--check",
            "--skip-marks",
            "--dir",
            cluster.bundle(0),
        ]
        env = {"AWS_ENDPOINT_URL": endpoint}
        done = subprocess.run(command, check=False, capture_output=True, text=True, env=env)
        return done.stderr if done.returncode else ""

    cluster.await_marks()
    write_keys(cluster.bundle(0), "another secret")
    require(not complaint(in_use), "the bucket in use is tried")
    require("marks at" in complaint(f"{in_use}/elsewhere"), "a new endpoint is not tried")
    (cluster.bundle(0) / "bucket-keys").unlink()
    require("has no keys" in complaint(in_use), "a replica would restart with no keys")


def test_a_pools_shutdown_ends_the_replicas_before_the_network(cleanup: ExitStack, bucket: Bucket) -> None:
    """The test stands in for systemd, and for the kernel's list of a control group's processes."""
    pool = Pool(cleanup)
    pool.create([pool.host_table(host) for host in ALL], cells=1)
    agent = (pool.host(0) / "quorumwatch-agent.service").read_text()
    (name,) = set(re.findall(r"^Wants=(\S+\.service)$", agent, re.MULTILINE)) or [""]
    require(name and f"\nAfter={name}\n" in agent, "no unit stops after the agent")
    unit = (pool.host(0) / name).read_text()
    require("\nAfter=network-online.target" in unit, "the network may go first")
    layout = pool.home / "pool.toml"
    layout.write_text(layout.read_text().replace("[settings]", f'[settings]\nmarks = "{bucket.url}"'))
    pool.offline("pool", "renew")
    for host in ALL:
        write_keys(pool.host(host))
    pool.boot(len(ALL))
    pool.must("pool", "bootstrap", "--wait", WAIT)
    pool.settle()

    pool.stop_agents(0)
    group = pool.memory / "host0" / "cgroup"
    (command,) = re.findall(r"^ExecStop=(.*)$", unit, re.MULTILINE)
    command = re.sub(r"/sys/fs/cgroup/\S+", str(group), command).replace("$$", "$")
    stop = subprocess.Popen(["/bin/sh", "-c", f"exec {command}"])
    cleanup.callback(stop.wait)
    cleanup.callback(stop.kill)
    until(lambda: not any(map(is_running, members_of(pool.processes["host0"].pid))), "the replica's end")
    log = (pool.folder / "cell0.0.0.log").read_text()
    require("stopped" in log and "without its last mark" not in log, "the replica did not stop cleanly")
    require(stop.poll() is None, "the unit does not wait for its group to be empty")
    for listed in group.glob("*/cgroup.procs"):
        listed.write_text("")
    assert stop.wait(PATIENCE) == 0


def test_a_pools_cells_share_a_bucket_and_a_successor_takes_its_slots_mark(
    cleanup: ExitStack, bucket: Bucket
) -> None:
    pool, hosts = Pool(cleanup), range(6)
    pool.create([pool.host_table(host) for host in hosts], cells=2)
    layout = pool.home / "pool.toml"
    layout.write_text(layout.read_text().replace("[settings]", f'[settings]\nmarks = "{bucket.url}"'))
    pool.offline("pool", "renew")
    for host in hosts:
        write_keys(pool.host(host))
    pool.boot(len(hosts))
    pool.must("pool", "bootstrap", "--wait", WAIT)
    cells = [Cell(pool, name) for name in ("cell0", "cell1")]
    pool.nodes = [Node(cell) for cell in cells]
    pool.settle()
    pool.must("pool", "drain", "host0")
    until(lambda: pool.loads(0) == [0], "the drain")
    pool.settle()
    for cell in cells:
        cell.wait_until_ready()
    require(len(bucket.contents()) == 10, "a slot has no mark, or two")
    for node in pool.nodes:
        node.rest()
    pool.power_off(*hosts)
    pool.start_agents(*hosts)
    pool.settle()
    for node in pool.nodes:
        node.resume()
    pool.serves()
    pool.judge()
