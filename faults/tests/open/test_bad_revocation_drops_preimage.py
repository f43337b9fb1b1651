"""A revocation that fits nothing is refused "without costing the good facts beside it".

The node saves, in one call, the preimage of an HTLC that pays it and the secret of the peer's
`revoke_and_ack`. The peer has sent a false secret. The node does what docs/channel-rules.md says for that
refusal, and orders a forced close. The cluster must claim the HTLC.
"""

import os

from faults.rig.bolt3 import IN, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.scenes import claims_in_time, refusal
from faults.rig.verdict import expect_wrong, require


def facts_then_close(cluster: Cluster, is_false: bool) -> None:
    channel, htlc = Channel(cluster), Htlc(IN, 1_000_000, cluster.chain.height + 25)
    channel.move_ours(4_000_000, [htlc])
    channel.move_theirs(4_000_000, [htlc])
    channel.peer_revokes()
    channel.move_theirs(4_000_000, [htlc], fee=1_000)
    revocation = channel.revocation(1)
    if is_false:
        revocation.secret = os.urandom(32)
    cause = refusal(lambda: cluster.writer.save_facts(channel.id, [htlc.preimage], [revocation]))
    cluster.writer.close(channel.id)
    require(claims_in_time(channel, htlc), f"the call ended as {cause}, and the HTLC was never claimed")


def test_a_false_revocation_costs_no_preimage(cluster: Cluster) -> None:
    with expect_wrong(
        "bad-revocation-drops-preimage", today="CAUSE_SECRET_OFF_CHAIN, and the HTLC was never"
    ):
        facts_then_close(cluster, is_false=True)
