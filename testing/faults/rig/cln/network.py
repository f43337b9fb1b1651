"""A payer, a router and a payee, around a cluster that has no gateway."""

import json
import os
import shutil
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import pairwise

import pytest

from faults.rig.chain import Parsed
from faults.rig.cln.node import DELTA, FEE_MSAT, Node
from faults.rig.cln.plugin import HOLD
from faults.rig.cluster import ALL, NODE, SWEEP, Cluster
from faults.rig.transaction import Outpoint, Tx, decode, named, script_of, sha256
from faults.rig.waiting import until

needs_lightningd = pytest.mark.skipif(not shutil.which("lightningd"), reason="lightningd is not on the PATH")

FUNDING_SAT = 5_000_000
FINAL_BLOCKS = 26
XPUB = "tpubD6NzVbkrYhZ4XgiXtGrdW5XDAPFCL9h7we1vwNCpn8tGbBcgfVYjXyhWo4E1xkh56hjod1RhGjxbaTLV3X4FyWuejifB9jusQ46QzG87VKp"
CLOSE_TO = f"quorumwatch-close-to=wpkh({XPUB}/0/*)"


def allowing_close_scripts(*nodes: str) -> Callable[[Cluster], None]:
    def edit(cluster: Cluster) -> None:
        for path in (cluster.bundle(replica) / "cluster.toml" for replica in ALL):
            path.write_text(f"close_script_nodes = {json.dumps(nodes)}\n{path.read_text()}")

    return edit


class BareCluster(Cluster):
    """The node is its only writer."""

    def start_gateway(self) -> None:
        pass

    def _has_wallet(self, sat: int) -> bool:
        return bool((self.status()["chain"] or {}).get("fee_reserve_sat") == sat)

    def alarms(self) -> set[str]:
        return set(self.status()["alarms"])

    def heights(self) -> dict[int, int]:
        return dict(enumerate(view["chain_height"] for view in self.status()["replicas"]))


@dataclass(frozen=True)
class Held:
    """A payment that its payee holds."""

    payee: Node
    preimage: bytes

    @property
    def hash(self) -> str:
        return sha256(self.preimage).hex()

    def await_arrival(self) -> None:
        until(lambda: self.hash in self.payee.rpc("listheld")["hashes"], "a held payment")

    def settle(self) -> None:
        self.await_arrival()
        self.payee.rpc("settleheld", preimage=self.preimage.hex())


