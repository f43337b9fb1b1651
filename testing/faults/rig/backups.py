"""The static backup that the gateway keeps, and `recover` on a cluster that is lost."""

import shutil
import time
from collections.abc import Sequence
from pathlib import Path

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.transaction import Outpoint
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, within


def backup_of(cluster: Cluster) -> Path:
    birth = (cluster.bundle(NODE) / "birth").read_text().strip()
    return cluster.bundle(NODE) / "backup" / f"channels-{birth}"


class Ruin:
    """A cluster that has stopped for good, with only the stores of `survivors` left."""

    def __init__(self, cluster: Cluster, survivors: Sequence[int] = ()) -> None:
        self.cluster, self.chain = cluster, cluster.chain
        cluster.end("gateway")
        cluster.kill(*ALL, power_cut=True)
        for replica in set(ALL) - set(survivors):
            shutil.rmtree(cluster.data(replica))
        self.since, self.sent_before = self.chain.height, len(self.chain.submitted())

    def recover(self, *remains: str | Path) -> None:
        bundles: list[str | Path] = [
            "--replica",
            self.cluster.bundle(0),
            "--dir",
            self.cluster.bundle("operator"),
        ]
        self.process = self.cluster.spawn(
            "recover", "recover", *bundles, "--yes", "--replicas-gone", *remains
        )

    def require_swept(self, outpoints: Sequence[Outpoint], blocks: int = 1) -> None:
        def unspent() -> list[Outpoint]:
            return [outpoint for outpoint in outpoints if outpoint not in self.chain.spent]

        for _ in range(blocks):
            if unspent():
                within(PATIENCE / blocks, lambda: all(map(self.chain.waiting, unspent())))
                time.sleep(1)
                self.chain.mine()
        require(all(map(self.cluster.is_ours, outpoints)), f"{len(unspent())} outputs are not swept")

    def finish(self, *every_channel: Channel) -> None:
        self.chain.mine(5)
        require(self.process.wait(PATIENCE) == 0, "it failed")
        self.chain.mine()
        spent = {outpoint for tx in self.chain.submitted()[self.sent_before :] for outpoint in tx.spends}
        require(not spent & {channel.funding for channel in every_channel}, "a commitment was sent")
        require(not wallet(self.cluster), "the fee wallet is not empty")


def wallet(cluster: Cluster) -> list[Outpoint]:
    found = cluster.chain.rpc("scantxoutset", "start", [f"raw({cluster.fee_script.hex()})"])["unspents"]
    coins = [(bytes.fromhex(coin["txid"])[::-1], coin["vout"]) for coin in found]
    return [coin for coin in coins if not cluster.chain.waiting(coin)]
