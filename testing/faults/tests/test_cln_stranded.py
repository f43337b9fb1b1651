"""A node whose database was restored together with its cluster."""

import shutil
from contextlib import ExitStack, nullcontext, suppress
from functools import partial
from pathlib import Path

import pytest

from faults.rig.cln.network import FUNDING_SAT, BareCluster, Held, Network, needs_lightningd
from faults.rig.cln.node import CommandError
from faults.rig.cluster import ALL
from faults.rig.disks import back_up
from faults.rig.restores import restore_all
from faults.rig.transaction import Outpoint, Tx
from faults.rig.verdict import expect_wrong, require
from faults.rig.waiting import PATIENCE, until, within

pytestmark = needs_lightningd
PAID_SAT = 100_000
NOTES = "quorumwatch/journal"


def differs(path: Path, before: bytes) -> bool:
    return path.read_bytes() != before


def restore_both(cln: Network, *held: Held) -> dict[Outpoint, Tx]:
    """Leaves every node stopped and the cluster proven behind. Returns the peers' commitments."""
    payer, router, payee = cln.path
    router.kill()
    router.back_up()
    cln.cluster.kill(*ALL)
    for replica in ALL:
        back_up(cln.cluster, replica, "backup")
    cln.cluster.start(*ALL)
    router.start()
    cln.resume(payer, payee)
    for one in held:
        one.settle()
    cln.pay(cln.path, PAID_SAT * 1000)
    cln.await_rest()
    # The folder has a guarded channel's secret up to a second late. It is whole once the next is being written.
    notes = router.home / NOTES
    for _ in range(2):
        before = notes.read_bytes()
        cln.pay([router, payee], 1_000_000)
        until(partial(differs, notes, before), "a note")
    cln.await_rest()
    newest = {cln.up: cln.commitment_of(payer), cln.down: cln.commitment_of(payee)}
    for node in cln.nodes:
        node.kill()
    restore_all(cln.cluster)
    cln.cluster.wait_until_ready()
    # This shows the cluster the last secret.
    router.start()
    until(lambda: cln.cluster.status()["behind"], "the proof")
    router.kill()
    router.restore()
    return newest


def start_without_cluster(cln: Network) -> None:
    until(lambda: cln.router.connector("recover", "--without-cluster").returncode == 0, "the order")
    cln.router.start()


def await_closes_by_peers(cln: Network, newest: dict[Outpoint, Tx]) -> None:
    cln.start()
    for peer, funding in ((cln.payer, cln.up), (cln.payee, cln.down)):
        with suppress(CommandError):
            peer.rpc("connect", f"{cln.router.id}@{cln.router.address}")
        close = within(PATIENCE, partial(cln.chain.waiting, funding))
        require(close, "a peer has not closed its channel")
        require(close and close.id == newest[funding].id, "a revoked commitment is published")


@pytest.mark.parametrize("folder", ["newest", "old", "new"])
def test_it_gets_its_wallet_back_and_only_the_peers_close(cleanup: ExitStack, folder: str) -> None:
    cln = Network(BareCluster(cleanup), is_guarded=False)
    cln.open_one_before_guarding()
    payer, router, payee = cln.path
    coin = cln.coin(router, 1_000_000)
    # So deep that a start announces the channels before it has scanned a block.
    cln.mine(10)
    until(lambda: len(router.rpc("listchannels")["channels"]) == 4, "the announcements")
    newest = restore_both(cln)

    if folder == "newest":
        # A copy is not believed, so it is the folder itself.
        shutil.rmtree((router.home / NOTES).parent)
        (router.folder / "newest" / NOTES).parent.rename((router.home / NOTES).parent)
        require("the node's state is old" in router.refusal(), "it starts on an old database")
    elif folder == "new":
        (router.home / NOTES).unlink()
        require("--without-cluster" in router.refusal(), "its refusal gives no way out")
        (router.home / NOTES).unlink()
        (router.home / "gossip_store").unlink()
    start_without_cluster(cln)
    cln.mine()
    address = router.rpc("newaddr", "bech32")["bech32"]
    until(lambda: router.rpc("withdraw", destination=address, satoshi="all", utxos=[coin]), "a withdrawal")
    for peer in (payer, payee):
        with pytest.raises(CommandError, match="only the peer can close"):
            router.rpc("close", peer.id, 1)
    cln.mine(2)
    require(not newest.keys() & cln.chain.spent.keys(), "a revoked commitment is published")

    # A restart needs no second order.
    router.kill()
    await_closes_by_peers(cln, newest)
    require("lists 2 channels" in router.connector("leave").stderr, "it leaves with an old channel")
    require(
        cln.mine_until(lambda: router.connector("leave").returncode == 0, 300, step=25), "it cannot leave"
    )
    router.kill()
    router.lines = []
    router.start()
    coins = {one["txid"]: one for one in router.rpc("listfunds")["outputs"]}
    ours = coins[newest[cln.up].id[::-1].hex()]
    require(
        ours["amount_msat"] // 1000 == FUNDING_SAT // 2 + PAID_SAT + 1 and not ours["reserved"],
        "the wallet lacks the unguarded channel's balance",
    )


def test_an_overdue_htlc_publishes_nothing(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup), is_guarded=False)
    cln.open_one_before_guarding()
    router = cln.router
    newest = restore_both(cln, cln.hold(cln.path, 200_000), cln.hold(cln.path[::-1], 150_000))
    start_without_cluster(cln)
    assert cln.mine_until(
        lambda: all(one["state"] == "AWAITING_UNILATERAL" for one in router.channels()), 100, step=20
    )
    # A start has each commitment signed again.
    router.kill()
    router.start()
    cln.mine(2)
    require(not newest.keys() & cln.chain.spent.keys(), "a revoked commitment is published")
    bug = expect_wrong("cln-26-06-loses-the-request-to-close", today="a peer has not closed", is_race=True)
    with bug if "26.06" in router.rpc("getinfo")["version"] else nullcontext():
        await_closes_by_peers(cln, newest)
