"""Replicas that still salvage may be left running beside `recover`, and "go on claiming HTLCs".

Our commitment is in a block with a received HTLC of 1,000,000 sat, which the node has forwarded. Three
stores are lost, and the replicas salvage. `recover --yes` runs with yesterday's backup, which lacks the
onward channel, or with `--leave-open`. The payee then closes, and takes its HTLC by the preimage.

The replicas must claim the received HTLC, for which they need a fee coin.
"""

import shutil
import time

from faults.rig.backups import Ruin, backup_of, wallet
from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.scenes import mine_until_spent, pay_onward, peer_closes
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within


def play(cluster: Cluster, *options: str, backup_is_old: bool = False) -> None:
    chain, payer = cluster.chain, Channel(cluster)
    until(lambda: "channel " in backup_of(cluster).read_text(), "the backup")
    yesterdays = shutil.copy(backup_of(cluster), cluster.folder / "offsite")
    payee, incoming = Channel(cluster), Htlc(IN, 1_000_000, 500)
    payer.update(4_000_000, [incoming])
    assert pay_onward(payee, [incoming]) is None
    [onward] = payee.theirs[-1].htlcs
    cluster.writer.close(payer.id)
    assert not mine_until_spent(cluster, [payer.funding], 3)
    cluster.mine(144)
    assert not mine_until_spent(cluster, [payer.ours[-1].balance], 3)
    cluster.mine(6)

    ruin = Ruin(cluster, survivors=[3, 4])
    cluster.start(*ALL)
    until(lambda: "Three stores are empty" in cluster.command("status").stdout, "the salvage")
    time.sleep(5)
    ruin.recover("--backup", yesterdays if backup_is_old else backup_of(cluster), *options)
    until(lambda: "Block" in cluster.log("recover"), "its report")
    within(15, lambda: ruin.process.poll() is not None)
    chain.mine()
    coins = len(wallet(cluster))

    peer_closes(payee)
    chain.mine()
    chain.hand_to_miner(payee.peer_takes(payee.theirs[-1], onward))
    chain.mine()
    owed = payer.ours[-1].outpoint(incoming)
    for _ in range(3):
        within(8, lambda: owed in chain.spent or chain.waiting(owed))
        chain.mine()
    if owed not in chain.spent:
        chain.mine(incoming.expiry - chain.height)
        chain.hand_to_miner(payer.peer_takes(payer.ours[-1], incoming))
        chain.mine()
    is_claimed = incoming.preimage in chain.spent[owed].raw() or cluster.is_ours(owed)
    require(
        is_claimed,
        f"`recover` left {coins} fee coins, and the payer got 1,000,000 sat back that the payee has",
    )


def test_recover_leaves_salvaging_replicas_their_coins(cluster: Cluster) -> None:
    play(cluster, "--leave-open")


def test_also_with_a_backup_that_lacks_the_onward_channel(cluster: Cluster) -> None:
    play(cluster, backup_is_old=True)


def test_a_stores_htlc_keeps_the_wallet_until_it_has_long_expired(cluster: Cluster) -> None:
    channel = Channel(cluster)
    # Every answer then needs the store that is left.
    cluster.kill(0, 1)
    channel.update(4_000_000, [Htlc(IN, 1_000_000, 300)])
    ruin = Ruin(cluster, survivors=[3])
    ruin.recover("--store", cluster.data(3), "--leave-open")
    require(ruin.process.wait(PATIENCE) != 0 and len(wallet(cluster)) == 130, "it gave the wallet up")
    assert "could still become ours" in cluster.log("recover")
    ruin.chain.mine(300 + 145 - ruin.chain.height)
    ruin.recover("--store", cluster.data(3), "--leave-open")
    ruin.finish(channel)


def test_a_silent_replica_keeps_the_wallet_while_others_salvage(cluster: Cluster) -> None:
    Channel(cluster).update(4_000_000, [Htlc(IN, 1_000_000, 300)])
    until(lambda: "channel " in backup_of(cluster).read_text(), "the backup")
    ruin = Ruin(cluster, survivors=[4])
    cluster.start(*ALL)
    until(lambda: "stores are empty" in cluster.command("status").stdout, "the salvage")
    cluster.kill(4)
    ruin.recover("--backup", backup_of(cluster), "--leave-open")
    require(ruin.process.wait(PATIENCE) != 0, "it gave the wallet up")
    assert "replica 4 gave no status" in cluster.log("recover")


def test_replicas_that_are_only_down_keep_the_wallet(cluster: Cluster) -> None:
    Channel(cluster).update(4_000_000, [Htlc(IN, 1_000_000, 300)])
    Ruin(cluster, survivors=[3, 4])
    said = cluster.must("recover", "--replica", cluster.bundle(0), "--seed-only", "--yes")
    require(len(wallet(cluster)) == 130, "it gave the wallet up")
    assert "--replicas-gone" in said
