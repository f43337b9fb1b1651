"""A guarded Core Lightning between two stock LDK nodes."""

from contextlib import ExitStack

import pytest

from faults.rig.cln.ldk import EXAMPLE, ROUTER, Ldk, key_of
from faults.rig.cln.network import FUNDING_SAT, BareCluster, Network, needs_lightningd
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within

pytestmark = [needs_lightningd, pytest.mark.skipif(not EXAMPLE.exists(), reason=f"{EXAMPLE} is not built")]
Scene = tuple[Network, Ldk, Ldk]


@pytest.fixture
def scene(cleanup: ExitStack) -> Scene:
    """The payer funds its channel, and the router the other."""
    cln = Network(BareCluster(cleanup))
    router = cln.router
    # The example takes no lower rate.
    cln.chain.ask(10)
    cln.mine()
    router.lines.append(f"dev-force-privkey={key_of(ROUTER).to_hex()}")
    router.start()
    payer, payee = Ldk(1, router), Ldk(2, router)
    coin = cln.coin(router)
    cln.mine()
    payer.tell({"Open": {"peer": ROUTER, "channels": 1}})
    until(lambda: router.rpc("listpeers", payee.id)["peers"], "the payee")
    router.rpc("fundchannel", id=payee.id, amount=FUNDING_SAT, push_msat=FUNDING_SAT * 500, utxos=[coin])
    assert cln.mine_until(
        lambda: [one["state"] for one in router.channels()] == ["CHANNELD_NORMAL"] * 2, blocks=12
    )
    until(lambda: all(peer.channels()[0]["is_usable"] for peer in (payer, payee)), "the channels")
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
