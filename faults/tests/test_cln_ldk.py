"""A guarded Core Lightning between two stock LDK nodes."""

import shutil
import time
from contextlib import ExitStack
from functools import partial

import pytest

from faults.rig.cln.ldk import EXAMPLE, ROUTER, Ldk, prepare
from faults.rig.cln.network import FUNDING_SAT, BareCluster, Network, needs_lightningd
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within

pytestmark = [needs_lightningd, pytest.mark.skipif(not EXAMPLE.exists(), reason=f"{EXAMPLE} is not built")]
Scene = tuple[Network, Ldk, Ldk]
# What the example gives the other end of a channel that it funds.
PUSHED_SAT = 1_000_000


@pytest.fixture
def scene(cleanup: ExitStack) -> Scene:
    """The payer funds its channel, and the router the other."""
    cln = Network(BareCluster(cleanup))
    router = cln.router
    prepare(router)
    cln.mine()
    router.start()
    payer, payee = Ldk(1, router, cln.cluster.folder / "ldk"), Ldk(2, router)
    coin = cln.coin(router)
    cln.mine()
    payer.tell({"Open": {"peer": ROUTER, "channels": 1}})
    until(lambda: router.rpc("listpeers", payee.id)["peers"], "the payee")
    router.rpc("fundchannel", id=payee.id, amount=FUNDING_SAT, push_msat=FUNDING_SAT * 500, utxos=[coin])
    assert cln.mine_until(
        lambda: [one["state"] for one in router.channels()] == ["CHANNELD_NORMAL"] * 2, blocks=12
    )
    until(lambda: all(peer.channels()[0]["is_usable"] for peer in (payer, payee)), "the channels")
    cln.up = (bytes.fromhex(payer.channels()[0]["funding"])[::-1], 0)
    return cln, payer, payee


def balance_sat(cln: Network) -> int:
    return sum(int(channel["to_us_msat"]) for channel in cln.router.channels()) // 1000


def test_it_forwards_across_a_crash_and_closes_cooperatively(scene: Scene) -> None:
    cln, payer, payee = scene
    before = balance_sat(cln)
    cln.cluster.kill(0, 3)
    require(
        all(payer.pay(payee, sat) for sat in (1, 400, 100_000)) and payee.pay(payer, 5_000), "one has failed"
    )
    cln.router.kill()
    cln.router.start()
    require(within(PATIENCE, lambda: payer.pay(payee, 7_000)), "the channels have not gone on")
    cln.await_rest()
    require(balance_sat(cln) == before + 5, f"the router has gained {balance_sat(cln) - before} sat")
    require(cln.router.rpc("close", payee.id)["type"] == "mutual", "the close is forced")
    payer.tell("CloseAll")
    require(
        cln.mine_until(lambda: cln.has_swept(before), blocks=12), f"{cln.swept()} of {before} sat are swept"
    )


def test_an_htlc_that_the_payee_claims_on_chain_is_settled_upstream(scene: Scene) -> None:
    cln, payer, payee = scene
    payee.tell("Hold")
    payer.send(payee, 300_000)
    until(lambda: payee.reports["Held"], "the payment")
    cln.router.rpc("close", payee.id, 1)
    assert cln.mine_until(lambda: payee.reports["Closed"], blocks=6, step=1)
    payee.tell("ClaimHeld")
    require(cln.mine_until(lambda: payer.reports["Sent"], blocks=12, step=1), "the payer has not paid")
    due = FUNDING_SAT // 2 - 300_000
    require(cln.mine_until(lambda: cln.has_swept(due), blocks=180, step=15), f"{cln.swept()} sat are swept")


def test_a_channel_is_announced_whoever_funds_it(scene: Scene) -> None:
    """LDK checks all four signatures before its graph takes a channel."""
    cln, payer, payee = scene
    cln.mine(6)
    for peer in (payer, payee):
        require(within(PATIENCE, partial(peer.ask, "CountAnnounced", "Announced")), "LDK has no announcement")
    own = partial(cln.router.rpc, "listchannels", source=cln.router.id)
    require(within(PATIENCE, lambda: len(own()["channels"]) == 2), f"the router has announced {own()}")


def test_a_splice_is_refused_and_payments_go_on(scene: Scene) -> None:
    cln, payer, payee = scene
    for peer in (payer, payee):
        peer.ask({"SpliceOut": 500_000}, "SpliceFailed")
        require(within(PATIENCE, lambda: payer.pay(payee, 7_000)), "the channel is stuck")
    require(not any("inflight" in one for one in cln.router.channels()), "the node has stored a splice")


def test_a_cheat_is_punished_while_the_node_is_off(scene: Scene) -> None:
    cln, payer, payee = scene
    payee.tell("Hold")
    payer.send(payee, 300_000)
    until(lambda: payee.reports["Held"], "the payment")
    # LDK writes its manager a little later, and will not close from one that lacks the channel.
    time.sleep(2)
    assert payer.folder
    old = shutil.copytree(payer.folder, payer.folder.with_name("old ldk"))
    payee.tell("ClaimHeld")
    cln.await_rest()
    payer.kill()
    cln.router.kill()
    cln.cluster.kill(1, 4)
    Ldk(payer.name, cln.router, old, connects=False).tell("ForceCloseAll")
    cheat = until(lambda: cln.chain.waiting(cln.up), "the cheat")
    outputs = [(cheat.id, index) for index, (sat, _) in enumerate(cheat.outputs) if sat > 330]
    assert len(outputs) == 3
    require(
        cln.mine_until(lambda: all(map(cln.cluster.is_ours, outputs)), blocks=8, step=1), "an output is left"
    )


def test_the_peers_forced_close_settles_an_htlc_each_way(scene: Scene) -> None:
    cln, payer, payee = scene
    for one, other, sat in ((payer, payee, 300_000), (payee, payer, 200_000)):
        other.tell("Hold")
        one.send(other, sat)
    until(lambda: payer.reports["Held"] and payee.reports["Held"], "the payments")
    payer.tell("ForceCloseAll")
    until(lambda: cln.chain.waiting(cln.up), "the close")
    cln.mine()
    payee.tell("ClaimHeld")
    require(cln.mine_until(lambda: payer.reports["Sent"], blocks=12, step=1), "the payer has not paid")
    require(cln.mine_until(lambda: payee.reports["Failed"], blocks=220, step=10), "the other is not refunded")
    require(cln.has_swept(PUSHED_SAT + 300_000), f"{cln.swept()} sat are swept")
    require(not payee.reports["Closed"], "the other channel has closed")
