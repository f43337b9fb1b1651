"""A twin of each scene whose images come from inside the window.

It plays that scene up to its restore, and there lets a mark land first. The images must be refused, and the real disks resume.
"""

import inspect
from collections.abc import Callable
from typing import NoReturn

import pytest

from faults.rig import restores
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.restores import Kind, closes, require_nothing_revoked, restore_all
from faults.rig.verdict import require
from faults.rig.waiting import until
from faults.tests import test_behind_forks as forks
from faults.tests import test_behind_salvage as salvage
from faults.tests import test_behind_upgrades as upgrades
from faults.tests import test_operator_messages as messages
from faults.tests import test_recover_drops_a_forks_revocation as recover
from faults.tests.test_marked_images import bring_back, require_refusal

# Those that take a `Kind` have their twins among their own cases.
SCENES: list[Callable[..., None]] = [
    forks.test_the_last_update_before_a_restore_does_not_give_way_to_a_fork,
    forks.test_a_read_saves_nothing_on_backups_after_three_processes_restart,
    forks.test_the_cluster_serves_once_all_five_newer_stores_are_back,
    forks.test_the_gateway_gives_no_list_once_the_backups_are_proven_to_lack_a_channel,
    salvage.test_steps_that_outgrow_the_lost_one_before_any_proof_get_nothing_revoked_closed,
    salvage.test_a_reply_to_a_lost_signature_gets_nothing_revoked_closed,
    salvage.test_images_wait_for_a_peers_proof_and_current_stores_no_longer_than_a_minute,
    salvage.test_images_wait_for_the_proof_of_a_node_whose_links_come_back_late,
    salvage.test_channels_that_both_histories_closed_stop_no_replica_and_no_penalty,
    salvage.test_the_real_disks_return_with_no_reboot_and_do_not_hide_what_the_images_saved,
    salvage.test_a_close_of_many_channels_ends_at_once_with_the_true_cause,
    salvage.test_our_secret_among_the_peers_trips_the_images,
    upgrades.test_a_late_proof_of_an_accepted_loss_stops_only_its_channel,
    messages.test_a_proven_loss_of_updates_is_logged,
    recover.test_one_more_store_takes_no_penalty_away,
    recover.test_nor_an_htlc,
    recover.test_an_htlc_that_only_one_store_has_is_listed_and_keeps_the_wallet,
]


class RestoredError(Exception):
    """Ends the scene. Its argument is the cluster."""


@pytest.mark.parametrize("scene", SCENES, ids=lambda scene: scene.__name__)
def test_twin(
    scene: Callable[..., None], request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> None:
    opened: list[Channel] = []
    open_channel: Callable[..., None] = Channel.__init__

    def note(channel: Channel, *arguments: object, **options: object) -> None:
        open_channel(channel, *arguments, **options)
        opened.append(channel)

    def restore(cluster: Cluster, _: Kind = "images", name: str = "backup", blocks: int = 0) -> NoReturn:
        restore_all(cluster, "marked images", name, blocks)
        raise RestoredError(cluster)

    monkeypatch.setattr(Channel, "__init__", note)
    for module in (restores, inspect.getmodule(scene)):
        monkeypatch.setattr(module, "restore_all", restore, raising=False)
    # A scene's other arguments matter only after its restore.
    names = inspect.signature(scene).parameters
    with pytest.raises(RestoredError) as restored:
        scene(*(request.getfixturevalue(name) if name in ("cluster", "cleanup") else None for name in names))

    cluster: Cluster = restored.value.args[0]
    channels = [channel for channel in opened if channel.cluster is cluster]
    if cluster.processes["gateway"].poll() is not None:
        cluster.spawn(
            "gateway", "gateway", "--dir", cluster.bundle(NODE), "--listen", cluster.gateway_address
        )
    if cluster.links:
        cluster.split()
    require_refusal(cluster, channels[-1])
    bring_back(cluster, ALL)
    cluster.wait_until_ready()
    cluster.restart_gateway()
    for channel in channels[-20:]:
        seq = channel.seq
        require(until(channel.read, "a read").seq == seq, "an update is lost")
    require(closes(channels[-1]), "the channel does not close at its newest state")
    require_nothing_revoked(*channels[-20:])
