"""Runs a small cluster of the program that QUORUMWATCH names, kills it with claims pending, and archives it."""

import argparse
import json
import subprocess
import tarfile
import time
from contextlib import ExitStack
from pathlib import Path

from faults.rig import scenes
from faults.rig.bolt3 import IN, OUT, Commitment, Htlc
from faults.rig.chain import FIRST_HEIGHT, Parsed
from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, Cluster
from faults.rig.transaction import named, p2wsh
from faults.rig.waiting import until

EXPIRY = FIRST_HEIGHT + 80
DELAY = 20
FEE_COINS = [2_000_000] * 40
VALUES = ["first", "second" * 1_000]


class OldCluster(Cluster):
    def __init__(self, cleanup: ExitStack, put_values: Path | None) -> None:
        self.put_values = put_values
        super().__init__(cleanup, coins=(), awaits_wallet=False)

    def _first_start(self) -> None:
        self.fee_coins = self.chain.coins(FEE_COINS, self.fee_script)
        super()._first_start()

    def start_gateway(self) -> None:
        if self.put_values:
            subprocess.run([self.put_values, self.bundle(NODE), *VALUES], check=True)
        super().start_gateway()


def with_history(cluster: Cluster, updates: int) -> Channel:
    """Ends with an HTLC each way, and with the preimage of the one to us."""
    channel = Channel(cluster, our_delay=DELAY)
    for _ in range(updates):
        channel.update(4_000_000, [Htlc(way, 50_000, EXPIRY) for way in (IN, OUT) * 4])
    received = Htlc(IN, 300_000, EXPIRY)
    channel.update(4_000_000, [received, Htlc(OUT, 200_000, EXPIRY)])
    channel.save_preimages(received)
    return channel


def described(commitment: Commitment) -> Parsed:
    """`owed` are its owner's balance and its HTLCs."""
    owed = [commitment.balance[1], *(index for index, _ in commitment.htlcs.values())]
    return {"tx": commitment.tx.raw().hex(), "owed": owed}


def play(cluster: OldCluster) -> Parsed:
    """Returns what a test must know to go on."""
    closed, frozen = with_history(cluster, 5), with_history(cluster, 5)
    cluster.writer.close(closed.id)
    assert not scenes.mine_until_spent(cluster, [closed.funding], 3)
    # By the end of these, the first rows have left the log for the tables.
    old, young, cheated, busy = (with_history(cluster, updates) for updates in (400, 3, 3, 3))
    cluster.writer.close(frozen.id)
    until(lambda: cluster.chain.waiting(frozen.funding), "the close")
    time.sleep(3)
    cluster.end("gateway")
    cluster.kill(*ALL)
    scenes.cheat(cheated, 1)
    chain = cluster.chain
    chain.mine()

    scripts = dict.fromkeys(cluster.fee_coins, cluster.fee_script)
    scripts |= {one.funding: p2wsh(one.script) for one in (closed, frozen, old, young, cheated, busy)}
    return {
        "places": [chain.address, str(cluster.witnesses), *cluster.addresses, *cluster.metrics],
        "fee_script": cluster.fee_script.hex(),
        "coins": [
            [named(coin), {"value": chain.values[coin], "script_pubkey": script.hex()}]
            for coin, script in scripts.items()
        ],
        "blocks": [
            [tx.raw().hex() for at, tx in chain.mined.values() if at == height]
            for height in range(FIRST_HEIGHT + 1, chain.height + 1)
        ],
        "settled_by": EXPIRY + 2 * DELAY,
        "closes": [{"channel": one.id, **described(one.ours[-1])} for one in (closed, frozen)],
        "mined_cheat": described(cheated.theirs[1]),
        "revoked": [described(old.theirs[2]), described(young.theirs[-2])],
        "next": {
            "channel": busy.id,
            "follows": busy.seq,
            "step": busy.joint_step(4_100_000).step.SerializeToString().hex(),
            "revokes": busy.ours[-1].point.hex(),
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="the .tar.xz to write")
    parser.add_argument("--put-values", type=Path, help="that release's build of the client's example")
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        cluster = OldCluster(cleanup, arguments.put_values)
        (cluster.folder / "scene.json").write_text(json.dumps(play(cluster)))
        with tarfile.open(arguments.archive, "w:xz") as archive:
            for path in sorted(cluster.folder.iterdir()):
                if path.is_dir() or path.name == "scene.json":
                    archive.add(path, path.name)


if __name__ == "__main__":
    main()
