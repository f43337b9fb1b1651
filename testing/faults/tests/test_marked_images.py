"""Images from before a mark that has landed are refused, and the real disks resume.

Each test is the twin of scenes elsewhere, whose images come from inside the window.
"""

import re
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path

import pytest
import quorumwatch
from quorumwatch import pb

from faults.rig import scenes
from faults.rig.bolt3 import OUT, Htlc
from faults.rig.bucket import set_marks
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.disks import back_up, swap_disk
from faults.rig.restores import (
    as_it_is_now,
    back_up_all,
    closes,
    is_saved,
    require_nothing_revoked,
    restore_all,
)
from faults.rig.verdict import require
from faults.rig.waiting import never, until, within


def restore_with_no_proof(cluster: Cluster, name: str = "backup", blocks: int = 0) -> None:
    """The gateway restarts too, so only the marks can tell."""
    cluster.end("gateway")
    restore_all(cluster, "marked images", name, blocks)
    cluster.spawn("gateway", "gateway", "--dir", cluster.bundle(NODE), "--listen", cluster.gateway_address)


def require_refusal(cluster: Cluster, *as_backed_up: Channel) -> None:
    until(lambda: (status := cluster.status())["serving"] or len(status["exposed"]) >= 3, "the verdict")
    require("The marks show an old image" in cluster.command("status").stdout, "`status` does not say why")
    for replica in cluster.status()["exposed"]:
        require(cluster.command("attest", str(replica), "--yes").returncode, "an exposed image was attested")
    require(never(2, lambda: cluster.status()["serving"]), "images serve")
    writer = cluster.writer
    connection = quorumwatch.connect(cluster.gateway_address, cluster.bundle(NODE))
    cluster.writer = quorumwatch.Writer(cluster.cleanup.enter_context(connection), timeout=1)
    for channel in as_backed_up:
        for is_ours in (True, False):
            require(not is_saved(channel, 4_200_000, is_ours), "images saved a step")
    cluster.writer = writer
    cluster.command("close", *(f"{channel.id:016x}" for channel in as_backed_up), "--timeout", "2")


def bring_back(cluster: Cluster, order: Sequence[int], reboots: bool = True) -> None:
    for replica in order:
        cluster.kill(replica, power_cut=reboots)
        swap_disk(cluster, replica, "mistake", "real", with_witness=True)
        cluster.start(replica)


def require_resumption(cluster: Cluster, *channels: Channel) -> None:
    cluster.wait_until_ready()
    cluster.restart_gateway()
    for channel in channels:
        seq = channel.seq
        require(until(channel.read, "a read").seq == seq, "an update is lost")
        require(closes(channel), "a channel does not close at its newest state")
    require_nothing_revoked(*channels)


LOST_STEPS: dict[str, Callable[[Channel], object]] = {
    "ours": lambda channel: channel.move_ours(4_100_000),
    "theirs": lambda channel: channel.move_theirs(4_100_000),
    "both, twice": lambda channel: [channel.update(to_us) for to_us in (4_100_000, 4_100_001)],
}


@pytest.mark.parametrize("lost", LOST_STEPS)
@pytest.mark.parametrize("reboots", [True, False])
def test_no_second_history_begins(cluster: Cluster, lost: str, reboots: bool) -> None:
    spare, channel = Channel(cluster), Channel(cluster)
    back_up_all(cluster)
    as_backed_up = as_it_is_now(channel)
    LOST_STEPS[lost](channel)
    restore_with_no_proof(cluster)
    require_refusal(cluster, as_backed_up, as_it_is_now(spare))
    bring_back(cluster, (2, 4, 3, 0, 1), reboots)
    require_resumption(cluster, channel, spare)


def test_an_overdue_htlc_closes_nothing_and_a_cheat_is_punished(cluster: Cluster) -> None:
    cheater, channel = scenes.cheatable(cluster), Channel(cluster)
    channel.update(3_000_000, [Htlc(OUT, 1_000_000, cluster.chain.height + 40)])
    back_up_all(cluster)
    as_backed_up = as_it_is_now(channel)
    channel.update(4_000_000)
    unknown = Channel(cluster)
    restore_with_no_proof(cluster, blocks=54)
    require_refusal(cluster, as_backed_up)
    loot, balance = scenes.cheat(cheater), scenes.peer_closes(unknown)
    cluster.chain.mine(5)
    require(cluster.offers_claim(loot), "the cheat is not punished")
    require(cluster.offers_claim(balance, 60), "the balance of a channel that the images lack is not swept")
    bring_back(cluster, ALL)
    require_resumption(cluster, channel)


def test_a_proof_from_a_running_gateway_or_a_peer_harms_no_real_disk(cluster: Cluster) -> None:
    channel = Channel(cluster)
    back_up_all(cluster)
    as_backed_up = as_it_is_now(channel)
    channel.update(4_100_000)
    restore_all(cluster, "marked images")
    require_refusal(cluster, as_backed_up)
    within(1, lambda: cluster.writer.check_secret(channel.id, pb.Revocation(secret=channel.released[0])))
    bring_back(cluster, (4, 3, 2, 1, 0))
    require_resumption(cluster, channel)


