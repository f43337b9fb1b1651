"""The life of a guarded channel, on stock Core Lightning."""

import subprocess
from contextlib import ExitStack, suppress

import pytest

from faults.rig.cln.network import FUNDING_SAT, BareCluster, Network, needs_lightningd
from faults.rig.cln.node import CommandError, Node
from faults.rig.cluster import NODE, PROGRAM
from faults.rig.transaction import named
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, until, within

pytestmark = needs_lightningd
HALF = FUNDING_SAT // 2


def test_it_opens_both_ways_announces_forwards_and_closes(cln: Network) -> None:
    payer, router, payee = cln.path
    require(
        within(PATIENCE, lambda: len(payer.rpc("listchannels")["channels"]) == 4), "a channel is unannounced"
    )
    cln.cluster.kill(0, 3)
    amounts = [100_000_123, 1, 400_999, 546_000, 546_999]
    for payment in [cln.send(cln.path, msat) for msat in amounts * 4]:
        payer.rpc("waitsendpay", payment)
    cln.pay(cln.path[::-1], 30_000_500)
    cln.pay([payer, router], 7_000_000)
    cln.pay([router, payee], 9_000_000)
    cln.await_rest()
    balances = [channel["to_us_msat"] for channel in router.channels()]
    require(sum(balances) == FUNDING_SAT * 1000 + 21_000 - 2_000_000, f"the router holds {balances}")
    backup = "".join(path.read_text() for path in (cln.cluster.bundle(NODE) / "backup").iterdir())
    require(payer.id in backup and payee.id in backup, "the static backup lacks a peer")

    kinds = [router.rpc("close", payee.id)["type"], payer.rpc("close", router.id)["type"]]
    until(lambda: router.channel(payer)["state"] == "CLOSINGD_COMPLETE", "the router's side of the close")
    router.kill()
    router.start()
    cln.mine(2)
    fee = cln.chain.fee(cln.chain.spent[cln.down])
    due = sum(msat // 1000 for msat in balances) - fee
    require(kinds == ["mutual"] * 2 and 0 <= cln.swept() - due <= 1, f"{kinds} paid {cln.swept()} of {due}")
    require("by force" not in router.log(), "a restart has forced a cooperative close")

    assert cln.mine_until(lambda: not router.channels() + payer.channels(), blocks=150, step=25)
    router.rpc("stop")
    require(router.process and router.process.wait(PATIENCE) == 0, "the node does not stop cleanly")
    router.start()
    cln.open((payer, router))
    cln.pay([payer, router], 1_000_000)


def test_with_no_majority_channels_wait_and_the_node_answers(cln: Network) -> None:
    payer, router, payee = cln.path
    coin = cln.coin(payee)
    cln.mine()
    route = cln.route(cln.path, 5_000_000)
    payee.rpc("fundchannel", id=router.id, amount=FUNDING_SAT, utxos=[coin])
    cln.cluster.kill(0, 1, 2)
    cln.chain.mine(6)
    require(within(PATIENCE, lambda: len(payee.rpc("listchannels")["channels"]) == 6), "no announcement")
    router.kill()
    router.start()
    require(router.invoice(1000) and "guarded channels wait" in router.said(), "the node is not up")
    cln.cluster.start(0, 1, 2)
    cln.cluster.wait_until_ready()
    cln.resume(payer, payee)

    def is_paid() -> bool:
        invoice = payee.invoice(5_000_000)
        payer.rpc(
            "sendpay",
            route=route,
            payment_hash=invoice["payment_hash"],
            payment_secret=invoice["payment_secret"],
        )
        return bool(payer.rpc("waitsendpay", invoice["payment_hash"]))

    require(within(PATIENCE, is_paid), "the channels have not gone on")


def test_an_announcement_is_signed_before_it_is_due(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup))
    payer, router, _ = cln.path
    router.lines.append("funding-confirms=3")
    cln.start()
    coin = cln.coin(payer)
    cln.mine()
    payer.connect(router)
    payer.rpc("fundchannel", id=router.id, amount=FUNDING_SAT, utxos=[coin])
    cln.mine(pause=3)
    cln.cluster.kill(0, 1, 2, 3, 4)
    cln.chain.mine(6)
    require(within(PATIENCE, lambda: len(router.rpc("listchannels")["channels"]) == 2), "no announcement")


