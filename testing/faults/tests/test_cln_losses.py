"""Each way in which stock Core Lightning would lose money behind a plain remote signer."""

import shutil
import sqlite3
import time
from contextlib import ExitStack, closing, suppress

import pytest

from faults.rig.cln.network import FUNDING_SAT, BareCluster, Held, Network, needs_lightningd
from faults.rig.cln.node import DELTA, CommandError, Node
from faults.rig.cln.plugin import HOLD
from faults.rig.cluster import ALL
from faults.rig.disks import back_up
from faults.rig.restores import restore_all
from faults.rig.transaction import named
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within

pytestmark = needs_lightningd
SAT = 500_000


def require_collected(cln: Network, held: Held) -> None:
    """Before the payer could take it back."""
    require(cln.mine_until(lambda: cln.is_claimed(cln.up, held), blocks=56), f"{SAT} sat are not collected")


def test_a_node_that_pays_onward_and_dies_is_paid(cln: Network) -> None:
    held = cln.hold(cln.path, SAT)
    cln.payer.kill()
    held.settle()
    cln.await_rest(htlcs=1)
    cln.router.kill()
    require_collected(cln, held)


@pytest.mark.parametrize("node", ["lives", "saves the preimage and dies"])
def test_an_htlc_that_a_plugin_settles_while_the_payer_is_away_is_collected(cln: Network, node: str) -> None:
    held = cln.hold([cln.payer, cln.router], SAT)
    cln.payer.kill()
    until(lambda: "owner" not in cln.router.channel(cln.payer), "the end of the connection")
    held.settle()
    if node != "lives":
        require(
            cln.router.rpc("quorumwatch-preimage", held.preimage.hex()) == {"channels": 1}, "it is not saved"
        )
        cln.router.kill()
    require(cln.mine_until(lambda: cln.is_claimed(cln.up, held), blocks=24), f"{SAT} sat are not collected")


def close_at_a_commitment_that_the_router_has_left(cln: Network) -> None:
    _, router, payee = cln.path
    before = router.channel(payee)["scratch_txid"]
    cln.cluster.kill(0, 1, 2)
    time.sleep(3)
    cln.send([payee, router], 10_000_000)
    ahead = until(lambda: {router.channel(payee)["scratch_txid"]} - {before}, "the router's next commitment")
    router.kill()
    payee.kill()
    cln.cluster.start(0, 1, 2)
    cln.cluster.wait_until_ready()
    cln.cluster.must("close", named(cln.down))
    assert cln.mine_until(lambda: cln.down in cln.chain.spent, blocks=6, step=1)
    assert cln.chain.spent[cln.down].id[::-1].hex() not in ahead
    router.start()
    cln.resume(cln.payer)


@pytest.mark.parametrize("payment", ["forward", "its own"])
def test_a_close_that_the_node_does_not_recognise_fails_nothing_that_is_claimed(
    cln: Network, payment: str
) -> None:
    path = cln.path if payment == "forward" else cln.path[1:]
    held, lapsing = cln.hold(path, SAT), cln.hold(path, SAT)
    close_at_a_commitment_that_the_router_has_left(cln)
    cln.mine(10, pause=3)
    cln.payee.start()
    held.settle()
    assert cln.mine_until(lambda: cln.is_claimed(cln.down, held), blocks=6, step=1)
    cln.mine_until(lambda: path[0].outcome(lapsing.hash) != "pending", blocks=40)
    outcomes = [path[0].outcome(one.hash) for one in (held, lapsing)]
    require(
        outcomes == ["complete", "failed"],
        f"the payee has the first {SAT} sat, and the payer sees {outcomes}",
    )
    cln.pay([cln.payer, cln.router], 1_000_000)


