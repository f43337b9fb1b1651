"""Five machines start on whole images, nobody proves it, and the real disks then return."""

import time

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.disks import swap_disk
from faults.rig.restores import as_it_is_now, back_up_all, peer_proves_the_loss, restore_unnoticed
from faults.rig.scenes import channels, refusal
from faults.rig.transaction import named
from faults.rig.verdict import require
from faults.rig.waiting import until, within


def return_newer_stores(cluster: Cluster) -> None:
    """Each stops the cluster, and the operator wrongly overrules it."""
    time.sleep(1)
    for replica in ALL:
        cluster.kill(replica, power_cut=True)
        swap_disk(cluster, replica, keep_as="stand-in", put_back="real", with_witness=True)
        cluster.start(replica)
        until(
            lambda: [view["state"] for view in cluster.status()["replicas"]].count("trusted") == 0,
            "the refusal",
        )
        until(
            lambda: cluster.command("attest", str(replica), "--not-rolled-back", "--yes").returncode == 0,  # noqa: B023
            "the operator's word",
        )
        until(
            lambda: [view["state"] for view in cluster.status()["replicas"]] == ["trusted"] * 5, "the rejoin"
        )
        time.sleep(2)


def move(channel: Channel, sides: str, to_us: int) -> None:
    """Saves our next commitment for each "o", and theirs for each "t"."""
    for side in sides:
        draft = channel.our_step(to_us) if side == "o" else channel.their_step(to_us)
        until(lambda: channel.save(draft), "a step")  # noqa: B023


def test_the_last_update_before_a_restore_does_not_give_way_to_a_fork(cluster: Cluster) -> None:
    channel = Channel(cluster)
    back_up_all(cluster)
    as_backed_up = as_it_is_now(channel)
    move(channel, "o", 3_000_000)
    restore_unnoticed(cluster)
    move(as_backed_up, "t", 5_000_000)
    return_newer_stores(cluster)
    cluster.command("close", named(channel.funding), "--timeout", "5")
    cluster.offers_claim(channel.funding, 5)
    require(not channel.revoked_and_sent(), "a revoked commitment was sent")


def test_a_read_saves_nothing_on_backups_after_three_processes_restart(cluster: Cluster) -> None:
    channel = Channel(cluster)
    move(channel, "o", 4_000_000)
    back_up_all(cluster)
    as_backed_up = as_it_is_now(channel)
    move(channel, "o", 3_000_000)
    restore_unnoticed(cluster)
    for replica in range(3):
        cluster.kill(replica)
        cluster.start(replica)
        cluster.wait_until_ready()
    cluster.restart_gateway()
    cluster.kill(4)
    time.sleep(1)
    shown = until(lambda: cluster.writer.read(channel.id), "a read")
    require(shown.seq == as_backed_up.seq, "the read began a second history")


def test_the_cluster_serves_once_all_five_newer_stores_are_back(cluster: Cluster) -> None:
    bystander, *changed = channels(cluster, 9)
    back_up_all(cluster)
    as_backed_up = list(map(as_it_is_now, changed))
    for channel in changed:
        move(channel, "tt", 3_000_000)
    restore_unnoticed(cluster)
    for channel in as_backed_up:
        move(channel, "o", 5_000_000)
    return_newer_stores(cluster)
    draft = bystander.our_step(3_000_000)
    require(within(15, lambda: bystander.save(draft)), "a channel that neither history touched takes no step")


def test_the_gateway_gives_no_list_once_the_backups_are_proven_to_lack_a_channel(cluster: Cluster) -> None:
    Channel(cluster)
    back_up_all(cluster)
    lost = Channel(cluster)
    lost.update(4_100_000)
    lost.update(4_200_000)
    restore_unnoticed(cluster)
    peer_proves_the_loss(lost)
    cause = refusal(lambda: list(cluster.writer.channels()))
    require(cause == "CAUSE_CLUSTER_BEHIND", "the node is shown a list that lacks a channel")
