"""No restored store goes back into service, and the real disks always do."""

import itertools
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
import quorumwatch

from faults.rig import scenes
from faults.rig.bolt3 import OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, Cluster
from faults.rig.disks import keep_mark, restore_mark, swap_disk
from faults.rig.restores import back_up_all, peer_proves_the_loss
from faults.rig.transaction import named
from faults.rig.verdict import require
from faults.rig.waiting import until, within


def outgrown_backups(cluster: Cluster, away: tuple[int, ...] = ()) -> Channel:
    """The backups hold a revoked commitment, with an HTLC that is overdue. All is then switched off."""
    channel = Channel(cluster)
    channel.update(3_000_000, [Htlc(OUT, 1_000_000, cluster.chain.height + 40)])
    back_up_all(cluster)
    cluster.kill(*away)
    until(lambda: channel.update(9_000_000), "an update")
    cluster.end("gateway")
    cluster.kill(*ALL, power_cut=True)
    cluster.chain.mine(60)
    return channel


def restore(cluster: Cluster, *replicas: int) -> None:
    for replica in replicas:
        swap_disk(cluster, replica, keep_as="real", put_back="backup")


def return_real_disks(cluster: Cluster, *replicas: int) -> None:
    for replica, power_cut in zip(replicas, itertools.cycle([True, False])):
        cluster.kill(replica, power_cut=power_cut)
        swap_disk(cluster, replica, keep_as="mistake", put_back="real")
        cluster.start(replica)
        time.sleep(1)


def move_to_new_machines(cluster: Cluster) -> None:
    for replica in ALL:
        shutil.rmtree(cluster.durable_witness(replica))


def set_for_all(cluster: Cluster, setting: str) -> None:
    for replica in ALL:
        path = cluster.bundle(replica) / "cluster.toml"
        path.write_text(path.read_text().replace("[[replica]]", f"[[replica]]\n{setting}"))


def require_refusal(cluster: Cluster, channel: Channel) -> None:
    def has_settled() -> bool:
        status = cluster.command("status")
        return status.returncode == 0 or "Three stores are" in status.stdout

    until(has_settled, "the comparison of five")
    for replica in ALL:
        cluster.command("replace", str(replica), "--yes")
    require(cluster.never_shows("serving", 3), "old stores serve")
    cluster.command("close", f"{channel.id:016x}", "--timeout", "2")
    require(not channel.revoked_and_sent(), "a revoked commitment was sent")


def require_service(cluster: Cluster, channel: Channel) -> None:
    cluster.wait_until_ready()
    cluster.start_gateway()
    require(cluster.writer.read(channel.id).seq == channel.seq, "an update is lost")
    channel.update(8_000_000)
    require(not channel.revoked_and_sent(), "a revoked commitment was sent")


def test_five_restored_stores_refuse_and_the_real_disks_resume_in_any_order(cluster: Cluster) -> None:
    channel = outgrown_backups(cluster, away=(2, 3))
    restore(cluster, *ALL)
    cluster.start(*ALL)
    require_refusal(cluster, channel)
    require(cluster.command("attest", "0", "--yes").returncode, "an exposed store was attested")
    require("this store is an old copy" in cluster.log("replica0"), "the log does not say why")
    # A restart withdraws every `replace`.
    cluster.kill(*ALL)
    cluster.start(*ALL)
    return_real_disks(cluster, 2, 4, 3, 0, 1)
    require_service(cluster, channel)
    last_run = cluster.log("replica1").split("listening")[-1]
    require(
        "this replica is doubted" in last_run and "this replica is trusted" in last_run,
        "a change of trust is not logged",
    )


def test_a_wrong_replace_beside_a_restored_store_refuses(cluster: Cluster) -> None:
    channel = outgrown_backups(cluster, away=(2, 3))
    for replica in (0, 1):
        swap_disk(cluster, replica, keep_as="real")
    restore(cluster, 4)
    cluster.start(*ALL)
    require_refusal(cluster, channel)
    cluster.kill(*ALL)
    cluster.start(*ALL)
    return_real_disks(cluster, 1, 0)
    until(lambda: cluster.status()["awaiting_replace"] == [4], "the request for `replace`")
    cluster.must("replace", "4", "--yes")
    require_service(cluster, channel)