def test_a_refund_is_held_across_a_restart_until_the_failure_is_final(cln: Network) -> None:
    held = cln.hold(cln.path, SAT)
    cln.payee.kill()
    cln.mine(24)
    assert cln.mine_until(lambda: "holding the refund" in cln.router.log(), blocks=16, step=1)
    cln.router.kill()
    cln.router.start()
    cln.resume(cln.payer)
    cln.pay([cln.payer, cln.router], 1_000_000)
    require(cln.payer.outcome(held.hash) == "pending", "a restart has let the refund through")
    require(cln.mine_until(lambda: cln.payer.outcome(held.hash) == "failed", blocks=40), "it is not refunded")
    require(cln.router.channel(cln.payer)["state"] == "CHANNELD_NORMAL", "the incoming channel is closed")


def restart_after_a_backup(cln: Network) -> None:
    cln.router.kill()
    cln.router.back_up()
    cln.router.start()


def test_a_backup_that_lacks_only_a_preimage_refunds_nothing(cln: Network) -> None:
    payer, router, _ = cln.path
    held = cln.hold([payer, router], SAT)
    payer.kill()
    # Or its reconnect brings a fee update, which the backup would lack too.
    cln.payee.kill()
    restart_after_a_backup(cln)
    router.rpc("quorumwatch-preimage", held.preimage.hex())
    held.settle()
    router.kill()
    router.restore()
    router.must("takeover")
    router.holds = False
    cln.start()
    payer.connect(router)
    require_collected(cln, held)


def pay_onward_after_a_backup(cln: Network) -> Held:
    """The payer is away, and the router ends up stopped."""
    held = cln.hold(cln.path, SAT)
    cln.payer.kill()
    restart_after_a_backup(cln)
    cln.resume(cln.payee)
    held.settle()
    cln.await_rest(htlcs=1)
    cln.router.kill()
    return held


@pytest.mark.parametrize("old", ["database", "database and folder", "journal"])
def test_an_old_state_resumes_no_channel_and_a_recovery_collects_everything(cln: Network, old: str) -> None:
    payer, router, _ = cln.path
    held = pay_onward_after_a_backup(cln)
    if old == "journal":
        with closing(sqlite3.connect(router.home / "lightningd.sqlite3")) as database, database:
            database.execute("DELETE FROM datastore WHERE instr(key, CAST('journal' AS BLOB))")
        shutil.rmtree(router.home / "quorumwatch")
        router.lines = []
        router.guard()
    else:
        router.restore()
    if old == "database":
        shutil.rmtree(router.home / "quorumwatch")
        (router.folder / "newest/quorumwatch").rename(router.home / "quorumwatch")
    else:
        require("quorumwatch-cln takeover" in router.refusal(), "a copy has started")
        router.must("takeover")
    require("the node's state is old" in router.refusal(), "an old state has started")

    router.must("recover")
    cln.start()
    payer.connect(router)
    require_collected(cln, held)
    router.kill()
    router.start()
    require(
        cln.mine_until(lambda: cln.has_swept(FUNDING_SAT), blocks=100, step=10),
        f"{cln.swept()} sat are swept",
    )
    cln.open((payer, router))
    cln.pay([payer, router], 1_000_000)


def test_an_unguarded_channel_claims_with_a_preimage_from_a_guarded_close(cleanup: ExitStack) -> None:
    """The node does not know that the two HTLCs belong together, as with a database that lacks the forward."""
    cln = Network(BareCluster(cleanup), is_guarded=False)
    cln.open_one_before_guarding()
    payer, router, payee = cln.path
    # The simulated chain refuses a claim whose fee comes from the router's change, which is taproot.
    router.rpc("fundpsbt", satoshi="all", feerate="1000perkw", startweight=0, reserve=1000)
    cln.coin(router)
    cln.coin(payee)
    held, [hop] = cln.hold([router, payee], SAT), cln.route([payer, router], SAT * 1000)
    payer.rpc(
        "sendpay", route=[hop | {"delay": hop["delay"] + DELTA}], payment_hash=held.hash, payment_secret=HOLD
    )
    Held(router, held.preimage).await_arrival()
    router.rpc("close", payee.id, 1)
    held.settle()
    require_collected(cln, held)


