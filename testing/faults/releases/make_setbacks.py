"""Archives a cluster of release 0.4.0, which QUORUMWATCH names, during a setback and after `accept-loss`."""

import json
import shutil
import tarfile
import time
from contextlib import ExitStack
from pathlib import Path

from quorumwatch import pb

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, Cluster
from faults.rig.transaction import named, p2wsh
from faults.rig.waiting import until


def stop(cluster: Cluster) -> None:
    time.sleep(2)
    cluster.end("gateway")
    cluster.kill(*ALL, power_cut=True)


def start(cluster: Cluster) -> None:
    cluster.start(*ALL)
    cluster.start_gateway()


def archive(cluster: Cluster, name: str) -> None:
    stop(cluster)
    with tarfile.open(Path(__file__).with_name("setbacks") / f"{name}.tar.xz", "w:xz") as packed:
        for path in sorted(cluster.folder.iterdir()):
            if path.is_dir() or path.name == "scene.json":
                packed.add(path, path.name)


def play(cluster: Cluster) -> None:
    proven, silent, spared = (Channel(cluster) for _ in range(3))
    stop(cluster)
    backups = [shutil.copytree(cluster.data(one), cluster.data(one).with_name("backup")) for one in ALL]
    start(cluster)
    newer = Channel(cluster)
    for channel in (proven, silent, newer):
        channel.update(4_100_000)
    stop(cluster)
    for replica, backup in zip(ALL, backups, strict=True):
        shutil.rmtree(cluster.data(replica))
        backup.rename(cluster.data(replica))
    start(cluster)
    cluster.writer.check_secret(proven.id, pb.Revocation(number=0, secret=proven.released[0]))
    until(lambda: cluster.status()["behind"], "the setback")
    scene = {
        "places": [cluster.chain.address, str(cluster.witnesses), *cluster.addresses, *cluster.metrics],
        "fee_script": cluster.fee_script.hex(),
        "coins": [
            [named(one.funding), {"value": one.sat, "script_pubkey": p2wsh(one.script).hex()}]
            for one in (proven, silent, spared, newer)
        ],
        "blocks": [],
        "lost": [{"channel": one.id, "secret": one.released[0].hex()} for one in (proven, silent, newer)],
        "spared": spared.id,
    }
    (cluster.folder / "scene.json").write_text(json.dumps(scene))
    archive(cluster, "open")
    start(cluster)
    until(lambda: not cluster.command("accept-loss", "--yes").returncode, "the decision")
    cluster.wait_until_ready()
    archive(cluster, "accepted")


if __name__ == "__main__":
    with ExitStack() as cleanup:
        play(Cluster(cleanup, coins=(), awaits_wallet=False))
