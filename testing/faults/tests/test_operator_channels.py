"""Commands and the gateway say of a close what the chain shows, and `close` its cost."""

import json
import subprocess
from contextlib import ExitStack

import pytest
from quorumwatch import pb

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, Cluster
from faults.rig.scenes import channels
from faults.rig.transaction import named
from faults.rig.waiting import until


def test_a_cheat_is_shown_as_one_with_its_penalty_also_once_it_is_pruned(cluster: Cluster) -> None:
    channel = Channel(cluster)
    channel.update(5_000_000)
    channel.update(6_000_000)
    cheat, name = channel.theirs[0].tx, named(channel.funding)
    cluster.chain.hand_to_miner(cheat)
    cluster.mine()
    balances = [(cheat.id, vout) for vout, (sat, _) in enumerate(cheat.outputs) if sat > 330]
    until(lambda: all(map(cluster.chain.waiting, balances)), "the claims")
    cluster.mine()
    claims = {tx.id[::-1].hex(): tx for tx in map(cluster.chain.spent.__getitem__, balances)}
    swept, fees = (
        sum(tx.outputs[0][0] for tx in claims.values()),
        sum(map(cluster.chain.fee, claims.values())),
    )
    txid = cheat.id[::-1].hex()

    def check(status: str) -> None:
        shown = json.loads(cluster.must("channel", "show", name, "--json"))
        wanted = {"status": status, "by": "revoked", "txid": txid, "swept_sat": swept, "fees_sat": fees}
        assert wanted.items() <= shown["chain"].items() and shown["close"] is None
        assert wanted.items() <= json.loads(cluster.must("channel", "list", "--json"))["chain"].items()
        assert {one["txid"] for one in shown["transactions"]} == set(claims)
        text = cluster.must("channel", "show", name)
        assert all(part in text for part in ("a cheat", txid, f"{swept:,} sat", *claims)), text
        assert "forced" not in text and "Our commitment" not in text, text
        close = channel.read().close
        assert (close.spent.by, close.spent.txid) == (pb.FundingSpent.SPENDER_REVOKED, cheat.id)
        assert (close.swept_sat, close.fees_sat) == (swept, fees)

    until(
        lambda: cluster.must("channel", "show", name).count(f"{fees:,} sat in fees"), "the claims to be shown"
    )
    check("confirmed")
    cluster.chain.mine(110)
    until(lambda: channel.phase == pb.PHASE_CLOSED, "the pruning")
    cluster.kill(*ALL)
    cluster.start(*ALL)
    cluster.wait_until_ready()
    check("buried")


@pytest.mark.parametrize(
    ("coins", "lack", "consent"),
    [((10_000,) * 3, "sat short", "typed"), ((1_000_000,), "1 close in each block", "option")],
)
def test_a_mass_close_shows_its_cost_and_asks_if_the_wallet_cannot_pay(
    cleanup: ExitStack, coins: tuple[int, ...], lack: str, consent: str
) -> None:
    cluster = Cluster(cleanup, coins=coins)
    ids = [f"{channel.id:016x}" for channel in channels(cluster, 10)]
    cluster.chain.ask(10)
    cluster.mine(3)
    until(lambda: cluster.status()["chain"]["feerate_sat_vb"] == 10, "the rate")

    def close(*arguments: str, typed: str = "") -> subprocess.CompletedProcess[str]:
        command = [PROGRAM, "close", *arguments, "--dir", str(cluster.bundle("operator"))]
        return subprocess.run(command, input=typed, check=False, capture_output=True, text=True)

    def still_open() -> set[str]:
        return set(cluster.must("channel", "list", "--phase", "open", "--ids").split())

    planned = close(*ids, "--dry-run")
    assert planned.stdout.split() == sorted(ids) and lack in planned.stderr
    paid = close(*ids[:5])
    assert paid.returncode == 0 and f"5 channels takes about {5 * 461 * 10:,} sat at 10 sat/vB" in paid.stderr
    refused = close(*ids[5:])
    assert refused.returncode and lack in refused.stderr and "5 closes under way" in refused.stderr
    assert still_open() == set(ids[5:])
    forced = close(*ids, typed="yes\r\n") if consent == "typed" else close(*ids, "--yes")
    assert forced.returncode == 0 and not still_open()
    assert close(*ids).returncode == 0
