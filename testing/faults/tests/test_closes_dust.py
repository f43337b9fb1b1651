"""A peer's dust limit does not stand in the way of a cooperative close."""

from quorumwatch import pb

from faults.rig.bolt3 import ANCHOR_SAT
from faults.rig.channel import Channel
from faults.rig.cluster import SWEEP, Cluster
from faults.rig.scenes import refusal
from faults.rig.transaction import PEER
from faults.rig.verdict import require


def close_without_our_output(cluster: Cluster, ours: int) -> str | None:
    """The peer's dust limit is so high that its commitment trims our balance, and so does its close."""
    fee = 562
    channel = Channel(cluster)
    channel.move_ours(ours, fee=fee)
    trimmed = channel.their_step(0, fee=fee + ours)
    # Our anchor goes with our output.
    trimmed.step.counterparty.commitment.fee_sat += ANCHOR_SAT
    channel.save(trimmed)
    channel.peer_revokes()
    close = pb.CloseCooperativelyRequest(
        channel=channel.id,
        to_counterparty_sat=channel.sat - ours - fee,
        holder_script=SWEEP,
        counterparty_script=PEER,
        within_blocks=6,
    )
    return refusal(lambda: cluster.writer.close_cooperatively(close))


def test_a_balance_under_the_peers_dust_limit_may_be_trimmed_from_a_close(cluster: Cluster) -> None:
    assert close_without_our_output(cluster, 546) is None
    cause = close_without_our_output(cluster, 800)
    assert cause in (None, "CAUSE_CLOSING_UNDERPAYS")
    require(not cause, f"the close is refused as {cause}")
    assert close_without_our_output(cluster, 5_001) == "CAUSE_CLOSING_UNDERPAYS"
