"""A preimage from a block is used on every channel with its hash.

The node forwards 1,000,000 sat, and a store is copied. The onward channel then takes one more update, and
the cluster is lost. Both peers close. The store has the payer's commitment with its HTLC. The payee takes
the onward HTLC, which puts the preimage in a block, about 100 blocks before the payer can time its HTLC
out.

`recover` must claim the payer's HTLC with that preimage. Otherwise the node has paid the payee and is never
paid. So must replicas that salvage, when the two stores that are left have missed that one update.
"""

import time
from pathlib import Path

from faults.rig.backups import Ruin, backup_of
from faults.rig.bolt3 import IN, Htlc
from faults.rig.cluster import ALL, Cluster
from faults.rig.disks import back_up
from faults.rig.scenes import channels, pay_onward, peer_closes
from faults.rig.verdict import require
from faults.rig.waiting import until, within


def play(cluster: Cluster, onward_channel_moves_on: bool) -> None:
    chain, (payer, payee) = cluster.chain, channels(cluster, 2)
    incoming = Htlc(IN, 1_000_000, 300)
    payer.update(4_000_000, [incoming])
    assert pay_onward(payee, [incoming]) is None
    [onward] = payee.theirs[-1].htlcs
    time.sleep(2)
    cluster.wait_until_ready()
    cluster.kill(1)
    back_up(cluster, 1, "copy")
    cluster.start(1)
    cluster.wait_until_ready()
    if onward_channel_moves_on:
        payee.update(2_900_000, [onward])

    ruin = Ruin(cluster)
    remains: list[str | Path] = ["--store", cluster.data(1).with_name("copy"), "--backup", backup_of(cluster)]
    ruin.recover(*remains)
    until(lambda: "2 open" in cluster.log("recover"), "its report")
    balances = [peer_closes(payer), peer_closes(payee)]
    chain.mine()
    until(lambda: all(map(chain.waiting, balances)), "the sweeps of our balances")
    chain.hand_to_miner(payee.peer_takes(payee.theirs[-1], onward))
    chain.mine()
    assert payee.theirs[-1].outpoint(onward) in chain.spent

    owed = payer.theirs[-1].outpoint(incoming)
    for _ in range(2):
        within(15, lambda: owed in chain.spent or chain.waiting(owed))
        chain.mine()
        # A second run gets its chance too.
        cluster.end("recover")
        ruin.recover(*remains)
    if owed not in chain.spent:
        chain.mine(incoming.expiry - chain.height)
        chain.hand_to_miner(payer.peer_takes(payer.theirs[-1], incoming))
        chain.mine()
    assert owed in chain.spent
    require(
        cluster.is_ours(owed),
        "the payee got 1,000,000 sat by a preimage in a block, and the payer got its refund",
    )


def salvage(cluster: Cluster, onward_channel_moves_on: bool) -> None:
    chain, (payer, payee) = cluster.chain, channels(cluster, 2)
    incoming = Htlc(IN, 1_000_000, 300)
    payer.update(4_000_000, [incoming])
    assert pay_onward(payee, [incoming]) is None
    [onward] = payee.theirs[-1].htlcs
    time.sleep(2)
    cluster.wait_until_ready()
    cluster.kill(3, 4)
    if onward_channel_moves_on:
        payee.update(2_900_000, [onward])

    Ruin(cluster, survivors=[3, 4])
    cluster.start(*ALL)
    until(lambda: "Three stores are empty" in cluster.command("status").stdout, "the salvage")
    balances = [peer_closes(payer), peer_closes(payee)]
    chain.mine()
    until(lambda: all(map(chain.waiting, balances)), "the sweeps of our balances")
    chain.hand_to_miner(payee.peer_takes(payee.theirs[-1], onward))
    chain.mine()

    owed = payer.theirs[-1].outpoint(incoming)
    for _ in range(2):
        within(15, lambda: owed in chain.spent or chain.waiting(owed))
        chain.mine()
    require(
        cluster.is_ours(owed),
        "the payee got 1,000,000 sat by a preimage in a block, and the payer's HTLC is unclaimed",
    )


def test_recover_uses_a_preimage_from_a_close_that_it_cannot_explain(cluster: Cluster) -> None:
    play(cluster, onward_channel_moves_on=True)


def test_so_do_salvaging_replicas(cluster: Cluster) -> None:
    salvage(cluster, onward_channel_moves_on=True)
