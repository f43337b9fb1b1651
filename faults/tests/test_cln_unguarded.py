"""Forwards between a guarded channel and one that the node had before."""

import time
from contextlib import ExitStack, suppress

import pytest

from faults.rig.cln.network import BareCluster, Network, needs_lightningd
from faults.rig.cln.node import CommandError, Node
from faults.rig.cluster import ALL
from faults.rig.verdict import require
from faults.rig.waiting import until, within
from faults.tests.test_cln_losses import (
    SAT,
    pay_onward_after_a_backup,
    require_collected,
    restart_after_a_backup,
    restore_from_before_the_forward,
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


@pytest.mark.parametrize("guarded", ["up", "down"])
def test_a_backup_that_lacks_only_the_forward_loses_nothing(cleanup: ExitStack, guarded: str) -> None:
    restore_from_before_the_forward(mixed(cleanup, is_up_guarded=guarded == "up"))


def test_a_late_claim_on_an_unguarded_channel_is_found_after_a_recovery(cleanup: ExitStack) -> None:
    """The node would forget the channel 100 blocks after a close in which it knows no HTLC."""
    cln = mixed(cleanup, is_up_guarded=True)
    _, router, payee = cln.path
    cln.coin(payee)
    restart_after_a_backup(cln)
    cln.resume(cln.payer, payee)
    cln.final_blocks = 130
    held = cln.hold(cln.path, SAT)
    recover_from_the_backup(cln)
    with suppress(CommandError):
        payee.rpc("close", router.id, 1)
    assert cln.mine_until(lambda: cln.down in cln.chain.spent, blocks=6, step=1)
    for _ in range(11):
        cln.mine(10)
    cln.mine(pause=3)
    held.settle()
    assert cln.mine_until(lambda: cln.is_claimed(cln.down, held), blocks=10)
    require_collected(cln, held)


def test_a_guarded_coin_spoils_no_claim_on_an_unguarded_channel(cleanup: ExitStack) -> None:
    cln = mixed(cleanup, is_up_guarded=False)
    payer, router, payee = cln.path
    cln.set_change_aside(router)
    held, theirs = cln.hold([payer, router], SAT), cln.commitment_of(payee)
    payer.kill()
    # So the coin stays unswept, and is the only one in the node's wallet until the operator adds another.
    cln.cluster.kill(*ALL)
    cln.chain.hand_to_miner(theirs)

    def mine(blocks: int) -> None:
        for _ in range(blocks):
            cln.chain.mine()
            time.sleep(1.5)

    mine(4)
    held.settle()
    with suppress(OSError):
        router.rpc("close", payer.id, 1)
        mine(3)
        cln.coin(router)
    for _ in range(cln.final_blocks - 8):
        mine(not cln.is_claimed(cln.up, held))
    require(cln.is_claimed(cln.up, held), f"{SAT} sat are not collected")


def test_a_node_that_was_replaced_revokes_nothing_of_its_successors(cleanup: ExitStack) -> None:
    cln = mixed(cleanup, is_up_guarded=False)
    payer, router, payee = cln.path
    payer.kill()
    payee.kill()
    restart_after_a_backup(cln)
    twin = Node(cln.cluster, "twin")
    (router.folder / "backup").rename(twin.home)
    twin.guard()
    twin.lines.append("offline")
    twin.must("takeover")
    twin.start()
    within(10, lambda: not router.is_running())
    payer.start()
    if router.is_running():
        cln.resume(payer)
        cln.pay([payer, router], 1_000_000)
    router.kill()
    twin.rpc("close", payer.id, 1)
    assert cln.mine_until(lambda: cln.up in cln.chain.spent, blocks=6, step=1)
    close = cln.chain.spent[cln.up]

    def taken() -> int:
        spent = [sat for index, (sat, _) in enumerate(close.outputs) if (close.id, index) in cln.chain.spent]
        return sum(sat for sat in spent if sat > 330)

    require(not cln.mine_until(taken, blocks=10, step=1), f"the payer has taken {taken()} sat as a penalty")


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
