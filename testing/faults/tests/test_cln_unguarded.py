"""Forwards between a guarded channel and one that the node had before."""

import os
from contextlib import ExitStack, suppress

import pytest

from faults.rig.cln.network import BareCluster, Held, Network, needs_lightningd
from faults.rig.cln.node import CommandError
from faults.rig.cln.plugin import HOLD
from faults.rig.cluster import NODE
from faults.rig.verdict import require
from faults.rig.waiting import until, within
from faults.tests.test_cln_losses import (
    SAT,
    pay_onward_after_a_backup,
    require_collected,
    restart_after_a_backup,
)

pytestmark = needs_lightningd


def mixed(cleanup: ExitStack, *, is_up_guarded: bool) -> Network:
    cln = Network(BareCluster(cleanup), is_guarded=False)
    cln.open_one_before_guarding(is_up_guarded=is_up_guarded)
    return cln


def recover_from_the_backup(cln: Network) -> None:
    cln.router.kill()
    cln.router.restore()
    cln.router.must("recover")
    cln.router.start()


def test_a_recovery_collects_on_an_unguarded_channel_what_was_settled_onward(cleanup: ExitStack) -> None:
    cln = mixed(cleanup, is_up_guarded=False)
    held = pay_onward_after_a_backup(cln)
    recover_from_the_backup(cln)
    cln.start()
    cln.resume(cln.payer)
    cln.mine_until(lambda: cln.payer.outcome(held.hash) != "pending", blocks=64)
    outcome = cln.payer.outcome(held.hash)
    require(outcome == "complete", f"the payee has {SAT} sat, and the payer sees {outcome}")
    cln.pay([cln.payer, cln.router], 1_000_000)


def test_a_recovery_publishes_no_revoked_commitment_of_an_unguarded_channel(cleanup: ExitStack) -> None:
    cln = mixed(cleanup, is_up_guarded=False)
    payer, router, payee = cln.path
    cln.coin(payee)
    held = cln.hold(cln.path, SAT)
    restart_after_a_backup(cln)
    cln.resume(payer, payee)
    cln.pay(cln.path, 1_000_000)
    cln.await_rest(htlcs=2)
    router.rpc("close", payee.id, 1)
    held.settle()
    assert cln.mine_until(lambda: payer.outcome(held.hash) == "complete", blocks=20)
    payer.kill()
    recover_from_the_backup(cln)
    is_closed = cln.mine_until(lambda: cln.up in cln.chain.spent, blocks=70)
    require(not is_closed, "the whole channel is lost: a revoked commitment is published")


def test_a_preimage_from_an_unguarded_close_is_collected_after_the_node_has_died(cleanup: ExitStack) -> None:
    cln = mixed(cleanup, is_up_guarded=True)
    payer, router, payee = cln.path
    cln.coin(payee)
    held = cln.hold(cln.path, SAT)
    payer.kill()
    router.rpc("close", payee.id, 1)
    held.settle()
    assert cln.mine_until(lambda: cln.is_claimed(cln.down, held), blocks=20)
    until(lambda: router.rpc("listforwards", "settled")["forwards"], "the router to see the claim")
    cln.mine(2)
    router.kill()
    require_collected(cln, held)


@pytest.mark.parametrize("backup", ["has the forward", "is older"])
def test_an_old_database_loses_nothing_that_an_unguarded_channel_pays_onward(
    cleanup: ExitStack, backup: str
) -> None:
    cln = mixed(cleanup, is_up_guarded=True)
    payer, router, payee = cln.path
    cln.coin(payee)
    earlier = cln.hold(cln.path, SAT) if backup == "has the forward" else None
    restart_after_a_backup(cln)
    cln.resume(payer, payee)
    held = earlier or cln.hold(cln.path, SAT)
    cln.pay([router, payee], 1_000_000)
    cln.await_rest(htlcs=2)
    recover_from_the_backup(cln)
    with suppress(CommandError):
        payee.rpc("close", router.id, 1)
    held.settle()
    assert cln.mine_until(lambda: cln.is_claimed(cln.down, held), blocks=20)
    cln.mine_until(lambda: payer.outcome(held.hash) != "pending", blocks=60)
    outcome = payer.outcome(held.hash)
    require(outcome == "complete", f"the payee has {SAT} sat, and the payer sees {outcome}")


def test_an_unguarded_channel_goes_on_without_a_majority_beside_a_guarded_forward(cleanup: ExitStack) -> None:
    cln = mixed(cleanup, is_up_guarded=True)
    _, router, payee = cln.path
    held = cln.hold(cln.path, SAT)
    cln.cluster.kill(0, 1, 2)
    cln.pay([router, payee], 1_000_000)
    held.settle()
    later = cln.send([router, payee], 1_000_000)
    require(within(10, lambda: router.outcome(later) == "complete"), "the unguarded channel waits")
    cln.cluster.start(0, 1, 2)
    cln.payer.rpc("waitsendpay", held.hash)


def test_a_preimage_that_came_while_cut_off_outlasts_a_restart(cleanup: ExitStack) -> None:
    """The payee never shows it again, so only the journal has it."""
    cln = Network(BareCluster(cleanup, linked=True), is_guarded=False)
    cln.open_one_before_guarding(is_up_guarded=True)
    payer, router, payee = cln.path
    held = cln.hold(cln.path, SAT)
    payer.kill()
    cln.cluster.split(NODE)
    until(lambda: router.said().count("lost a replica") >= 5, "the cut")
    held.settle()
    until(lambda: "waits until a replica has its payee's preimage" in router.said(), "the fulfil")
    require(router.channel(payee)["htlcs"], "the payee is paid, and only one disk has the preimage")
    payee.kill()
    router.rpc("stop")
    until(lambda: not router.is_running(), "the stop")
    cln.cluster.split()
    cln.cluster.wait_until_ready()
    router.start()
    until(lambda: "level with the cluster" in router.said(), "the cluster")
    for _ in range(6):
        cln.mine(pause=1)
    router.kill()
    require_collected(cln, held)


def test_a_close_for_an_htlc_that_the_node_has_failed_is_paid_for(cleanup: ExitStack) -> None:
    cln = mixed(cleanup, is_up_guarded=False)
    payer, router, payee = cln.path
    # The simulated chain cannot spend the router's change.
    change = [f"{coin['txid']}:{coin['output']}" for coin in router.rpc("listfunds")["outputs"]]
    router.rpc("utxopsbt", satoshi=1000, feerate="slow", startweight=0, utxos=change, reserve=1000)
    for node in (payee, payee, router, router):
        cln.coin(node)
    cln.mine()
    # The backup has the payer's HTLC, and lacks its forward.
    held = Held(payee, os.urandom(32))
    router.kill()
    router.lines.append("commit-time=5000")
    # Or the commitment would follow the rise, and pay for itself.
    payer.kill()
    payer.lines.append("force-feerates=1250")
    cln.start()
    cln.resume(payer, payee)
    cln.send(cln.path, SAT * 1000, {"payment_hash": held.hash, "payment_secret": HOLD})
    until(lambda: [it["state"] for it in router.channel(payer)["htlcs"]] == ["RCVD_ADD_ACK_REVOCATION"], "it")
    with router.paused():
        router.back_up()
    held.await_arrival()
    recover_from_the_backup(cln)
    cln.resume(payer)
    until(lambda: "holding the refund" in router.said(), "the node to fail the HTLC")
    cln.chain.ask(30)
    held.settle()
    require_collected(cln, held)