def test_backups_on_new_machines_refuse_and_punish(cluster: Cluster) -> None:
    cheater = scenes.cheatable(cluster)
    channel = outgrown_backups(cluster)
    restore(cluster, *ALL)
    move_to_new_machines(cluster)
    cluster.start(*ALL)
    require_refusal(cluster, channel)
    loot = scenes.cheat(cheater)
    cluster.chain.mine()
    require(cluster.offers_claim(loot), "the cheat is not punished")


def test_original_disks_on_new_machines_serve_once_they_are_attested(cluster: Cluster) -> None:
    channel = outgrown_backups(cluster)
    move_to_new_machines(cluster)
    cluster.start(*ALL)
    until(lambda: cluster.status()["unwitnessed"] == list(ALL), "the five replicas")
    require("quorumwatch attest" in cluster.command("status").stdout, "`status` does not say what to do")
    require("lose every coin" in cluster.command("attest", "0").stderr, "`attest` does not name its risk")
    require(cluster.never_shows("serving", 2), "stores with no witness serve")
    cluster.attest(*ALL)
    require_service(cluster, channel)
    # They have witnesses again.
    cluster.kill(*ALL, power_cut=True)
    cluster.start(*ALL)
    cluster.wait_until_ready()


def back_to_before_attest(
    cluster: Cluster, restored: int, rebooted: int, has_marked: bool = False
) -> Channel:
    """Five attested stores save an update. Some then go back to backups, beside their old witnesses."""
    channel, witnesses = Channel(cluster), [cluster.durable_witness(replica) for replica in ALL]
    cluster.end("gateway")
    cluster.kill(*ALL, power_cut=True)
    for replica, witness in enumerate(witnesses):
        shutil.copytree(cluster.data(replica), cluster.data(replica).with_name("backup"))
        witness.rename(witness.with_name("left-behind"))
        keep_mark(cluster, replica, "backup")
    cluster.start(*ALL)
    cluster.attest(*ALL)
    require_service(cluster, channel)
    if has_marked:
        cluster.await_marks()

    cluster.end("gateway")
    cluster.kill(*ALL)
    cluster.kill(*range(rebooted), power_cut=True)
    restore(cluster, *range(restored))
    for replica, witness in enumerate(witnesses[:restored]):
        shutil.rmtree(witness)
        witness.with_name("left-behind").rename(witness)
        if not has_marked:
            restore_mark(cluster, replica, "backup")
    cluster.start(*ALL)
    return channel


def test_two_witnesses_from_before_attest_lose_nothing(cluster: Cluster) -> None:
    channel = back_to_before_attest(cluster, restored=2, rebooted=5)
    until(lambda: cluster.status()["awaiting_replace"] == [0, 1], "the request for `replace`")
    for replica in "01":
        cluster.must("replace", replica, "--yes")
    require_service(cluster, channel)


@pytest.mark.parametrize(("restored", "rebooted"), [(4, 5), (5, 2), (5, 4), (5, 5)])
def test_witnesses_from_before_attest_make_backups_no_more_than_whole_images(
    cluster: Cluster, restored: int, rebooted: int
) -> None:
    channel = back_to_before_attest(cluster, restored, rebooted)
    if restored == rebooted:
        cluster.start_gateway()
        peer_proves_the_loss(channel)
    elif rebooted == 4:
        until(lambda: cluster.status()["awaiting_replace"] == [4], "the request for `replace`")
    else:
        require_refusal(cluster, channel)
    require(cluster.never_shows("serving", 3), "old stores serve")
    cluster.command("close", f"{channel.id:016x}", "--timeout", "2")
    require(not channel.revoked_and_sent(), "a revoked commitment was sent")


