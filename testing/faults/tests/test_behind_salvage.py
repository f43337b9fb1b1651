"""A cluster that has lost data publishes nothing of ours, punishes and sweeps.

It resumes on its real disks, unless images from inside the window have served. Then `recover` takes over.
"""

import time
from contextlib import ExitStack

import pytest
import quorumwatch
from quorumwatch import pb

from faults.rig import bolt3, scenes
from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.disks import swap_disk
from faults.rig.restores import (
    Kind,
    as_it_is_now,
    await_salvage,
    back_up_all,
    closes,
    is_saved,
    peer_proves_the_loss,
    require_closes_or_end,
    require_end,
    require_nothing_revoked,
    require_recovery,
    require_refusal,
    restore_all,
    restore_unnoticed,
    resume,
    return_real_disks,
)
from faults.rig.verdict import require
from faults.rig.waiting import never, until

# Well past the minute for which closes wait anyway.
WATCH_S = 150

either_kind = pytest.mark.parametrize("kind", ["stores", "images", "marked images"])


def outgrown(cluster: Cluster, htlc: Htlc | None = None) -> Channel:
    """Its last update comes after the backups, and settles the HTLC."""
    channel = Channel(cluster)
    channel.update(3_000_000, [htlc] if htlc else [])
    back_up_all(cluster)
    channel.update(4_000_000)
    return channel


def soon_overdue(cluster: Cluster) -> Htlc:
    return Htlc(OUT, 1_000_000, cluster.chain.height + 40)


@either_kind
def test_a_step_that_is_sent_again_does_not_outgrow_the_proof(cluster: Cluster, kind: Kind) -> None:
    spare, channel = Channel(cluster), Channel(cluster)
    channel.update(3_000_000)
    back_up_all(cluster)
    as_backed_up = as_it_is_now(channel)
    channel.update(4_000_000)
    restore_all(cluster, kind)
    await_salvage(cluster)
    for _ in range(2):
        require(not is_saved(as_backed_up, 4_100_000, is_ours=False), "a step was saved on old stores")
        cluster.end("gateway")
        cluster.spawn(
            "gateway", "gateway", "--dir", cluster.bundle(NODE), "--listen", cluster.gateway_address
        )
    require_closes_or_end(cluster, kind, channel, spare)


@either_kind
def test_without_the_real_disks_no_word_frees_a_channel_and_every_close_is_swept(
    cluster: Cluster, kind: Kind
) -> None:
    spare, cheater, channel = Channel(cluster), scenes.cheatable(cluster), outgrown(cluster)
    restore_all(cluster, kind)
    await_salvage(cluster)
    for replica in ALL:
        cluster.command("attest", str(replica), "--yes")
        cluster.command("replace", str(replica), "--yes")
    require(never(2, lambda: is_saved(spare, 4_100_000, is_ours=False)), "old stores save a step")
    cluster.command("close", f"{channel.id:016x}", f"{spare.id:016x}", "--timeout", "2")
    require_nothing_revoked(channel)

    loot = scenes.cheat(cheater)
    for one in (spare, channel):
        cluster.chain.hand_to_miner(one.theirs[-1].tx)
    cluster.chain.mine()
    require(not scenes.mine_until_spent(cluster, [loot], 3), "the cheat is not punished in 3 blocks")
    balances = [one.theirs[-1].find(bolt3.to_remote_script(one.node)) for one in (spare, channel)]
    scenes.mine_until_spent(cluster, balances, 6)
    require(all(map(cluster.is_ours, [loot, *balances])), "a balance is not swept")


def test_steps_that_outgrow_the_lost_one_before_any_proof_get_nothing_revoked_closed(
    cluster: Cluster,
) -> None:
    spare, channel = Channel(cluster), Channel(cluster)
    prover, as_backed_up = outgrown(cluster), as_it_is_now(channel)
    channel.update(4_100_000)
    restore_unnoticed(cluster)
    for to_us in (3_900_000, 3_800_000):
        as_backed_up.move_theirs(to_us)
    peer_proves_the_loss(prover)
    require_end(cluster, channel, spare, prover)


@pytest.mark.parametrize("is_before_the_proof", [False, True])
def test_a_reply_to_a_lost_signature_gets_nothing_revoked_closed(
    cluster: Cluster, is_before_the_proof: bool
) -> None:
    channel = Channel(cluster)
    prover, as_backed_up = outgrown(cluster), as_it_is_now(channel)
    channel.move_theirs(4_100_000)
    restore_unnoticed(cluster)
    if is_before_the_proof:
        as_backed_up.move_ours(4_100_000)
    peer_proves_the_loss(prover)
    require(not is_saved(as_backed_up, 4_100_000, is_ours=True), "a step was saved after the proof")
    require_end(cluster, channel, prover)
    require_nothing_revoked(as_backed_up)