@pytest.mark.parametrize("witness", ["journal", "peer", "slow peer"])
def test_a_cluster_on_old_stores_publishes_no_revoked_commitment(cln: Network, witness: str) -> None:
    _, router, payee = cln.path
    router.kill()
    router.back_up()
    cln.cluster.kill(*ALL)
    for replica in ALL:
        back_up(cln.cluster, replica, "backup")
    cln.cluster.start(*ALL)
    router.start()
    cln.resume(payee)
    for _ in range(2):
        cln.pay([router, payee], 100_000_000)
    cln.await_rest()
    newest = cln.commitment_of(payee)
    for node in cln.nodes:
        node.kill()
    restore_all(cln.cluster)
    cln.cluster.wait_until_ready()
    if witness == "journal":
        router.start()
        router.rpc("close", payee.id, 1)
        require(not cln.cluster.offers_claim(cln.down, seconds=10), "a revoked commitment is published")
    else:
        router.restore()
        router.must("takeover")
        router.start()
    if witness == "slow peer":
        payee.let_channeld_linger()
    payee.start()
    with suppress(CommandError):
        payee.rpc("connect", f"{router.id}@{router.address}")
    close = within(PATIENCE, lambda: cln.chain.waiting(cln.down))
    require(close and close.id == newest.id, "the peer has not closed the channel")
    require(
        cln.cluster.command("close", named(cln.down), "--timeout", "5").returncode, "the cluster has no proof"
    )


def test_a_coin_from_a_guarded_channel_is_never_spent_by_the_node(cln: Network) -> None:
    router = cln.router
    theirs = cln.commitment_of(cln.payer)
    cln.cluster.kill(*ALL)
    cln.chain.hand_to_miner(theirs)
    cln.chain.mine(3)

    def coins() -> list[dict[str, object]]:
        return [coin for coin in router.rpc("listfunds")["outputs"] if coin["txid"] == theirs.id[::-1].hex()]

    [coin] = until(coins, "the coin")
    require(within(20, lambda: coins()[0]["reserved"]), "the node may choose the coin for a fee")
    utxos = [f"{coin['txid']}:{coin['output']}"]
    psbt = router.rpc(
        "utxopsbt",
        satoshi=1000,
        feerate="1000perkw",
        startweight=0,
        utxos=utxos,
        reservedok=True,
        excess_as_change=True,
    )
    with pytest.raises(CommandError):
        router.rpc("signpsbt", psbt["psbt"])
    require(within(5, lambda: router.invoice(1000)), "the node has died of the coin")


def test_a_forward_or_a_payment_that_the_cluster_could_not_defend_is_failed_back(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup, coins=[5_000]))
    cln.open_both()
    with pytest.raises(CommandError, match="TEMPORARY_NODE_FAILURE"):
        cln.pay(cln.path, SAT * 1000)
    with pytest.raises(CommandError, match="TEMPORARY_NODE_FAILURE"):
        cln.pay([cln.payer, cln.router], SAT * 1000)
    cln.pay([cln.router, cln.payee], SAT * 1000)


def test_of_two_nodes_only_one_runs(cln: Network) -> None:
    payer, router, payee = cln.path
    # Or the channels could move on, and the copy would be refused for being old.
    payer.kill()
    payee.kill()
    restart_after_a_backup(cln)
    twin = Node(cln.cluster, "twin")
    (router.folder / "backup").rename(twin.home)
    twin.guard()
    require("quorumwatch-cln takeover" in twin.refusal() and router.is_running(), "a copy has taken over")
    twin.must("takeover")
    twin.start()
    require(within(20, lambda: not router.is_running()), "the node that was replaced runs on")
    router.kill()
    require("another writer" in router.refusal() and twin.is_running(), "it has come back")
    cln.router = twin
    payer.start()
    payee.start()
    cln.resume(payer, payee)
    cln.pay([payer, twin, payee], 1_000_000)
