"""`recover` gets our money out of a lost cluster, and never publishes a commitment."""

import os
import random
import shutil
import signal
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig.backups import Ruin, backup_of, wallet
from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, SWEEP, Cluster
from faults.rig.disks import back_up
from faults.rig.scenes import channels, cheat, cheatable, owed, pay_onward, peer_closes
from faults.rig.transaction import Outpoint, named
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within

CHANNELS = int(os.environ.get("RECOVER_CHANNELS", "40"))


def test_every_balance_comes_back_with_no_store_left(cleanup: ExitStack) -> None:
    coins, dice = [250_000] * (CHANNELS + 130) + [50_000_000], random.Random(1)
    cluster = Cluster(cleanup, coins=coins)
    opened = [Channel(cluster, we_fund=dice.random() < 0.5) for _ in range(CHANNELS)]
    for channel in opened:
        cluster.writer.name_peer(channel.id, f"peer{channel.id}@example.com:9735")
    until(lambda: backup_of(cluster).read_text().count("\npeer ") == CHANNELS, "the backup")
    copy = shutil.copy(backup_of(cluster), cluster.folder / "offsite")
    balances = [dice.randrange(10_000, 9_000_000) for _ in opened]
    for channel, balance in zip(opened, balances, strict=True):
        channel.update(balance)

    ruin, early, late = Ruin(cluster), opened[: CHANNELS // 4], opened[CHANNELS // 4 :]
    outputs = [peer_closes(channel) for channel in early]
    ruin.chain.mine(300)
    ruin.recover("--backup", copy)
    ruin.require_swept(outputs)
    listed = {tuple(line.split()) for line in cluster.log("recover").splitlines() if "@example" in line}
    rows = {
        (f"{it.id:016x}", named(it.funding), "10000000", "-", f"peer{it.id}@example.com:9735") for it in late
    }
    require(listed == rows, "the list is not that of the open channels")

    outputs = [peer_closes(channel) for channel in late[1:]]
    ruin.chain.mine()
    until(lambda: ruin.chain.waiting(outputs[0]), "a sweep")
    cluster.end("recover")
    ruin.recover("--backup", copy)
    ruin.require_swept(outputs)
    ruin.chain.mine(10)
    until(lambda: f"Block {ruin.chain.height}: 1 open" in cluster.log("recover"), "its report")
    require(len(wallet(cluster)) == len(coins), "the fee wallet was touched before the last close")
    last = peer_closes(late[0])
    ruin.chain.mine()
    ruin.require_swept([last])
    ruin.finish(*opened)

    ours = [tx for _, tx in ruin.chain.mined.values() if tx.paid_to(SWEEP)]
    swept, fees = sum(tx.paid_to(SWEEP) for tx in ours), cluster.fees_paid()
    print(f"{sum(balances)} sat of balances and {sum(coins)} of fee coins: {swept} swept, {fees} in fees")
    require(swept + fees == sum(balances) + sum(coins), "the money does not add up")
    require(fees <= 3 * sum(tx.vsize for tx in ours), "the fees are over 3 sat/vB in a market of 2")


def test_surviving_stores_claim_htlcs_and_punish(cluster: Cluster) -> None:
    chain, (honest, payer, payee, frozen) = cluster.chain, channels(cluster, 4)
    cheater = cheatable(cluster)
    cluster.kill(1)
    back_up(cluster, 1, "old")
    cluster.start(1)
    cluster.wait_until_ready()
    past = [Htlc(IN, 200_000, 600), Htlc(OUT, 300_000, 600)]
    for htlcs in (past, [], []):
        cheater.update(9_000_000, htlcs)
    received, unpaid = owed(honest, 400_000, 600), Htlc(OUT, 500_000, 260)
    honest.update(3_500_000, [received, unpaid])
    incoming = Htlc(IN, 1_000_000, 640)
    payer.update(4_000_000, [incoming])
    assert pay_onward(payee, [incoming]) is None
    [onward] = payee.theirs[-1].htlcs
    # Its certificate would let a signer publish our commitment, which no mempool takes for now.
    chain.ask(100_000, floor=100_000)
    cluster.writer.close(frozen.id, 6)
    until(lambda: all("frozen" in cluster.log(f"replica{replica}") for replica in ALL), "the freeze")
    time.sleep(1)

    ruin = Ruin(cluster, survivors=[3])
    assert not chain.waiting(frozen.funding)
    chain.ask(2)
    ruin.recover("--store", cluster.data(1).with_name("old"), "--store", cluster.data(3))
    until(lambda: "5 open" in cluster.log("recover"), "its report")
    # Its node's estimate lags, so the penalty has to climb.
    chain.set_node(estimate_lag=6)
    chain.ask(6)
    stolen = [cheat(cheater, 2), *map(cheater.theirs[2].outpoint, past)]
    chain.mine()
    ruin.require_swept(stolen, blocks=3)
    chain.set_node(estimate_lag=0)
    chain.ask(2)

    balances = [peer_closes(channel) for channel in (honest, payer, payee)]
    chain.mine()
    ruin.require_swept([*balances, honest.theirs[-1].outpoint(received)])
    chain.hand_to_miner(payee.peer_takes(payee.theirs[-1], onward))
    chain.mine()
    ruin.require_swept([payer.theirs[-1].outpoint(incoming)])
    chain.mine(unpaid.expiry - chain.height)
    last = peer_closes(frozen)
    chain.mine()
    ruin.require_swept([honest.theirs[-1].outpoint(unpaid), last])
    ruin.finish(honest, payer, payee, frozen, cheater)


@pytest.mark.parametrize("remains", ["backup", "store"])
def test_a_commitment_that_we_had_published_is_swept(cluster: Cluster, remains: str) -> None:
    channel = Channel(cluster)
    received, unpaid = owed(channel, 400_000, 600), Htlc(OUT, 500_000, 300)
    channel.update(3_500_000, [received, unpaid])
    ours, chain = channel.ours[-1], cluster.chain
    cluster.writer.close(channel.id, 6)
    for outpoint in (channel.funding, ours.outpoint(received)):
        until(lambda: chain.waiting(outpoint), "the cluster's claim")  # noqa: B023
        cluster.mine()
    second_stages = [(chain.spent[ours.outpoint(received)].id, 0)]

    ruin = Ruin(cluster, survivors=[2])
    ruin.recover(f"--{remains}", backup_of(cluster).parent if remains == "backup" else cluster.data(2))
    chain.mine(100)
    if remains == "store":
        ruin.require_swept([ours.outpoint(unpaid)])
        second_stages.append((chain.spent[ours.outpoint(unpaid)].id, 0))
    chain.mine(144)
    ruin.require_swept([ours.balance, *second_stages])
    ruin.finish(channel)
    assert ("1 close with HTLCs that only" in cluster.log("recover")) == (remains == "backup")


@pytest.mark.parametrize("backup", ["old", "damaged", "none"])
def test_a_channel_that_the_backup_lacks_is_swept_too(cluster: Cluster, backup: str) -> None:
    opened, copy = channels(cluster, 3), cluster.folder / "offsite"
    until(lambda: backup_of(cluster).read_text().count("\nchannel ") == 3, "the backup")
    saved = backup_of(cluster).read_bytes()
    copy.write_bytes(saved if backup == "old" else bytes(512) + saved[512:-100])
    opened += channels(cluster, 2)
    opened[0].update(5_000_000)
    ruin = Ruin(cluster)
    outputs = [peer_closes(channel) for channel in opened]
    ruin.chain.mine(4)
    remains: list[str | Path] = ["--seed-only"] if backup == "none" else ["--backup", copy]
    ruin.recover(*remains)
    ruin.require_swept(outputs)
    ruin.finish(*opened)
    assert ("damaged lines" in cluster.log("recover")) == (backup == "damaged")


def test_the_fee_wallet_stays_until_the_cluster_only_salvages(cluster: Cluster) -> None:
    def recover() -> str:
        return cluster.command("recover", "--replica", cluster.bundle(0), "--seed-only", "--yes").stderr

    def require_kept(scene: str) -> None:
        said = recover()
        require(len(wallet(cluster)) == 130, f"the wallet of a cluster that {scene} was emptied")
        assert "may serve again" in said

    Channel(cluster)
    require_kept("serves")
    cluster.kill(0, 1, 2, 3, power_cut=True)
    cluster.processes["replica4"].send_signal(signal.SIGSTOP)
    require_kept("does not answer")
    cluster.kill(4, power_cut=True)
    cluster.start(3, 4)
    until(lambda: cluster.command("status").stdout.count("doubted") >= 2, "the two")
    require_kept("waits after a blackout")

    for replica in (0, 1, 2):
        shutil.rmtree(cluster.data(replica))
    cluster.start(0, 1, 2)
    require(within(30, lambda: "not emptied" not in recover()), "a cluster that salvages keeps its wallet")
    require(not wallet(cluster), "coins are left")


def test_a_wild_estimate_does_not_burn_the_fee_wallet(cluster: Cluster) -> None:
    ruin = Ruin(cluster)
    ruin.chain.set_node(estimate_percent=100_000)
    ruin.recover("--seed-only")
    ruin.process.wait(PATIENCE)
    require(len(wallet(cluster)) == 130, "it paid the wild rate")
    assert "name a --feerate" in cluster.log("recover")
    ruin.recover("--seed-only", "--feerate", "3")
    ruin.finish()


def test_a_split_that_waits_in_the_mempool_is_named_and_a_second_run_fetches_it(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, coins=[1_000_000] * 2)
    chain = cluster.chain
    Channel(cluster)
    [top_up] = chain.deposit([50_000_000], cluster.fee_script)
    while not within(2, lambda: chain.waiting(top_up)):
        assert chain.height < 220
        chain.mine()
    ruin = Ruin(cluster)
    ruin.recover("--seed-only")
    require(ruin.process.wait(PATIENCE) == 1, "it says that all is done")
    assert "sat of it were in transactions in the mempool" in cluster.log("recover")
    chain.mine()
    ruin.recover("--seed-only")
    ruin.finish()


def test_a_channel_whose_funding_is_unconfirmed_is_listed_and_awaited(cluster: Cluster) -> None:
    def fund(sat: int, script: bytes) -> Outpoint:
        funding = cluster.chain.strangers_payment([(sat, script)], 1_000)
        cluster.chain.relay(funding)
        return funding.id, 0

    channel = Channel(cluster, we_fund=True, fund=fund)
    until(lambda: "channel " in backup_of(cluster).read_text(), "the backup")
    ruin = Ruin(cluster)
    ruin.recover("--backup", backup_of(cluster))
    until(lambda: "Block" in cluster.log("recover"), "its report")
    require(named(channel.funding) in cluster.log("recover"), "it is not listed")
    ruin.chain.mine()
    balance = peer_closes(channel)
    ruin.chain.mine()
    ruin.require_swept([balance])
    ruin.finish(channel)
    assert "WARN" not in cluster.log("recover")