def test_a_preimage_for_an_htlc_that_only_the_real_disks_hold_is_not_refused(cluster: Cluster) -> None:
    channel, htlc = Channel(cluster), Htlc(IN, 800_000, cluster.chain.height + 60)
    back_up_all(cluster)
    channel.update(4_000_000, [htlc])
    restore_all(cluster, "stores")
    await_salvage(cluster)
    with pytest.raises(quorumwatch.Unknown):
        channel.save_preimages(htlc)
    resume(cluster, "stores")
    channel.save_preimages(htlc)
    # Blocks are seconds apart here, and after a blackout a close waits for a minute.
    cluster.mine(htlc.expiry - 8 - cluster.chain.height)
    cluster.offers_claim(channel.funding, seconds=90)
    require(scenes.claims_in_time(channel, htlc), "the HTLC is lost")


@pytest.mark.parametrize("second", ["images", "marked images"])
def test_the_end_of_one_loss_does_not_end_a_second_on_older_images(cluster: Cluster, second: Kind) -> None:
    overdue = Channel(cluster)
    overdue.update(3_000_000, [soon_overdue(cluster)])
    back_up_all(cluster, "older")
    prover = outgrown(cluster)
    restore_all(cluster, "marked images")
    await_salvage(cluster)
    resume(cluster, "marked images")
    until(lambda: overdue.update(4_000_000), "an update")
    restore_all(cluster, second, name="older", blocks=60)
    await_salvage(cluster)
    cluster.kill(*ALL, power_cut=True)
    cluster.start(*ALL)
    return_real_disks(cluster, 0, 1)
    require(cluster.never_shows("serving", WATCH_S), "two real disks are taken for enough")
    return_real_disks(cluster, 2, 3, 4)
    if second == "images":
        require_refusal(cluster, overdue, prover)
        require_recovery(cluster, overdue, prover)
    else:
        cluster.wait_until_ready()
        require(closes(overdue), "the channel does not close at its newest state")
    require_nothing_revoked(overdue, prover)


def test_images_wait_for_a_peers_proof_and_current_stores_no_longer_than_a_minute(cleanup: ExitStack) -> None:
    current = Cluster(cleanup)
    due = Channel(current)
    due.update(3_000_000, [soon_overdue(current)])
    current.end("gateway")
    current.kill(*ALL, power_cut=True)
    current.chain.mine(54)
    current.start(*ALL)
    give_up = time.monotonic() + 150

    restored = Cluster(cleanup)
    channel = outgrown(restored, soon_overdue(restored))
    restore_unnoticed(restored, blocks=54)
    time.sleep(3)
    peer_proves_the_loss(channel)
    end_of_its_wait = time.monotonic() + 60
    require(current.offers_claim(due.funding, give_up - time.monotonic()), "current stores do not close")
    time.sleep(max(0, end_of_its_wait - time.monotonic()))
    require_nothing_revoked(channel)


def test_images_wait_for_the_proof_of_a_node_whose_links_come_back_late(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, linked=True)
    channel = outgrown(cluster, soon_overdue(cluster))
    cluster.split(NODE)
    restore_all(cluster, blocks=54)
    until(lambda: cluster.status()["serving"], "the comparison of five")
    time.sleep(2)
    cluster.split()
    await_salvage(cluster)
    require(not cluster.offers_claim(channel.funding, WATCH_S), "the channel was closed")
    require_nothing_revoked(channel)


def test_channels_that_both_histories_closed_stop_no_replica_and_no_penalty(cluster: Cluster) -> None:
    closed, cheater = scenes.channels(cluster, 6), scenes.cheatable(cluster)
    prover = outgrown(cluster)
    for channel in closed:
        channel.update(4_100_000)
        assert closes(channel)
    cluster.mine()
    restore_unnoticed(cluster)
    cluster.mine(pause=3)
    peer_proves_the_loss(prover)
    return_real_disks(cluster, 0, 1)
    loot = scenes.cheat(cheater)
    cluster.chain.mine()
    require(not scenes.mine_until_spent(cluster, [loot], 3), "the cheat is not punished in 3 blocks")
    return_real_disks(cluster, 2, 3, 4)
    require_refusal(cluster, prover)
    require_recovery(cluster, prover)
    require_nothing_revoked(prover, *closed)


@pytest.mark.parametrize("returning", ["stores", "images"])
def test_the_real_disks_return_with_no_reboot_and_do_not_hide_what_the_images_saved(
    cluster: Cluster, returning: Kind
) -> None:
    busy, prover = Channel(cluster), outgrown(cluster)
    restore_unnoticed(cluster)
    for to_us in range(4_000_001, 4_000_021):
        busy.update(to_us)
    peer_proves_the_loss(prover)
    return_real_disks(cluster, *ALL, kind=returning, reboots=False)
    require_refusal(cluster, prover, busy)
    require_recovery(cluster, prover, busy)


