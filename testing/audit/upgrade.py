"""Upgrades a local cluster from an earlier release by the changelog's steps, and checks that nothing is lost.

A node keeps updating channels meanwhile. Other channels are frozen, closed with claims pending, or cheated on and
not yet punished. Afterwards, peers publish states that they revoked before the upgrade.
"""

import argparse
import random
import struct
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

import quorumwatch
from drill import REPLICAS, SWEEP_ADDRESS, Site, upgrade
from peer import DELAY, FUNDING_SAT, p2wsh, point_of, push, sha256, to_remote_script
from quorumwatch import Writer, pb

from audit.findings import Findings, Promise
from audit.htlc_peer import EXPIRY, HtlcPeer
from audit.transaction import Outpoint, Transaction, decode

THREADS = 4
# Channels are dealt into these. Only the busy ones take updates during the upgrade.
GROUPS = ("busy", "busy", "busy", "idle", "idle", "closed", "frozen", "cheated")
FILLER = ["--channels", "200", "--rate", "5000"]
# Long enough for each replica to have had its turn to send.
BLOCK_S = 4.0
# Only a hang reaches this.
PATIENCE_S = 120.0
# The going rate rises to this after the upgrade, so that what the old release left in the mempool cannot confirm.
LATER_SAT_PER_KWU = 5_000


def script_of(address: str) -> bytes:
    """For a bech32 address of witness version 0."""
    bits = "".join(
        f"{'qpzry9x8gf2tvdw0s3jn54khce6mua7l'.index(c):05b}" for c in address.rpartition("1")[2][1:-6]
    )
    size = len(bits) // 8
    return bytes([0, size]) + int(bits[: size * 8], 2).to_bytes(size)


@dataclass
class Channel:
    id: int
    peer: HtlcPeer
    # Of the node's commitments, up to the next one.
    points: list[bytes]
    # The node's, on each of the peer's commitments.
    signatures: list[bytes] = field(default_factory=list)
    cheat: Transaction | None = None

    @property
    def newest(self) -> int:
        return len(self.signatures) - 1

    @property
    def funding(self) -> Outpoint:
        return self.peer.funding_txid[::-1].hex(), self.peer.funding_vout


class Node:
    def __init__(self, site: Site, findings: Findings) -> None:
        self.site, self.findings = site, findings
        self.address = site.free_address()
        link = site.cleanup.enter_context(quorumwatch.connect(self.address, site.hosts / "node"))
        self.writer = Writer(link)
        self.waits: list[float] = []
        self.failures: list[str] = []

    def start_gateway(self) -> None:
        self.site.spawn("gateway", "gateway", "--dir", self.site.hosts / "node", "--listen", self.address)
        give_up = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up:
            with suppress(quorumwatch.Error):
                self.writer.new_channel()
                return
            time.sleep(0.05)
        raise SystemExit("the gateway did not start")

    def stop_gateway(self) -> None:
        self.site.processes["gateway"].terminate()
        self.site.processes["gateway"].wait()

    def open(self) -> Channel:
        keys = self.writer.new_channel()
        peer = HtlcPeer(keys.basepoints, funding_txid=sha256(keys.basepoints.funding))
        output = {"value": FUNDING_SAT, "script_pubkey": p2wsh(peer.funding_script).hex()}
        self.site.chain("sim_fund", [[peer.funding_outpoint, output]])
        channel = Channel(keys.channel, peer, [keys.points[0]])
        self.update(channel)
        return channel

    def update(self, channel: Channel) -> None:
        number, began = channel.newest + 1, time.monotonic()
        step = channel.peer.step(number, channel.points[number])
        if number == 0:
            step.open.CopyFrom(channel.peer.params())
        while True:
            try:
                saved = self.writer.update(channel.id, step)
                break
            except quorumwatch.Error as error:
                self.failures.append(repr(error))
                if time.monotonic() > began + PATIENCE_S:
                    raise
                time.sleep(0.05)
        self.waits.append(time.monotonic() - began)
        is_right = number == 0 or point_of(saved.revocation.secret) == channel.points[number - 1]
        self.findings.holds(Promise.SECRETS, is_right, channel.id, number)
        channel.points.append(saved.next_point)
        channel.signatures.append(saved.signatures.commitment)

    def close(self, channel: Channel) -> None:
        self.writer.save_facts(channel.id, channel.peer.received_preimages(channel.newest))
        number = self.writer.close(channel.id).holder_number
        self.findings.holds(Promise.KEPT, number == channel.newest, channel.id, "closed at", number)

    @contextmanager
    def updating(self, channels: list[Channel]) -> Iterator[None]:
        done = threading.Event()

        def work(share: list[Channel]) -> None:
            while not done.is_set():
                for channel in share:
                    self.update(channel)

        with ThreadPoolExecutor(THREADS) as pool:
            workers = [pool.submit(work, channels[index::THREADS]) for index in range(THREADS)]
            try:
                yield
            finally:
                done.set()
            for worker in workers:
                worker.result()

    def add_history(self, channels: list[Channel], states: int) -> None:
        with ThreadPoolExecutor(THREADS) as pool:
            for _ in range(states):
                list(pool.map(self.update, channels))

    @contextmanager
    def stage(self, name: str, may_fail: bool = False) -> Iterator[None]:
        """Goes on for a while after the step, so that updates meet its outcome."""
        first, failed = len(self.waits), len(self.failures)
        yield
        time.sleep(BLOCK_S)
        waits, failures = self.waits[first:], self.failures[failed:]
        self.findings.holds(Promise.ANSWERED, bool(waits) and (may_fail or not failures), name, failures[:1])
        self.findings.figures[name] = f"{len(waits)} updates, longest wait {max(waits, default=0):.2f} s"