@pytest.mark.parametrize("closer", ["router", "payee", "operator"])
def test_a_forced_close_settles_each_pending_htlc(cln: Network, closer: str) -> None:
    payer, router, payee = cln.path
    lapsing, claimed = cln.hold(cln.path, 200_000), cln.hold(cln.path, 300_000)
    received = cln.hold(cln.path[::-1], 400_000)
    theirs = cln.commitment_of(payee)
    cln.coin(payee)
    payee.kill()
    received.settle()
    cln.await_rest(htlcs=5)
    if closer == "router":
        router.rpc("close", payee.id, 1)
        require(within(PATIENCE, lambda: "by force, as ordered" in router.log()), "the close is no order")
    elif closer == "payee":
        cln.chain.relay(theirs)
    else:
        cln.cluster.must("close", named(cln.down))
    assert cln.mine_until(lambda: cln.down in cln.chain.spent, blocks=6, step=1)
    payee.start()
    claimed.settle()

    def outcomes() -> list[str]:
        return [payer.outcome(lapsing.hash), payer.outcome(claimed.hash), payee.outcome(received.hash)]

    cln.mine_until(lambda: "pending" not in outcomes(), blocks=50)
    require(outcomes() == ["failed", "complete", "complete"], f"the payments are {outcomes()}")
    cln.mine_until(lambda: cln.has_swept(HALF + 100_000), blocks=100, step=10)
    require(cln.has_swept(HALF + 100_000), f"{cln.swept()} sat are swept")
    cln.pay([payer, router], 1_000_000)
    require(closer == "router" or "as ordered" not in router.log(), "the node has given an order")


def test_a_cheat_is_punished_while_the_node_is_off(cln: Network) -> None:
    pending = [cln.hold(cln.path, 200_000), cln.hold(cln.path[::-1], 300_000)]
    cheat = cln.commitment_of(cln.payee)
    for held in pending:
        held.settle()
    cln.await_rest()
    cln.payee.kill()
    cln.router.kill()
    cln.cluster.kill(1, 4)
    cln.chain.hand_to_miner(cheat)
    outputs = [(cheat.id, index) for index, (sat, _) in enumerate(cheat.outputs) if sat > 330]
    assert len(outputs) == 4
    require(
        cln.mine_until(lambda: all(map(cln.cluster.is_ours, outputs)), blocks=8, step=1), "an output is left"
    )
    cln.router.start()
    cln.resume(cln.payer)
    cln.pay([cln.payer, cln.router], 1_000_000)


def test_a_splice_is_refused_and_payments_go_on(cln: Network) -> None:
    payer, router, _ = cln.path
    channel = payer.channel(router)["channel_id"]
    with pytest.raises(CommandError, match="a guarded channel cannot be spliced"):
        router.rpc("spliceout", channel=channel, amount="500000")
    with pytest.raises(CommandError, match="abort"):
        payer.rpc("spliceout", channel=channel, amount="500000")

    def is_paid() -> bool:
        cln.resume(payer)
        cln.pay(cln.path, 1_000_000)
        return True

    require(within(PATIENCE, is_paid), "the channel is stuck")
    require("inflight" not in router.channel(payer), "the node has stored a splice")


