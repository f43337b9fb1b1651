"""Only the real disk of an image that served stops the cluster, and the runbook's command ends that."""

import re

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.disks import back_up, restore_mark, swap_disk
from faults.rig.restores import closes, require_nothing_revoked
from faults.rig.verdict import require
from faults.rig.waiting import until


def await_five(cluster: Cluster) -> None:
    until(lambda: [view["state"] for view in cluster.status()["replicas"]] == ["trusted"] * 5, "the rejoin")


def step(channel: Channel) -> None:
    draft = channel.our_step(3_000_000)
    until(lambda: channel.save(draft), "a step")


def take_image(cluster: Cluster, name: str) -> None:
    cluster.kill(0)
    back_up(cluster, 0, name)
    cluster.start(0)
    await_five(cluster)


def test_no_old_disk_stops_a_cluster_that_has_had_blackouts_and_a_replace(cluster: Cluster) -> None:
    channel, images = Channel(cluster), ["before a blackout", "before a replace", "after it"]
    for name in images:
        step(channel)
        take_image(cluster, name)
        step(channel)
        cluster.await_marks()
        cluster.kill(*ALL, power_cut=True)
        if name == "before a replace":
            swap_disk(cluster, 0, keep_as="gone")
        cluster.start(*ALL)
        if name == "before a replace":
            until(lambda: cluster.status()["awaiting_replace"] == [0], "the request for `replace`")
            cluster.must("replace", "0", "--yes")
        await_five(cluster)
    for name in images:
        cluster.kill(0, power_cut=True)
        swap_disk(cluster, 0, keep_as=f"swapped {name}", put_back=name, with_witness=True)
        cluster.start(0)
        await_five(cluster)
        step(channel)
    require(closes(channel), "the channel does not close at its newest state")


def test_the_real_disk_of_a_lone_image_costs_the_command_that_status_names(cluster: Cluster) -> None:
    channel = Channel(cluster)
    cluster.await_marks()
    take_image(cluster, "image")
    # Replica 0 is now needed for each majority, so its real disk has votes that the image lacks.
    cluster.kill(3, 4)
    step(channel)
    cluster.start(3, 4)
    await_five(cluster)
    cluster.kill(*ALL, power_cut=True)
    swap_disk(cluster, 0, keep_as="real", put_back="image", with_witness=True)
    restore_mark(cluster, 0, "image")
    # The others would resume before it has read its mark.
    cluster.start(0)
    until(lambda: (cluster.status()["replicas"][0]["marks"] or {}).get("vouching") == "Passes", "its mark")
    cluster.start(1, 2, 3, 4)
    await_five(cluster)
    step(channel)

    cluster.kill(0, power_cut=True)
    swap_disk(cluster, 0, keep_as="stand-in", put_back="real", with_witness=True)
    cluster.start(0)
    named = r"quorumwatch\s+(attest\s+0\s+--not-rolled-back)"
    command = until(lambda: re.findall(named, cluster.command("status").stdout), "the stop")[0].split()
    until(lambda: "trusted" not in [view["state"] for view in cluster.status()["replicas"]], "all to stop")
    require(cluster.command(*command).returncode, "the word needs no --yes")
    until(lambda: cluster.command(*command, "--yes").returncode == 0, "the word")
    await_five(cluster)
    step(channel)
    require(closes(channel), "the channel does not close at its newest state")
    require_nothing_revoked(channel)
