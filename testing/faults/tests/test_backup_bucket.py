"""The static backup leaves the node's host by itself, and `recover` reads it where it went."""

import re
import shutil
from contextlib import ExitStack
from pathlib import Path

from faults.rig.backups import Ruin, backup_of
from faults.rig.bucket import BACKUP_SECRET, BACKUPS, KEY_ID, SECRET, Bucket, Server, needs_weed
from faults.rig.channel import Channel
from faults.rig.cluster import NODE, Cluster
from faults.rig.scenes import peer_closes
from faults.rig.waiting import until

pytestmark = needs_weed


def give_keys(bundle: Path, name: str = BACKUPS, secret: str = BACKUP_SECRET) -> None:
    """As Notepad saves it."""
    keys = bundle / "backup-keys"
    keys.touch(0o600)
    keys.write_text(f"\ufeff[default]\r\naws_access_key_id = {name}\r\naws_secret_access_key = {secret}\r\n")


def test_the_copy_outlasts_the_nodes_host_and_then_the_cluster(cleanup: ExitStack) -> None:
    server = Server(cleanup)
    marks = Bucket(cleanup, server)
    assert server.call("PUT", f"/{BACKUPS}")[0] == 200
    url = f"http://{server.address}/{BACKUPS}/of/ours"

    def edit(cluster: Cluster) -> None:
        # Only the replicas know where the marks are, and they have another name for the server.
        marks.give_to(cluster)
        for name in (NODE, "operator"):
            file = cluster.bundle(name) / "cluster.toml"
            file.write_text(f'backup = "{url}"\n{file.read_text()}')
        cluster.env["gateway"] = {"TMPDIR": str(cluster.bundle(NODE) / "missing")}
        give_keys(cluster.bundle("operator"))
        give_keys(cluster.bundle(NODE), KEY_ID, SECRET)

    def holds(words: str) -> bool:
        done = cluster.command("backup", "verify", url)
        return done.returncode == 0 and words in done.stdout

    cluster = Cluster(cleanup, edit=edit)
    first = Channel(cluster)
    cluster.writer.name_peer(first.id, "bob@example.com:9735")
    until(lambda: "can write the cluster's marks" in cluster.log("gateway"), "the refusal of the marks' keys")
    until(lambda: 'backup of "node" cannot' in cluster.must("status"), "a warning")
    assert "has no backup" in cluster.command("backup", "verify", url).stderr
    give_keys(cluster.bundle(NODE))
    until(lambda: holds("1 channel, 1 with the peer named"), "the first copy")

    # A file that is lost under the running node does not take the copy with it.
    shutil.rmtree(backup_of(cluster).parent)
    until(lambda: any(cluster.bundle(NODE).glob("backup/channels-*")), "a new file")
    until(lambda: "bob@example.com" in backup_of(cluster).read_text(), "the name from the bucket")

    # On a new host, the cluster gives back the channel, and only the bucket the peer's name.
    cluster.end("gateway")
    shutil.rmtree(backup_of(cluster).parent)
    cluster.start_gateway()
    second, added = Channel(cluster), cluster.add_node("second")
    give_keys(cluster.bundle("second"))
    third = Channel(added)
    until(lambda: holds("2 channels, 1 with the peer named"), "the copies of both nodes")
    assert len(re.findall("holds", cluster.must("backup", "fetch", url, cluster.folder / "fetched"))) == 2
    assert not re.search(f"{SECRET}|{BACKUP_SECRET}", cluster.log("gateway"))

    cluster.end(added.gateway)
    ruin = Ruin(cluster)
    outputs = [peer_closes(channel) for channel in (second, third)]
    ruin.chain.mine(2)
    ruin.recover("--backup", url)
    ruin.require_swept(outputs)
    assert "bob@example.com:9735" in cluster.log("recover")


def test_a_backup_of_two_parts_arrives_whole(cleanup: ExitStack) -> None:
    server = Server(cleanup)
    Bucket(cleanup, server)
    assert server.call("PUT", f"/{BACKUPS}")[0] == 200
    url = f"http://{server.address}/{BACKUPS}/ours"

    def edit(cluster: Cluster) -> None:
        for name in (NODE, "operator"):
            file = cluster.bundle(name) / "cluster.toml"
            file.write_text(f'backup = "{url}"\n{file.read_text()}')
            give_keys(cluster.bundle(name))

    cluster = Cluster(cleanup, edit=edit)
    Channel(cluster)
    until(lambda: cluster.command("backup", "verify", url).returncode == 0, "the first copy")
    for channel in range(16_500):
        cluster.writer.name_peer(channel, "x" * 500)
    until(lambda: len(backup_of(cluster).read_text().splitlines()) == 16_502, "the names")
    whole, folder = backup_of(cluster).read_bytes(), cluster.folder / "fetched"
    assert len(whole) > 8 << 20

    def has_arrived() -> bool:
        shutil.rmtree(folder, ignore_errors=True)
        cluster.must("backup", "fetch", url, folder)
        return (folder / backup_of(cluster).name).read_bytes() == whole

    until(has_arrived, "the whole copy")