def test_a_fee_spike_leaves_the_commitments_within_the_channels_rate(cln: Network) -> None:
    _, router, payee = cln.path
    cln.chain.ask(45)
    cln.mine()
    until(lambda: router.rpc("feerates", "perkw")["perkw"]["unilateral_anchor_close"] > 10_000, "the spike")
    cln.mine()
    cln.pay([router, payee], 1_000_000)
    rate = router.channel(payee)["feerate"]["perkw"]
    # The fee limit less 2,000 sat, on a commitment with 60 HTLCs.
    require(rate == 121_525 * 250 // 2_861, f"the commitments pay {rate} sat for 1,000 weight units")


def test_a_peer_fills_its_slots_on_a_channel_funded_at_150_sat_vb(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup))
    router, peer = cln.nodes = [cln.router, cln.payee]
    router.settings |= {"max-concurrent-htlcs": 15, "max-dust-htlc-exposure-msat": 135_000_000}
    # Gathers the payments into one commitment.
    peer.lines.append("commit-time=3000")
    cln.chain.ask(150)
    cln.start()
    cln.open((router, peer))
    assert router.channel(peer)["feerate"]["perkw"] >= 150 * 250
    invoices = [router.invoice(1_000_000) for _ in range(15)]
    payments = [cln.send([peer, router], 1_000_000, invoice) for invoice in invoices]
    is_paid = within(PATIENCE, lambda: all(peer.outcome(payment) == "complete" for payment in payments))
    state = router.channel(peer)["state"]
    require(is_paid and state == "CHANNELD_NORMAL", f"the channel is {state}")


def test_a_channel_on_other_terms_is_declined(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup))
    cln.start()
    payer, router, _ = cln.path
    elsewhere = router.rpc("newaddr", "bech32")["bech32"]
    cases: list[tuple[Node, Node, dict[str, object], str]] = [
        (payer, router, {"amount": 100_000}, "at least 370575 sat"),
        (payer, router, {"amount": FUNDING_SAT, "channel_type": [12]}, "needs option_anchors"),
        (router, payer, {"amount": FUNDING_SAT, "close_to": elsewhere}, "only to the sweep address"),
    ]
    for funder, other, terms, cause in cases:
        funder.connect(other)
        with pytest.raises(CommandError, match=cause):
            funder.rpc("fundchannel_start", id=other.id, **terms)
        with suppress(CommandError):
            funder.rpc("disconnect", other.id, True)
        until(
            lambda: (
                not any(peer["connected"] for it in (payer, router) for peer in it.rpc("listpeers")["peers"])
            ),
            "both ends to hang up",
        )
    payer.connect(router)
    require("close_to" in router.rpc("fundchannel_start", payer.id, FUNDING_SAT), "close_to is not set")


def test_old_channels_go_on_unguarded(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup), is_guarded=False)
    cln.open_one_before_guarding()
    payer, router, payee = cln.path
    shown = {row["peer_id"]: row["guarded"] for row in router.rpc("quorumwatch-channels")["channels"]}
    require(shown == {payer.id: False, payee.id: True}, f"the command shows {shown}")
    cln.pay(cln.path, 500_000_000)
    cln.pay(cln.path[::-1], 100_000_000)
    cln.await_rest()
    cln.cluster.kill(0, 1, 2, 3, 4)
    cln.pay([payer, router], 1_000_000)
    cln.await_rest()
    payer.kill()
    router.rpc("close", payer.id, 1)
    require(within(PATIENCE, lambda: cln.chain.waiting(cln.up)), "the node cannot close its own channel")


def test_two_nodes_share_one_cluster(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup))
    payer, router, payee = cln.path
    subprocess.run([PROGRAM, "node", "add", "second", "--dir", cln.cluster.folder], check=True)
    payee.guard("second")
    cln.open_both()
    cln.pay(cln.path[::-1], 100_000_000)
    held = cln.hold(cln.path, 300_000)
    payee.kill()
    payee.start()
    router.rpc("close", payee.id, 1)
    held.settle()
    require(cln.mine_until(lambda: payer.outcome(held.hash) == "complete", blocks=12, step=1), "it is unpaid")
    require(
        cln.mine_until(lambda: cln.has_swept(FUNDING_SAT), blocks=100, step=10),
        f"{cln.swept()} sat are swept",
    )
