"""A channel that names its own close script."""

import json
import shutil
from contextlib import ExitStack

from quorumwatch import pb

from faults.rig.backups import Ruin, backup_of
from faults.rig.chain import FIRST_HEIGHT, Parsed
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import peer_closes
from faults.rig.transaction import PEER, Tx
from faults.rig.verdict import expect_failure
from faults.rig.waiting import until

SCRIPT = bytes([0, 20, *range(20)])


def test_the_static_backup_recovers_it_to_the_sweep_address(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup)
    opened = [Channel(cluster, close_script=SCRIPT), Channel(cluster)]
    until(lambda: backup_of(cluster).read_text().count("\nchannel ") == len(opened), "the backup")
    copy = shutil.copy(backup_of(cluster), cluster.folder / "offsite")
    cluster.must("backup", "verify", copy)
    ruin = Ruin(cluster)
    outputs = [peer_closes(channel) for channel in opened]
    ruin.chain.mine(300)
    ruin.recover("--backup", copy)
    ruin.require_swept(outputs)


def test_the_ledger_books_as_swept_only_what_reached_the_sweep_address(cleanup: ExitStack) -> None:
    def allow(cluster: Cluster) -> None:
        for file in cluster.folder.glob("*/cluster.toml"):
            file.write_text('close_script_nodes = ["node"]\n' + file.read_text())

    cluster = Cluster(cleanup, edit=allow)
    channel = Channel(cluster, close_script=SCRIPT)
    terms = pb.CloseCooperativelyRequest(
        channel=channel.id,
        within_blocks=6,
        to_holder_sat=4_000_000,
        to_counterparty_sat=5_999_000,
        holder_script=SCRIPT,
        counterparty_script=PEER,
    )
    close = Tx([(channel.funding, 0xFFFFFFFF)], [(4_000_000, SCRIPT), (5_999_000, PEER)])
    cluster.chain.hand_to_miner(channel.complete(close, cluster.writer.close_cooperatively(terms)))
    cluster.chain.mine()

    def rows() -> list[Parsed]:
        done = cluster.command("ledger", "--from", str(FIRST_HEIGHT), "--json")
        return [row for row in map(json.loads, done.stdout.splitlines()) if row["channel"]]

    swept = sum(row["swept_sat"] for row in until(rows, "the close's row"))
    expect_failure("ledger-calls-a-close-script-swept", swept, right=0, today=4_000_000)
