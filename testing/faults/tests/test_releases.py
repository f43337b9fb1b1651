"""Today's program runs on the bundles and stores that each release left, and finishes their work."""

import json
import re
import subprocess
import tarfile
from contextlib import ExitStack
from pathlib import Path

import pytest
from quorumwatch import pb

from faults.rig import scenes
from faults.rig.backups import Ruin
from faults.rig.bolt3 import point_of
from faults.rig.chain import Parsed
from faults.rig.cluster import ALL, PROGRAM, SWEEP, Cluster
from faults.rig.moves import SUPERSEDED, first_hosts
from faults.rig.transaction import Outpoint, decode
from faults.rig.verdict import require
from faults.rig.waiting import resent

ARCHIVES = sorted(Path(__file__).parents[1].glob("releases/*.tar.xz"))


class Upgraded(Cluster):
    def __init__(self, cleanup: ExitStack, archive: Path) -> None:
        self.archive = archive
        super().__init__(cleanup, coins=(), awaits_wallet=False)

    def _init(self, *_: object) -> bytes:
        with tarfile.open(self.archive) as archive:
            archive.extractall(self.folder, filter="data")
        self.scene: Parsed = json.loads((self.folder / "scene.json").read_text())
        places = [self.chain.address, str(self.witnesses), *self.addresses, *self.metrics]
        moved = dict(zip(self.scene["places"], places, strict=True))
        for path in self.folder.glob("*/cluster.toml"):
            path.write_text(
                re.sub("|".join(map(re.escape, moved)), lambda old: moved[old[0]], path.read_text())
            )
        # The archived ones will have expired some day.
        subprocess.run([PROGRAM, "certificates", "renew", "--dir", self.folder], check=True)
        return bytes.fromhex(self.scene["fee_script"])

    def _first_start(self) -> None:
        self.chain.rpc("sim_fund", self.scene["coins"])
        for block in self.scene["blocks"]:
            for tx in block:
                self.chain.hand_to_miner(decode(tx))
            self.chain.mine()
        self.start(*ALL)
        # The archive holds no witness, as if the machines had been rebooted during the upgrade.
        self.attest(*ALL)

    def start_gateway(self) -> None:
        # The folder that comes out of the archive is a copy.
        subprocess.run([PROGRAM, "gateway", "--dir", self.bundle("node"), "--allow-takeover"], check=True)
        super().start_gateway()


def owed(*commitments: Parsed) -> list[Outpoint]:
    return [(decode(one["tx"]).id, index) for one in commitments for index in one["owed"]]


def is_swept(cluster: Cluster, outpoint: Outpoint) -> bool:
    """An HTLC transaction pays the output at its input's index, which must be swept in turn."""
    tx = cluster.chain.spent.get(outpoint)
    return tx is not None and (tx.paid_to(SWEEP) > 0 or is_swept(cluster, (tx.id, tx.spends.index(outpoint))))


def require_penalties(cluster: Cluster, outpoints: list[Outpoint]) -> None:
    scenes.mine_until_spent(cluster, outpoints, 3)
    require(all(is_swept(cluster, outpoint) for outpoint in outpoints), "a cheat is not punished in 3 blocks")


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_releases_cluster_goes_on_and_punishes_and_sweeps(cleanup: ExitStack, archive: Path) -> None:
    cluster = Upgraded(cleanup, archive)
    scene, step = cluster.scene, cluster.scene["next"]
    require_penalties(cluster, owed(scene["mined_cheat"]))

    shown = resent(lambda: cluster.writer.read(step["channel"]))
    require(shown.seq == step["follows"], "an update is lost")
    saved = cluster.writer.update(
        step["channel"], pb.Step.FromString(bytes.fromhex(step["step"])), follows=step["follows"]
    )
    require(point_of(saved.revocation.secret).hex() == step["revokes"], "the secret is wrong")

    for commitment in scene["revoked"]:
        cluster.chain.hand_to_miner(decode(commitment["tx"]))
    cluster.mine(pause=0)
    require_penalties(cluster, owed(*scene["revoked"]))

    while cluster.chain.height < scene["settled_by"]:
        cluster.mine(5, pause=0.5)
    require(all(is_swept(cluster, outpoint) for outpoint in owed(*scene["closes"])), "a close is not swept")
    require(not list(cluster.folder.glob("*/data/damaged-*")), "a store was taken for damaged")


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_releases_ids_and_its_store_are_enough_to_recover(cleanup: ExitStack, archive: Path) -> None:
    cluster = Upgraded(cleanup, archive)
    require_penalties(cluster, owed(cluster.scene["mined_cheat"]))
    cluster.must("backup", "save", cluster.folder / "offsite")
    cluster.must("backup", "verify", cluster.folder / "offsite", "--replica", cluster.bundle(0))
    (cluster.folder / "ids").write_text(cluster.must("channel", "list", "--ids"))
    (cluster.bundle("operator") / "birth").write_text((cluster.bundle("node") / "birth").read_text())
    with tarfile.open(archive) as untouched:
        untouched.extractall(cluster.folder / "untouched", filter="data")

    ruin, cheats = Ruin(cluster), [decode(one["tx"]) for one in cluster.scene["revoked"]]
    for tx in cheats:
        cluster.chain.hand_to_miner(tx)
    cluster.chain.mine(4)
    ruin.recover("--ids", cluster.folder / "ids")
    ruin.require_swept([(tx.id, [sat for sat, _ in tx.outputs].index(4_000_000)) for tx in cheats])
    cluster.end("recover")
    ruin.recover("--store", cluster.folder / "untouched/replica4/data")
    ruin.require_swept(owed(*cluster.scene["revoked"]))


def test_a_dry_run_moves_no_file_of_the_first_releases_history(cleanup: ExitStack) -> None:
    cluster, store = Upgraded(cleanup, ARCHIVES[0]), "untouched/replica4/data"
    with tarfile.open(ARCHIVES[0]) as untouched:
        untouched.extractall(cluster.folder / "untouched", filter="data")
    before = set(cluster.folder.glob(f"{store}/history*/**/*"))
    cluster.must("recover", "--replica", cluster.bundle(0), "--store", cluster.folder / store, "--dry-run")
    require(set(cluster.folder.glob(f"{store}/history*/**/*")) == before, "the history was changed")


def test_the_last_releases_bundles_are_generation_0_and_a_replica_can_move(cleanup: ExitStack) -> None:
    cluster = Upgraded(cleanup, ARCHIVES[-1])
    old = first_hosts(cluster)[2]
    old.give_way_by_hand().start().wait_for_five()
    require(old.exit_status() == SUPERSEDED, "the old process goes on")
    require_penalties(cluster, owed(cluster.scene["mined_cheat"]))
