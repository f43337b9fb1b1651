"""Of a channel between two nodes, each end's story "shows only its own outputs".

Two nodes of one cluster close their channel cooperatively. All of its money is still the funder's, so the
close has one output. Each end must report what it was paid, also after pruning, so the two add up to what
reached the sweep address.
"""

from collections.abc import Sequence

from quorumwatch import pb

from faults.rig import bolt3
from faults.rig.bolt3 import ANCHOR_SAT, Htlc
from faults.rig.both_ends import FUNDEE, FUNDER, BothEnds
from faults.rig.cluster import SWEEP, Cluster
from faults.rig.transaction import Tx, for_witness
from faults.rig.verdict import expect_wrong, require
from faults.rig.waiting import until

FEE = 1_000


class NeverUsed(BothEnds):
    """The fundee has no balance, and so no anchor."""

    def _terms(self, end: int, to_fundee: int, htlcs: Sequence[Htlc]) -> pb.Commitment:
        balances = [self.sat - FEE - ANCHOR_SAT, 0]
        return pb.Commitment(
            number=self.number,
            to_holder_sat=balances[end],
            to_counterparty_sat=balances[1 - end],
            fee_sat=FEE,
        )


def close_and_judge(cluster: Cluster, channel: BothEnds, to_fundee: int) -> None:
    paid, signatures = [channel.sat - to_fundee - FEE, to_fundee], {}
    for end in (FUNDER, FUNDEE):
        request = pb.CloseCooperativelyRequest(
            channel=channel.keys[end].channel,
            to_holder_sat=paid[end],
            to_counterparty_sat=paid[1 - end],
            holder_script=SWEEP,
            counterparty_script=SWEEP,
            within_blocks=6,
        )
        signatures[channel.keys[end].basepoints.funding] = channel.nodes[end].writer.close_cooperatively(
            request
        )
    close = Tx([(channel.funding, 0xFFFFFFFF)], [(sat, SWEEP) for sat in sorted(paid) if sat])
    in_order = [for_witness(signatures[key]) for key in sorted(signatures)]
    close.witness[0] = [b"", *in_order, bolt3.funding_script(*signatures)]
    cluster.chain.relay(close)

    def read(end: int, phase: pb.Phase.ValueType) -> pb.Channel | None:
        shown = channel.nodes[end].writer.read(channel.keys[end].channel)
        return shown if shown.phase == phase and shown.close.spent.txid == close.id else None

    swept = []
    for blocks, phase in ((7, pb.PHASE_FROZEN), (110, pb.PHASE_CLOSED)):
        cluster.mine(blocks)
        ends = [until(lambda: read(end, phase), "the close") for end in (FUNDER, FUNDEE)]  # noqa: B023
        swept.append([shown.close.swept_sat for shown in ends])
    require(
        swept == [paid, paid], f"the ends were paid {paid}, and show {swept[0]}, then {swept[1]} once pruned"
    )


def test_an_end_with_no_balance_has_swept_nothing(cluster: Cluster) -> None:
    with expect_wrong("empty-end-shows-others-sweep", today="show \\[9999000, 9999000\\]"):
        close_and_judge(cluster, NeverUsed(cluster, cluster.add_node("paris")), 0)