@either_kind
def test_the_real_disks_resume_though_a_zone_had_rebooted_since_the_backups(
    cluster: Cluster, kind: Kind
) -> None:
    channel = outgrown(cluster)
    for replica in (2, 3, 2, 3):
        cluster.kill(replica, power_cut=True)
        cluster.start(replica)
        cluster.wait_until_ready()
    restore_all(cluster, kind)
    await_salvage(cluster)
    if kind == "images":
        return require_end(cluster, channel)
    resume(cluster, kind)
    until(lambda: channel.update(4_100_000), "an update")
    require(closes(channel), "the channel does not close at its newest state")


@either_kind
def test_a_gateway_is_not_shut_out_by_its_own_earlier_runs(cluster: Cluster, kind: Kind) -> None:
    spare, channel = Channel(cluster), outgrown(cluster)
    for _ in range(2):
        cluster.restart_gateway()
    if kind != "images":
        cluster.end("gateway")
        restore_all(cluster, kind)
        cluster.spawn(
            "gateway", "gateway", "--dir", cluster.bundle(NODE), "--listen", cluster.gateway_address
        )
        await_salvage(cluster)
    else:
        restore_unnoticed(cluster)
        spare.update(4_100_000)
        peer_proves_the_loss(channel)
        return require_end(cluster, channel, spare)
    resume(cluster, kind)
    until(lambda: channel.update(4_100_000), "an update", seconds=30)
    spare.update(4_200_000)


def test_a_close_of_many_channels_ends_at_once_with_the_true_cause(cluster: Cluster) -> None:
    opened = [*scenes.channels(cluster, 1_650), outgrown(cluster)]
    restore_all(cluster)
    await_salvage(cluster)
    close = cluster.command("close", *(f"{channel.id:016x}" for channel in opened), "--timeout", "60")
    require("is proven to have lost updates" in close.stderr, close.stderr)
    require("no majority" not in close.stderr and "Retrying" not in close.stderr, close.stderr)
    require(not cluster.chain.submitted(), "a commitment was sent")


def test_a_backup_beside_two_unmounted_disks_goes_on_once_it_is_replaced(cluster: Cluster) -> None:
    channel, spared = Channel(cluster), Channel(cluster)
    channel.update(3_000_000, [soon_overdue(cluster)])
    back_up_all(cluster)
    cluster.kill(2, 3, power_cut=True)
    for one in (channel, spared):
        one.update(9_000_000)
    cluster.kill(0, 1, 4, power_cut=True)
    cluster.chain.mine(60)
    for replica, put_back in [(0, None), (1, None), (4, "backup")]:
        swap_disk(cluster, replica, "real", put_back)
    cluster.start(*ALL)
    await_salvage(cluster)
    cluster.command("close", f"{channel.id:016x}", "--timeout", "2")
    cluster.kill(0, 1)
    for replica in (0, 1):
        swap_disk(cluster, replica, "empty", "real")
    cluster.start(0, 1)
    cluster.must("replace", "4", "--yes")
    until(lambda: spared.update(8_000_000), "an update")
    require(closes(channel), "the channel does not close at its newest state")
    require_nothing_revoked(channel)


def test_our_secret_among_the_peers_trips_the_images(cluster: Cluster) -> None:
    channel = outgrown(cluster, soon_overdue(cluster))
    restore_unnoticed(cluster, blocks=54)
    require(not is_saved(channel, 4_100_000, is_ours=True), "a step was saved after a gap")
    with pytest.raises(quorumwatch.Error):
        cluster.writer.save_facts(
            channel.id, revocations=[pb.Revocation(number=1, secret=channel.released[1])]
        )
    await_salvage(cluster)
    require_nothing_revoked(channel)


def test_a_gateway_that_restarts_is_told_that_the_cluster_is_behind(cluster: Cluster) -> None:
    channel = Channel(cluster)
    back_up_all(cluster)
    channel.update(4_100_000)
    channel.update(4_200_000)
    restore_unnoticed(cluster)
    peer_proves_the_loss(channel)
    cluster.end("gateway")
    cluster.spawn("gateway", "gateway", "--dir", cluster.bundle(NODE), "--listen", cluster.gateway_address)

    def is_told() -> bool:
        with pytest.raises(quorumwatch.Error) as failure:
            cluster.writer.read(channel.id)
        return (
            isinstance(failure.value, quorumwatch.Refused) and failure.value.cause == pb.CAUSE_CLUSTER_BEHIND
        )

    until(is_told, "the true cause")