class Chain:
    """What the chain's record has shown so far."""

    def __init__(self, site: Site) -> None:
        self._site, self._cursor = site, 0
        self._known: dict[str, Transaction] = {}
        self.sent_by_replicas: list[Transaction] = []
        self.spenders: dict[Outpoint, Transaction] = {}

    def mine(self, blocks: int = 1, pause_s: float = BLOCK_S) -> None:
        time.sleep(pause_s)
        self._site.chain("sim_mine", blocks)
        while (page := self._site.chain("sim_record", self._cursor))["events"]:
            self._cursor = page["next"]
            for line in page["events"]:
                if line["event"] == "submit":
                    tx = decode(bytes.fromhex(line["hex"]))
                    self._known[tx.txid] = tx
                    self.sent_by_replicas += [tx] * line["from"].startswith("replica")
                for txid in filter(self._known.__contains__, line.get("txids", [])):
                    self.spenders |= dict.fromkeys(self._known[txid].inputs, self._known[txid])

    def fund_fee_wallet(self, address: str) -> None:
        coins = [struct.pack("<Q", 2_000_000) + push(script_of(address))] * 250
        unchecked_input = b"\x01" + sha256(b"top-up") + bytes(9)
        raw = struct.pack("<I", 2) + unchecked_input + bytes([len(coins)]) + b"".join(coins) + bytes(4)
        self._site.chain("sim_deposit", raw.hex())
        self.mine(6, 0)

    def cheat(self, channel: Channel, number: int) -> None:
        raw = channel.peer.publishable(number, channel.signatures[number])
        self._site.chain("sim_submit", raw.hex())
        channel.cheat = decode(raw)

    def is_swept(self, outpoint: Outpoint) -> bool:
        """An HTLC transaction pays the output at its input's index, which must be swept in turn."""
        if not (tx := self.spenders.get(outpoint)):
            return False
        if any(output.script == script_of(SWEEP_ADDRESS) for output in tx.outputs):
            return True
        return self.is_swept((tx.txid, tx.inputs.index(outpoint)))


def age(site: Site, node: Node, seconds: int) -> None:
    """Plays other channels' traffic, so that the old release moves our history from its log into its tables."""
    trace = site.folder / "filler.jsonl"
    site.run("trace", "generate", *FILLER, "--seconds", str(seconds), "--out", trace)
    node.stop_gateway()
    site.run(
        "replay",
        trace,
        "--out",
        site.folder / "filler",
        "--patience",
        "120",
        "--cluster",
        site.hosts / "node",
    )
    # The replay was another writer. From 0.3.0 on a gateway remembers that, and would stay fenced.
    if (site.hosts / "node" / "gateway-tenure.json").exists():
        site.run("gateway", "--dir", site.hosts / "node", "--allow-takeover")
    node.start_gateway()


def history_size(site: Site, folder: str) -> str:
    files = list((site.hosts / REPLICAS[0] / "data" / "history" / folder).glob("*"))
    return f"{len(files)} files, {sum(file.stat().st_size for file in files) / 1e6:.1f} MB"


def restart_together(site: Site, node: Node, binary: Path) -> None:
    with node.stage("all upgraded together", may_fail=True):
        node.stop_gateway()
        for name in REPLICAS:
            site.processes[name].terminate()
        site.binary = binary
        for name in REPLICAS:
            site.processes[name].wait()
            site.start(name)
        node.start_gateway()
        site.wait_until_ready()


