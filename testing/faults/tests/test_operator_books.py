"""Who ordered a close, what is owed and what it all cost, each checked against the chain."""

import csv
import json
import subprocess
from contextlib import ExitStack
from datetime import UTC, datetime
from functools import partial

from quorumwatch import pb

from faults.rig import bolt3
from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.both_ends import BothEnds
from faults.rig.chain import FIRST_HEIGHT, Parsed
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, PROGRAM, SWEEP, SWEEP_ADDRESS, Cluster
from faults.rig.disks import swap_disk
from faults.rig.scenes import cheat, cheatable, mine_until_spent, peer_closes
from faults.rig.transaction import PEER, Tx, for_witness, named, script_of
from faults.rig.waiting import PATIENCE, until, within

NEW_ADDRESS = "bcrt1qh0q2egypfuwx6cmy9eytka4376l7hkzgn0fnx5"
START = ("--from", str(FIRST_HEIGHT + 1), "--sweep-address", SWEEP_ADDRESS)


def run(cluster: Cluster, member: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [PROGRAM, *arguments, "--dir", str(cluster.bundle(member))]
    return subprocess.run(command, check=False, capture_output=True, text=True, timeout=2 * PATIENCE)


def add_operators(cluster: Cluster) -> None:
    run(cluster, "", "certificates", "add", "1e5").check_returncode()
    run(cluster, "", "certificates", "add", "auditor", "--read-only").check_returncode()


def read(cluster: Cluster, *arguments: str) -> list[Parsed]:
    done = run(cluster, "auditor", *arguments, "--json")
    assert done.returncode == 0, done.stderr
    return [json.loads(line) for line in done.stdout.splitlines()]


def txid(tx: Tx) -> str:
    return tx.id[::-1].hex()


def terms(channel: int, ours: int, theirs: int, script: bytes = PEER) -> pb.CloseCooperativelyRequest:
    return pb.CloseCooperativelyRequest(
        channel=channel,
        to_holder_sat=ours,
        to_counterparty_sat=theirs,
        holder_script=SWEEP,
        counterparty_script=script,
        within_blocks=3,
    )


def bury_all(cluster: Cluster) -> None:
    while any(line["phase"] != "closed" for line in read(cluster, "channel", "list")):
        assert cluster.chain.height < 1000, read(cluster, "claims")
        cluster.mine(30)


def restart(cluster: Cluster) -> None:
    cluster.kill(*ALL)
    cluster.start(*ALL)
    cluster.wait_until_ready()


def test_who_ordered_a_close_outlasts_a_later_order_pruning_and_every_disk(cluster: Cluster) -> None:
    add_operators(cluster)
    by_name, by_node, for_peer, expiring, overdue = (Channel(cluster) for _ in range(5))
    cheated = cheatable(cluster)
    wanted = {
        by_name: ("operator:1e5", "ordered", False),
        by_node: ("node", "ordered", False),
        for_peer: ("node", "peer_caused", False),
        expiring: ("cluster", "htlc_deadline", False),
        overdue: ("cluster", "cooperative_overdue", True),
        cheated: ("cluster", "funding_spent", False),
    }

    def order(channel: Channel) -> tuple[object, ...]:
        [shown] = read(cluster, "channel", "show", named(channel.funding))
        return tuple((shown["order"] or {}).values())

    assert order(by_name) == ()
    run(cluster, "1e5", "close", f"{by_name.id:016x}").check_returncode()
    cluster.writer.close(by_node.id)
    cluster.writer.close(for_peer.id, is_unordered=True)
    expiring.update(3_000_000, [Htlc(OUT, 100_000, FIRST_HEIGHT + 30)])
    cluster.writer.close_cooperatively(terms(overdue.id, 4_000_000, 5_999_000))
    assert order(overdue) == ("node", "cooperative", True)
    cheat(cheated)
    for blocks in (1, 4, 40):
        cluster.mine(blocks)
    until(lambda: {channel: order(channel) for channel in wanted} == wanted, "each cause")
    assert all('operator \\"1e5\\" ordered' in cluster.log(f"replica{replica}") for replica in ALL)
    cluster.must("close", "--within", "1", "--yes", *(f"{channel.id:016x}" for channel in wanted))
    restart(cluster)
    assert {channel: order(channel) for channel in wanted} == wanted

    bury_all(cluster)
    for replica in ALL:
        cluster.kill(replica, power_cut=True)
        swap_disk(cluster, replica, "dead")
        cluster.start(replica)
        cluster.wait_until_ready()
    restart(cluster)
    assert {channel: order(channel) for channel in wanted} == wanted
    assert 'operator "1e5" ordered' in cluster.must("channel", "show", named(by_name.funding))


def test_a_removed_node_keeps_its_name_in_the_books_through_restarts_and_every_disk(cluster: Cluster) -> None:
    add_operators(cluster)
    paris = cluster.add_node("paris")
    balance = peer_closes(Channel(paris))
    cluster.mine(2)
    assert not mine_until_spent(cluster, [balance], 10)
    period = ("ledger", *START, "--to", str(cluster.chain.height))
    cluster.end(paris.gateway)
    run(cluster, "", "node", "remove", "paris").check_returncode()
    books = read(cluster, *period)
    assert [row["node"] for row in books if row["channel"]] == ["paris"] * 2

    def has_stored_the_name(replica: int) -> bool:
        return "paris" in (cluster.data(replica) / "node-names").read_text()

    until(lambda: all(map(has_stored_the_name, ALL)), "the name on every disk")
    for replica in ALL:
        cluster.kill(replica, power_cut=True)
        swap_disk(cluster, replica, "dead")
        cluster.start(replica)
        cluster.wait_until_ready()
        until(partial(has_stored_the_name, replica), "the name from a peer")
    restart(cluster)
    assert read(cluster, *period) == books


def test_claims_are_listed_as_the_mempool_has_them(cluster: Cluster) -> None:
    add_operators(cluster)
    chain, paris = cluster.chain, cluster.add_node("paris")
    channel, cheated, htlc = Channel(paris), cheatable(cluster), Htlc(OUT, 100_000, 300)
    channel.update(3_000_000, [htlc])
    chain.ask(20)
    cluster.mine(3)
    assert read(cluster, "claims") == []
    assert "operator's bundle" in run(cluster, "paris", "claims").stderr
    paris.writer.close(channel.id, 6)
    deadline = chain.height + 6

    def shows_commitment() -> bool:
        parent, child = chain.waiting(channel.funding), chain.waiting(channel.our_anchor)
        if not parent or not child:
            return False
        chain.values[channel.our_anchor] = bolt3.ANCHOR_SAT
        wanted = {
            "node": "paris",
            "channel": f"{channel.id:016x}",
            "kind": "commitment",
            "amount_sat": 3_100_000,
            "deadline_height": deadline,
            "txid": txid(parent),
            "anchor_txid": txid(child),
            "fee_sat": chain.fee(parent) + chain.fee(child),
        }
        return [wanted.items() <= line.items() for line in read(cluster, "claims")] == [True]

    until(shows_commitment, "the commitment")
    cluster.mine()
    chain.reorg(1)
    until(shows_commitment, "the commitment after a reorg")
    balance = cheat(cheated)
    cluster.mine()
    assert channel.funding in chain.spent

    def shows_the_rest() -> bool:
        lines, penalty = read(cluster, "claims"), chain.waiting(balance)
        waiting = filter(None, (chain.waiting((balance[0], vout)) for vout in range(4)))
        locked = {(it["kind"], it["amount_sat"], it["locked_until_height"]) for it in lines if not it["txid"]}
        return (
            penalty is not None
            and ("penalty", txid(penalty)) in {(it["kind"], it["txid"]) for it in lines}
            and {it["txid"]: (it["fee_sat"], it["amount_sat"]) for it in lines if it["txid"]}
            == {txid(tx): (chain.fee(tx), chain.fee(tx) + tx.paid_to(SWEEP)) for tx in waiting}
            and locked == {("sweep", 3_000_000, chain.height + 143), ("htlc_timeout", htlc.sat, htlc.expiry)}
        )

    until(shows_the_rest, "the penalty and the locked outputs")
    cluster.kill(*ALL)
    assert run(cluster, "auditor", "claims").returncode == 1
    cluster.start(0, 2, 4)
    until(lambda: run(cluster, "auditor", "claims").returncode == 0, "three replicas")
    until(shows_the_rest, "the same from three restarted replicas")
    assert f"locked_until_{htlc.expiry}" in cluster.must("claims")


def test_claims_say_what_holds_them_up(cleanup: ExitStack) -> None:
    def states() -> list[tuple[str, bool]]:
        return sorted((line["state"], line["txid"] is not None) for line in read(cluster, "claims"))

    # A larger coin would be split for these channels.
    cluster = Cluster(cleanup, coins=[150_000])
    add_operators(cluster)
    ordered, small = [Channel(cluster) for _ in range(3)], Channel(cluster, 1_000_000, 1_000)
    rivalled = Channel(cluster)
    rival = Tx([(rivalled.funding, 0xFFFFFFFF)], [(4_000_000, SWEEP), (5_999_000, PEER)])
    unhurried = terms(rivalled.id, 4_000_000, 5_999_000)
    unhurried.within_blocks = 100
    signature = cluster.writer.close_cooperatively(unhurried)
    cluster.chain.ask(50)
    cluster.mine(2)
    cluster.chain.relay(rivalled.complete(rival, signature))
    for channel in ordered:
        cluster.writer.close(channel.id)
    wanted = [("awaits_coins", True), ("awaits_coins", True), ("in_mempool", True)]
    assert within(PATIENCE, lambda: states() == wanted), states()
    cluster.writer.close(small.id, is_unordered=True)
    cluster.writer.close(rivalled.id, 100)
    wanted = sorted([*wanted, ("contested", False), ("priced_out", True)])
    assert within(PATIENCE, lambda: states() == wanted), states()
    # It takes the only coin from a close that is less urgent.
    cluster.writer.close(rivalled.id, 1)
    wanted = [("awaits_coins", True)] * 3 + [("in_mempool", True), ("priced_out", True)]
    assert within(PATIENCE, lambda: states() == wanted), states()


def check_ledger(cluster: Cluster, coins: set[tuple[bytes, int]]) -> list[Parsed]:
    """Transaction by transaction. `coins` are those of the fee wallet that no block lists."""
    chain, wallet, rows = cluster.chain, cluster.fee_script, read(cluster, "ledger", *START)
    coins = coins | {
        (tx.id, vout)
        for _, tx in chain.mined.values()
        for vout, (_, to) in enumerate(tx.outputs)
        if to == wallet
    }
    assert {row["txid"] for row in rows} <= {txid(tx) for _, tx in chain.mined.values()}
    for height, tx in chain.mined.values():
        own = [row for row in rows if row["txid"] == txid(tx)]
        assert all(row["height"] == height for row in own)
        for address in (SWEEP_ADDRESS, NEW_ADDRESS):
            swept = sum(row["swept_sat"] for row in own if row["sweep_address"] == address)
            assert swept == tx.paid_to(script_of(address)), own
        assert sum(row["swept_sat"] for row in own) == tx.paid_to(SWEEP, script_of(NEW_ADDRESS)), own
        taken = sum(chain.values[coin] for coin in tx.spends if coin in coins)
        assert sum(row["wallet_sat"] for row in own) == tx.paid_to(wallet) - taken, own
        if taken or any(row["channel"] for row in own):
            assert sum(row["fee_sat"] + row["close_fee_sat"] for row in own) == chain.fee(tx), own
    return rows


def close_both_ends(ends: BothEnds) -> None:
    sums = [8_999_000, 1_000_000]
    signatures = {
        keys.basepoints.funding: node.writer.close_cooperatively(terms(keys.channel, ours, theirs, SWEEP))
        for node, keys, ours, theirs in zip(ends.nodes, ends.keys, sums, sums[::-1], strict=True)
    }
    witness = [
        b"",
        *(for_witness(signatures[key]) for key in sorted(signatures)),
        bolt3.funding_script(*signatures),
    ]
    close = Tx([(ends.funding, 0xFFFFFFFF)], [(sat, SWEEP) for sat in sorted(sums)], witness={0: witness})
    ends.nodes[0].chain.hand_to_miner(close)


def test_the_ledger_adds_up_against_the_chain(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, coins=[250_000] * 4)
    chain, coins = cluster.chain, set(cluster.chain.values)
    add_operators(cluster)
    chain.deposit([90_000_000], cluster.fee_script)
    chain.deposit([500], cluster.fee_script)
    chain.deposit([12_345], SWEEP)
    forced, theirs, cheated = Channel(cluster, we_fund=True), Channel(cluster), cheatable(cluster)
    for _ in range(3):
        cluster.mine()
    htlcs = [Htlc(IN, 200_000, 400), Htlc(OUT, 100_000, 240)]
    forced.update(3_000_000, htlcs)
    forced.save_preimages(htlcs[0])
    close_both_ends(BothEnds(cluster.add_node("2027-01-02"), cluster))
    chain.ask(20)
    cluster.mine(3)
    run(cluster, "1e5", "close", f"{forced.id:016x}").check_returncode()
    until(lambda: chain.waiting(forced.our_anchor), "the anchor")
    chain.hand_to_miner(theirs.theirs[-1].tx)
    cheat(cheated)
    for _ in range(2):
        cluster.mine(pause=2)
    before = check_ledger(cluster, coins)
    chain.reorg(1)
    assert len(check_ledger(cluster, coins)) < len(before)
    cluster.mine(pause=2)
    cluster.mine(pause=2)

    for path in cluster.folder.glob("*/cluster.toml"):
        path.write_text(path.read_text().replace(SWEEP_ADDRESS, NEW_ADDRESS))
    restart(cluster)
    bury_all(cluster)
    cluster.must("fee-wallet", "withdraw", "--replica", cluster.bundle(0), "--yes")
    cluster.mine(2)
    restart(cluster)
    rows = check_ledger(cluster, coins)
    ours = {"commitment", "anchor", "htlc_success", "htlc_timeout", "sweep", "penalty", "cooperative_close"}
    assert {row["kind"] for row in rows if row["channel"]} == ours | {"peer_commitment", "revoked_commitment"}
    assert {row["kind"] for row in rows if not row["channel"]} == {
        "deposit",
        "split",
        "withdrawal",
        "receipt",
    }
    assert [(row["swept_sat"], row["fee_sat"]) for row in rows if row["kind"] == "receipt"] == [
        (12_345, None)
    ]
    assert read(cluster, "ledger", *START[:2]) == [row for row in rows if row["kind"] != "receipt"]

    table = list(csv.DictReader(cluster.must("ledger", *START).splitlines()))
    assert [row["fee_sat"] for row in table] == [
        str(row["fee_sat"]).replace("None", "unknown") for row in rows
    ]
    assert {row["node"] for row in table} == {"", "node:node", "node:2027-01-02"}
    [commitment] = [row for row in table if row["kind"] == "commitment"]
    assert (commitment["channel"], commitment["ordered_by"]) == (f"id:{forced.id:016x}", "operator:1e5")
    assert commitment["txid"] in cluster.must("channel", "show", commitment["channel"])

    for row in rows:
        stamp = chain.rpc("getblockheader", chain.rpc("getblockhash", row["height"]))["time"]
        assert datetime.fromisoformat(row["time"]) == datetime.fromtimestamp(stamp, UTC)
    zone = ("--utc-offset", "-05:00")
    local = read(cluster, "ledger", *START, *zone)
    for day in {row["time"][:10] for row in local} | {"2001-01-01"}:
        of_day = read(cluster, "ledger", "--from", day, "--to", day, *START[2:], *zone)
        assert of_day == [row for row in local if row["time"].startswith(day)]
    for last, cause in [("2027-02-30", "give a height"), ("200", "after --to"), ("9999", "no block 9999")]:
        refused = run(cluster, "auditor", "ledger", *START, "--to", last)
        assert refused.returncode and cause in refused.stderr and not refused.stdout


def test_a_claim_that_pays_the_fee_wallet_for_want_of_an_agreed_address_adds_up(cluster: Cluster) -> None:
    coins, cheated = set(cluster.chain.values), cheatable(cluster)
    add_operators(cluster)
    for replica in (0, 1):
        path = cluster.bundle(replica) / "cluster.toml"
        path.write_text(path.read_text().replace(SWEEP_ADDRESS, NEW_ADDRESS))
    cluster.kill(*ALL)
    cluster.start(0, 1, 2, 3)
    balance = cheat(cheated)
    cluster.mine()
    assert not mine_until_spent(cluster, [balance], 3)
    assert cluster.chain.spent[balance].paid_to(cluster.fee_script) > 0
    check_ledger(cluster, coins)
