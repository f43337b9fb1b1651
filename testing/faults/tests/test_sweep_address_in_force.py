"""The script that GetSettings gives for `shutdown` is the one that a cooperative close must pay.

Replica 0 is cut off from the other replicas, and the gateway still reaches it. The operator changes the
sweep address on the other four, as docs/configuration.md says, so the new one is in force. A node that then
asks GetSettings and names that script in `shutdown`, which it can never change, must get its close signed.
"""

from contextlib import ExitStack

from quorumwatch import pb

from faults.rig.channel import Channel
from faults.rig.cluster import ALL, NODE, SWEEP_ADDRESS, Cluster
from faults.rig.scenes import refusal
from faults.rig.transaction import PEER, script_of
from faults.rig.verdict import require
from faults.rig.waiting import resent, until

AWAY = 0
NEW_ADDRESS = "bcrt1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qzf4jry"


def close_to(channel: Channel, script: bytes) -> str | None:
    request = pb.CloseCooperativelyRequest(
        channel=channel.id,
        to_holder_sat=4_000_000,
        to_counterparty_sat=5_999_000,
        holder_script=script,
        counterparty_script=PEER,
        within_blocks=6,
    )
    return refusal(lambda: resent(lambda: channel.cluster.writer.close_cooperatively(request)))


def test_the_settings_name_the_address_in_force(cleanup: ExitStack) -> None:
    cluster = Cluster(cleanup, linked=True)
    witness, channel = Channel(cluster), Channel(cluster)
    for (caller, replica), link in cluster.links.items():
        link.is_cut = caller != NODE and AWAY in (caller, replica)
    members: list[int | str] = [*(replica for replica in ALL if replica != AWAY), NODE, "operator"]
    for member in members:
        path = cluster.bundle(member) / "cluster.toml"
        path.write_text(path.read_text().replace(SWEEP_ADDRESS, NEW_ADDRESS))
        if isinstance(member, int):
            cluster.kill(member)
            cluster.start(member)
            until(lambda: sum(it.trusted for it in cluster.writer.status().replicas) == 5, "the restart")
    cluster.restart_gateway()
    until(lambda: close_to(witness, script_of(NEW_ADDRESS)) is None, "the new address to be in force")

    settings = resent(cluster.writer.settings)
    cause = close_to(channel, settings.sweep_script)
    require(
        cause is None, f"GetSettings gave {settings.sweep_address}, and a close to it is refused as {cause}"
    )