def expect_penalties(chain: Chain, channels: list[Channel], findings: Findings) -> None:
    for _ in range(3):
        chain.mine()
    for channel in channels:
        assert channel.cheat
        # Our own balance is not revoked, and may wait.
        balance = p2wsh(to_remote_script(channel.peer.node))
        for outpoint in (
            o for o in channel.cheat.claimable() if channel.cheat.outputs[o[1]].script != balance
        ):
            findings.holds(Promise.PUNISHED, chain.is_swept(outpoint), outpoint)


def judge_settled(chain: Chain, channels: list[Channel], findings: Findings) -> None:
    funded = {channel.funding: channel for channel in channels}
    for tx in chain.sent_by_replicas:
        if channel := funded.get(tx.inputs[0]):
            number = tx.commitment_number(channel.peer.obscure)
            findings.holds(Promise.NOT_REVOKED, number == channel.newest, channel.id, number)
    for channel in channels:
        close = chain.spenders.get(channel.funding)
        findings.holds(Promise.CARRIED_OUT, close is not None, channel.id)
        if channel.cheat:
            owed = channel.cheat.claimable()
        elif close:
            theirs = p2wsh(to_remote_script(channel.peer.keys))
            owed = [outpoint for outpoint in close.claimable() if close.outputs[outpoint[1]].script != theirs]
        else:
            continue
        for outpoint in owed:
            findings.holds(Promise.PAID, chain.is_swept(outpoint), channel.id, outpoint)


def run(site: Site, args: argparse.Namespace) -> Findings:
    new = args.new.resolve()
    findings, chain, dice = Findings(), Chain(site), random.Random(1)
    node = Node(site, findings)
    chain.fund_fee_wallet(site.status()["chain"]["fee_address"])
    node.start_gateway()
    channels = [node.open() for _ in range(args.channels)]
    groups = {name: [c for i, c in enumerate(channels) if GROUPS[i % len(GROUPS)] == name] for name in GROUPS}
    node.add_history(channels, args.states // 2)
    age(site, node, args.age_s)
    node.add_history(channels, args.states // 2)
    # Their commitment n is revoked by update n + 2.
    revoked_before = {channel.id: dice.randrange(channel.newest - 1) for channel in channels}

    with node.updating(groups["busy"]):
        for channel in groups["closed"]:
            node.close(channel)
        chain.mine()
        for channel in groups["cheated"]:
            chain.cheat(channel, revoked_before[channel.id])
        chain.mine()
        for channel in groups["frozen"]:
            node.close(channel)
        findings.figures["history in the old tables"] = history_size(site, "tables")
        restart_together(site, node, new)
        site.chain("sim_feerate", LATER_SAT_PER_KWU, 250)
        expect_penalties(chain, groups["cheated"], findings)
        for _ in range(3):
            chain.mine()
        for channel in groups["frozen"]:
            findings.holds(Promise.CLOSED, channel.funding in chain.spenders, channel.id)
        with node.stage("replicas restarted on the upgraded stores"):
            upgrade(site, new)

    still_open = groups["busy"] + groups["idle"]
    for channel in channels:
        found = node.writer.read(channel.id)
        findings.holds(Promise.KEPT, found.holder.commitment.number == channel.newest, channel.id)
        if channel in still_open:
            findings.holds(Promise.NOT_NEEDLESS, found.phase == pb.PHASE_OPEN, channel.id)
        elif not channel.cheat:
            findings.holds(Promise.CLOSING_FINAL, found.phase == pb.PHASE_FROZEN, channel.id)
    for channel in still_open[::5]:
        node.close(channel)
    cheated = [channel for index, channel in enumerate(still_open) if index % 5]
    for channel in cheated:
        chain.cheat(channel, revoked_before[channel.id])
    chain.mine(pause_s=0)
    expect_penalties(chain, cheated, findings)

    site.chain("sim_feerate", 500, 250)
    while site.chain("getblockcount") < EXPIRY + DELAY + 60:
        chain.mine(5, 0.5)
    for _ in range(3):
        chain.mine()
    judge_settled(chain, channels, findings)
    site.wait_until_ready()
    findings.figures["history in the archive"] = history_size(site, "channels")
    findings.figures["updates saved"] = len(node.waits)
    return findings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the earlier release's quorumwatch program")
    parser.add_argument("new", type=Path, help="this release's")
    parser.add_argument("--channels", type=int, default=80)
    parser.add_argument("--states", type=int, default=100, help="of each channel before the upgrade")
    parser.add_argument(
        "--age-s", type=int, default=220, help="of other traffic, halfway through those states"
    )
    args = parser.parse_args()
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        site = Site(args.old.resolve(), folder, cleanup, chain_binary=args.new.resolve())
        findings = run(site, args)
    print(findings)
    raise SystemExit(bool(findings.broken))


if __name__ == "__main__":
    main()