def test_images_stay_refused_through_restarts_blackouts_and_two_real_disks(cluster: Cluster) -> None:
    channel = Channel(cluster)
    back_up_all(cluster, "older")
    as_backed_up = as_it_is_now(channel)
    channel.update(4_100_000)
    back_up_all(cluster)
    for replica in (2, 3):
        cluster.kill(replica, power_cut=True)
        cluster.start(replica)
        cluster.wait_until_ready()
    channel.update(4_100_001)
    restore_with_no_proof(cluster, "older")
    require_refusal(cluster, as_backed_up)
    for power_cut in (False, True):
        cluster.kill(*ALL, power_cut=power_cut)
        cluster.start(*ALL)
        require_refusal(cluster, as_backed_up)
    bring_back(cluster, (0, 1))
    require_refusal(cluster, as_backed_up)
    bring_back(cluster, (2, 3, 4))
    require_resumption(cluster, channel)


def test_images_from_before_a_close_release_no_secret_of_its_commitment(cluster: Cluster) -> None:
    channel = Channel(cluster)
    back_up_all(cluster)
    assert closes(channel)
    restore_with_no_proof(cluster)
    require_refusal(cluster, channel)
    bring_back(cluster, ALL)
    cluster.wait_until_ready()
    require_nothing_revoked(channel)


def test_two_images_wait_for_replace_or_for_their_disks(cluster: Cluster) -> None:
    channel = Channel(cluster)
    back_up_all(cluster)
    channel.update(4_100_000)
    cluster.await_marks()
    cluster.kill(*ALL, power_cut=True)
    for replica in (0, 1):
        swap_disk(cluster, replica, "real", "backup", with_witness=True)
    cluster.start(*ALL)
    until(
        lambda: (status := cluster.status())["all_ready"] or status["awaiting_replace"] == [0, 1],
        "the verdict",
    )
    for number in "01":
        cluster.must("replace", number, "--yes")
    require_resumption(cluster, channel)


def test_a_clean_stop_closes_the_window(cluster: Cluster) -> None:
    channel = Channel(cluster)
    for replica in ALL:
        file = cluster.bundle(replica) / "cluster.toml"
        file.write_text(f"mark_every_s = 60\n{file.read_text()}")
    back_up_all(cluster)
    as_backed_up = as_it_is_now(channel)
    until(lambda: channel.update(4_100_000), "an update")
    for replica in ALL:
        cluster.processes[f"replica{replica}"].terminate()
        assert cluster.processes[f"replica{replica}"].wait() == 0
    cluster.kill(*ALL, power_cut=True)
    for replica in ALL:
        swap_disk(cluster, replica, "real", "backup", with_witness=True)
    cluster.start(*ALL)
    require_refusal(cluster, as_backed_up)
    bring_back(cluster, ALL)
    require_resumption(cluster, channel)


@pytest.mark.parametrize("marks", ["../other-marks", "operator", "../marks/."])
def test_a_change_of_bucket_leaves_no_mark_that_vouches_for_an_image(cluster: Cluster, marks: str) -> None:
    """The images bring the old cluster file back. The last case is the same folder by another name."""
    channel, files = Channel(cluster), [cluster.bundle(replica) / "cluster.toml" for replica in ALL]
    as_imaged = [file.read_text() for file in files]
    cluster.kill(*ALL)
    for replica in ALL:
        back_up(cluster, replica, "backup")
    set_marks(cluster, marks)
    cluster.start(*ALL)
    cluster.wait_until_ready()
    until(lambda: channel.update(4_100_000), "an update")
    if marks != "operator":
        cluster.await_marks()
    # A new place is found empty, which may rightly be reported.
    if marks == "../marks/.":
        require("The bucket was emptied" not in cluster.command("status").stdout, "a mark in use was voided")
    cluster.end("gateway")
    cluster.kill(*ALL, power_cut=True)
    for replica in ALL:
        swap_disk(cluster, replica, "real", "backup", with_witness=True)
        files[replica].write_text(as_imaged[replica])
    cluster.start(*ALL)
    until(
        lambda: (now := cluster.status())["serving"] or now["awaiting_attest"] or now["exposed"],
        "the verdict",
    )
    require(never(3, lambda: cluster.status()["serving"]), "images from before the change serve")
    cluster.command("close", f"{channel.id:016x}", "--timeout", "2")
    require_nothing_revoked(channel)


def test_a_mark_that_cannot_be_voided_is_named_until_the_operator_has_dealt_with_it(cluster: Cluster) -> None:
    cluster.kill(*ALL)
    cluster.marks.rename(cluster.folder / "away")
    cluster.marks.write_text("no folder")
    set_marks(cluster, "../other-marks")
    cluster.start(*ALL)
    until(lambda: cluster.command("status").stdout.count("would vouch for an old image") == 5, "the warnings")
    assert cluster.status()["serving"] and not cluster.status()["all_ready"]
    for note in re.findall(r"and then (\S+)\.$", cluster.command("status").stdout, re.MULTILINE):
        Path(note).unlink()
    cluster.wait_until_ready()


def test_with_no_bucket_a_blackout_waits_for_three_attests(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, edit=lambda new: set_marks(new, "operator"))
    channel = Channel(cluster)
    require("a blackout will wait" in cluster.command("status").stdout, "`status` does not warn")
    cluster.kill(*ALL, power_cut=True)
    cluster.start(*ALL)
    until(
        lambda: (status := cluster.status())["serving"] or status["awaiting_attest"] == list(ALL),
        "the verdict",
    )
    require(
        "`quorumwatch attest N --yes`" in cluster.command("status").stdout, "`status` does not say what to do"
    )
    require("lose every coin" in cluster.command("attest", "0").stderr, "`attest` does not name its risk")
    for replica in "01":
        cluster.must("attest", replica, "--yes")
    require(never(2, lambda: cluster.status()["serving"]), "two attests are taken for enough")
    cluster.must("attest", "2", "--yes")
    require_resumption(cluster, channel)