@pytest.mark.parametrize(("restored", "rebooted"), [(4, 5), (5, 2), (5, 4), (5, 5)])
def test_a_mark_exposes_backups_beside_witnesses_from_before_attest(
    cluster: Cluster, restored: int, rebooted: int
) -> None:
    require_refusal(cluster, back_to_before_attest(cluster, restored, rebooted, has_marked=True))


def test_two_whole_images_rejoin_after_a_blackout(cluster: Cluster) -> None:
    channel = outgrown_backups(cluster, away=(2, 3))
    for replica in (0, 1):
        swap_disk(cluster, replica, keep_as="real", put_back="backup", with_witness=True)
        restore_mark(cluster, replica, "backup")
    cluster.start(*ALL)
    require_service(cluster, channel)


def test_stores_from_before_a_close_do_not_release_the_secret_of_its_commitment(cluster: Cluster) -> None:
    channel = Channel(cluster)
    channel.move_ours(3_500_000)
    back_up_all(cluster)
    cluster.must("close", named(channel.funding))
    until(lambda: cluster.chain.waiting(channel.funding), "our commitment")
    cluster.kill(*ALL, power_cut=True)
    restore(cluster, *ALL)
    cluster.start(*ALL)
    require_refusal(cluster, channel)
    connection = quorumwatch.connect(cluster.gateway_address, cluster.bundle("node"))
    cluster.writer = quorumwatch.Writer(cluster.cleanup.enter_context(connection), timeout=2)
    within(2, lambda: channel.move_ours(3_000_000))
    require(not channel.revoked_and_sent(), "the secret of a published commitment was released")


def test_a_plain_restart_of_all_five_holds_no_close_back(cluster: Cluster) -> None:
    channel = Channel(cluster)
    scenes.owed(channel, 1_000_000, cluster.chain.height + 60)
    cluster.kill(*ALL)
    cluster.chain.mine(52)
    cluster.start(*ALL)
    cluster.wait_until_ready()
    require(cluster.offers_claim(channel.funding, seconds=15), "the close is held back")


def test_with_trust_after_reboot_three_real_disks_end_a_blackout(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, edit=lambda cluster: set_for_all(cluster, "trust_after_reboot = true"))
    channel = outgrown_backups(cluster, away=(2, 3))
    restore(cluster, 4)
    cluster.start(2, 3, 4)
    until(lambda: "this replica is" in cluster.log("replica4").split("listening")[-1], "replica 4")
    require(cluster.never_shows("serving", 3), "a backup serves beside two that lag")
    return_real_disks(cluster, 4)
    until(lambda: cluster.status()["serving"], "three replicas")
    cluster.start_gateway()
    require(cluster.writer.read(channel.id).seq == channel.seq, "an update is lost")


def test_replicas_whose_witness_cannot_be_written_only_punish_until_it_can(cluster: Cluster) -> None:
    cheater, channel, stricken = scenes.cheatable(cluster), Channel(cluster), (0, 1, 2)
    cluster.kill(*ALL)
    set_for_all(cluster, 'durable_witness = "blocked/witness"')
    for replica in stricken:
        (cluster.bundle(replica) / "blocked").write_text("not a folder")
    check: list[str | Path] = [PROGRAM, "replica", "--check", "--dir", cluster.bundle(0)]
    require(subprocess.run(check, check=False).returncode, "`--check` passes the folder")
    cluster.start(*stricken)
    until(lambda: sum("witness" in alarm for alarm in cluster.status()["alarms"]) == 3, "the alarms")
    status = cluster.command("status")
    require(status.returncode and "durable witness cannot be written" in status.stdout, status.stdout)
    loot = scenes.cheat(cheater)
    cluster.chain.mine()
    require(cluster.offers_claim(loot), "the cheat is not punished")
    for replica in stricken:
        (cluster.bundle(replica) / "blocked").unlink()
    until(lambda: channel.update(4_000_000), "an update")
    subprocess.run(check, check=True)
