"""The simulated chain, as its miner and the peer see it."""

import base64
import http.client
import json
import os
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path
from typing import Any, TypeAlias

from faults.rig.transaction import ANYONE, PEER, Outpoint, Output, Tx, decode, decode_block, named
from faults.rig.waiting import PATIENCE

FIRST_HEIGHT = 200
# Whatever a piece of JSON holds.
Parsed: TypeAlias = Any


class RpcError(Exception):
    pass


def post(address: str, body: object, authorization: str) -> Parsed:
    with closing(http.client.HTTPConnection(address, timeout=PATIENCE)) as link:
        link.request("POST", "/", json.dumps(body), {"Authorization": authorization})
        return json.loads(link.getresponse().read())


class Chain:
    def __init__(self, address: str, record: Path) -> None:
        self.address, self._record = address, record
        self.height = FIRST_HEIGHT
        self.values: dict[Outpoint, int] = {}
        # By txid, with the height of its block.
        self.mined: dict[bytes, tuple[int, Tx]] = {}
        self.spent: dict[Outpoint, Tx] = {}

    def rpc(self, method: str, *params: object) -> Parsed:
        call = {"jsonrpc": "2.0", "id": 0, "method": method, "params": params}
        reply = post(self.address, call, "Basic " + base64.b64encode(b"peer:").decode())
        if reply.get("error"):
            raise RpcError(reply["error"]["message"])
        return reply["result"]

    def coins(self, amounts: Iterable[int], script: bytes) -> list[Outpoint]:
        """Coins that count as confirmed long ago. No block lists them."""
        made = {(os.urandom(32), 0): sat for sat in amounts}
        rows = [[named(coin), {"value": sat, "script_pubkey": script.hex()}] for coin, sat in made.items()]
        self.rpc("sim_fund", rows)
        self.values.update(made)
        return list(made)

    def coin(self, sat: int, script: bytes) -> Outpoint:
        return self.coins([sat], script)[0]

    def deposit(self, amounts: Iterable[int], script: bytes) -> list[Outpoint]:
        """Coins that the next block lists."""
        tx = Tx([((os.urandom(32), 0), 0)], [(sat, script) for sat in amounts])
        self.rpc("sim_deposit", tx.raw().hex())
        return [(tx.id, index) for index in range(len(tx.outputs))]

    def strangers_payment(self, outputs: list[Output], fee: int) -> Tx:
        """Somebody else's transaction, ready to relay."""
        coin = self.coin(sum(sat for sat, _ in outputs) + fee, PEER)
        return Tx([(coin, 0)], outputs, witness={0: [ANYONE]})

    def ask(self, sat_vb: float, floor: int = 1) -> None:
        """Sets what blocks ask, and what the mempool takes."""
        self.rpc("sim_feerate", int(sat_vb * 250), floor * 250)

    def set_node(self, replica: int | None = None, **settings: object) -> None:
        """Gives one replica, or each, a Bitcoin node of its own."""
        self.rpc("sim_node", {"settings": settings} | ({} if replica is None else {"replica": replica}))

    def relay(self, tx: Tx) -> None:
        self.rpc("sendrawtransaction", tx.raw().hex(), 0)

    def hand_to_miner(self, tx: Tx) -> None:
        self.rpc("sim_submit", tx.raw().hex())

    def mine(self, blocks: int = 1) -> None:
        """At once. `Cluster.mine` also gives the replicas their time."""
        self._read_blocks(self.rpc("sim_mine", blocks)["height"])

    def reorg(self, depth: int) -> None:
        """Replaces `depth` blocks with one more empty ones."""
        self.rpc("sim_reorg", depth)
        self.height -= depth
        self.mined = {txid: found for txid, found in self.mined.items() if found[0] <= self.height}
        self.spent = {outpoint: tx for outpoint, tx in self.spent.items() if tx.id in self.mined}
        self._read_blocks(self.height + depth + 1)

    def _read_blocks(self, tip: int) -> None:
        for height in range(self.height + 1, tip + 1):
            for tx in decode_block(self.rpc("getblock", self.rpc("getblockhash", height), 0)):
                txid = tx.id
                self.mined[txid] = (height, tx)
                self.spent.update(dict.fromkeys(tx.spends, tx))
                self.values.update({(txid, index): sat for index, (sat, _) in enumerate(tx.outputs)})
        self.height = tip

    def fee(self, tx: Tx) -> int:
        return sum(self.values[outpoint] for outpoint in tx.spends) - sum(sat for sat, _ in tx.outputs)

    def block_of(self, outpoint: Outpoint) -> int | None:
        """The height at which it was spent."""
        return self.mined[self.spent[outpoint].id][0] if outpoint in self.spent else None

    def waiting(self, outpoint: Outpoint) -> Tx | None:
        """The transaction in the mempool that spends it."""
        asked = [{"txid": outpoint[0][::-1].hex(), "vout": outpoint[1]}]
        [found] = self.rpc("gettxspendingprevout", asked, {"mempool_only": True, "return_spending_tx": True})
        return decode(found["spendingtx"]) if "spendingtx" in found else None

    def submitted(self) -> list[Tx]:
        """Every transaction that a replica has sent, accepted or not."""
        # The last line may be half written.
        lines = map(json.loads, self._record.read_text().split("\n")[:-1])
        return [decode(line["hex"]) for line in lines if line["event"] == "submit" and line["from"] != "peer"]