class Network:
    def __init__(self, cluster: Cluster, is_guarded: bool = True, holds: bool = True) -> None:
        self.cluster, self.chain = cluster, cluster.chain
        self.nodes = [Node(cluster, name, holds) for name in ("payer", "router", "payee")]
        self.payer, self.router, self.payee = self.path = tuple(self.nodes)
        if is_guarded:
            self.router.guard()

    def start(self) -> None:
        stopped = [node for node in self.nodes if not node.is_running()]
        for node in stopped:
            node.launch()
        for node in stopped:
            node.await_start()

    def open_both(self) -> None:
        """The payer funds `up`, and the router `down`."""
        self.start()
        self.up, self.down = self.open(*pairwise(self.path))

    def open_one_before_guarding(self, *, is_up_guarded: bool = False) -> None:
        """As `open_both`, for a stock router, which gets the connector between the two."""
        self.start()
        order = -1 if is_up_guarded else 1
        old, new = list(pairwise(self.path))[::order]
        fundings = self.open(old)
        self.router.kill()
        self.router.guard()
        self.router.start()
        self.up, self.down = (fundings + self.open(new))[::order]
        self.resume(self.payer, self.payee)

    def coin(self, node: Node, sat: int = FUNDING_SAT + 100_000) -> str:
        """The simulated chain refuses to spend the node's own change, which is taproot."""
        return named(self.chain.deposit([sat], script_of(node.rpc("newaddr", "bech32")["bech32"]))[0])

    def open(self, *pairs: tuple[Node, Node], **terms: object) -> list[Outpoint]:
        """Each side gets half."""
        coins = [self.coin(funder) for funder, _ in pairs]
        self.mine()
        fundings = []
        for (funder, other), coin in zip(pairs, coins, strict=True):
            funder.connect(other)
            made = funder.rpc(
                "fundchannel",
                id=other.id,
                amount=FUNDING_SAT,
                push_msat=FUNDING_SAT * 500,
                utxos=[coin],
                **terms,
            )
            fundings.append((bytes.fromhex(made["txid"])[::-1], made["outnum"]))
        self.mine(6)
        ends = [*pairs, *(pair[::-1] for pair in pairs)]
        until(
            lambda: all("remote" in one.channel(other).get("updates", ()) for one, other in ends),
            "the channels",
        )
        return fundings

    def mine(self, blocks: int = 1, pause: float = 0.3) -> None:
        self.cluster.mine(blocks, pause)
        running = [node for node in self.nodes if node.is_running()]
        until(
            lambda: all(node.rpc("getinfo")["blockheight"] == self.chain.height for node in running),
            "the nodes",
        )

    def mine_until(self, is_done: Callable[[], object], blocks: int, step: int = 2) -> bool:
        end = self.chain.height + blocks
        while not is_done() and self.chain.height < end:
            self.mine(step)
        return bool(is_done())

    def route(self, path: Sequence[Node], msat: int) -> list[Parsed]:
        hops = [(other.id, one.channel(other)["short_channel_id"]) for one, other in pairwise(path)]
        return [
            {
                "id": node,
                "channel": channel,
                "amount_msat": msat + FEE_MSAT * left,
                "delay": FINAL_BLOCKS + DELTA * left,
            }
            for left, (node, channel) in enumerate(reversed(hops))
        ][::-1]

    def send(self, path: Sequence[Node], msat: int, invoice: Parsed = None) -> str:
        invoice = invoice or path[-1].invoice(msat)
        keys = {name: invoice[name] for name in ("payment_hash", "payment_secret")}
        path[0].rpc("sendpay", route=self.route(path, msat), amount_msat=msat, **keys)
        return str(invoice["payment_hash"])

    def pay(self, path: Sequence[Node], msat: int) -> None:
        path[0].rpc("waitsendpay", self.send(path, msat))

    def hold(self, path: Sequence[Node], sat: int) -> Held:
        held = Held(path[-1], os.urandom(32))
        self.send(path, sat * 1000, {"payment_hash": held.hash, "payment_secret": HOLD})
        held.await_arrival()
        return held

    def resume(self, *peers: Node) -> None:
        """Waits until the router's channels with these are in use again."""

        def is_resumed(channel: Parsed) -> object:
            return (
                channel.get("owner") == "channeld" and channel["peer_connected"] and channel["reestablished"]
            )

        for peer in peers:
            peer.connect(self.router)
        ends = [end for peer in peers for end in ((peer, self.router), (self.router, peer))]
        until(lambda: all(is_resumed(one.channel(other)) for one, other in ends), "the channels")

    def await_rest(self, htlcs: int = 0) -> None:
        """Waits until the router has only so many HTLCs."""
        until(
            lambda: sum(len(channel["htlcs"]) for channel in self.router.channels()) == htlcs,
            "the HTLCs to end",
        )

    def shown(self, channel: Parsed, node: str = NODE) -> Parsed:
        """What `channel show` says of one of a node's channels, by its short id."""
        done = self.cluster.command("channel", "show", channel["short_channel_id"], "--node", node, "--json")
        return json.loads(done.stdout) if done.returncode == 0 else None

    def commitment_of(self, peer: Node) -> Tx:
        return decode(peer.rpc("dev-sign-last-tx", self.router.id)["tx"])

    def swept(self) -> int:
        return sum(tx.paid_to(SWEEP) for _, tx in self.chain.mined.values())

    def has_swept(self, sat: int) -> bool:
        """But for the fees."""
        return sat - 30_000 <= self.swept() <= sat + 10

    def is_claimed(self, funding: Outpoint, held: Held) -> bool:
        """Whether its output in that channel's close has been spent with the preimage."""
        close = self.chain.spent.get(funding)
        spenders = [tx for (txid, _), tx in self.chain.spent.items() if close and txid == close.id]
        return any(held.preimage in witness for tx in spenders for witness in tx.witness.values())
