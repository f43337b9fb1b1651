""" "Keep each store that is left, however old or damaged", "Give --store once for each store", "no backup or
store is too old for it".

Whole images have served for a moment, and saved steps of one channel. The cluster is then given up, and
`recover` gets a real disk and an image's store. The real disk alone is enough for the claim, so one more
store must not take it away.
"""

from pathlib import Path

from faults.rig.backups import Ruin
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.restores import as_it_is_now, back_up_all, restore_unnoticed
from faults.rig.scenes import cheat, owed
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until


def recover_after_images(as_backed_up: Channel, stores: list[str], *options: str) -> Ruin:
    cluster = as_backed_up.cluster
    restore_unnoticed(cluster)
    for _ in range(4):
        draft = as_backed_up.our_step(1_000_000)
        until(lambda: as_backed_up.save(draft), "a step on the images")  # noqa: B023
    cluster.wait_until_ready()
    remains: list[str | Path] = []
    for name in stores:
        remains += ["--store", cluster.data(0).with_name(name)]
    ruin = Ruin(cluster, survivors=ALL)
    ruin.recover(*remains, *options)
    until(lambda: "1 open" in cluster.log("recover"), "its report")
    return ruin


def play(cluster: Cluster, stores: list[str]) -> None:
    channel = Channel(cluster, to_us=1_000_000)
    back_up_all(cluster)
    as_backed_up = as_it_is_now(channel)
    channel.update(9_000_000)
    channel.update(9_100_000)
    # The newest step then counts as saved on every store.
    channel.read()
    recover_after_images(as_backed_up, stores)
    stolen = cheat(channel)
    cluster.chain.mine()
    require(cluster.offers_claim(stolen), "no penalty for 9,000,000 sat, though a store has the revocation")


def play_htlc(cluster: Cluster, stores: list[str]) -> None:
    channel = Channel(cluster, to_us=1_000_000)
    back_up_all(cluster)
    as_backed_up = as_it_is_now(channel)
    htlc = owed(channel, 2_000_000, 600, to_us=1_000_000)
    recover_after_images(as_backed_up, stores)
    cluster.chain.hand_to_miner(channel.theirs[-1].tx)
    cluster.chain.mine()
    is_claimed = cluster.offers_claim(channel.theirs[-1].outpoint(htlc))
    require(is_claimed, "no claim on 2,000,000 sat, though a store has the commitment and the preimage")


def test_one_more_store_takes_no_penalty_away(cluster: Cluster) -> None:
    play(cluster, ["real", "data"])


def test_nor_an_htlc(cluster: Cluster) -> None:
    play_htlc(cluster, ["real", "data"])


def test_an_htlc_that_only_one_store_has_is_listed_and_keeps_the_wallet(cluster: Cluster) -> None:
    channel = Channel(cluster, to_us=1_000_000)
    back_up_all(cluster)
    as_backed_up = as_it_is_now(channel)
    owed(channel, 2_000_000, 600, to_us=1_000_000)
    channel.read()
    ruin = recover_after_images(as_backed_up, ["real", "data"], "--leave-open")
    code, said = ruin.process.wait(PATIENCE), cluster.log("recover")
    require(code == 1 and "could still become ours" in said and " 600 " in said, "it overlooks the HTLC")
