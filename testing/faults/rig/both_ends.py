"""A channel between two of the cluster's nodes. Each signs for the other, so the test holds no key."""

from collections.abc import Sequence

from quorumwatch import pb

from faults.rig import bolt3
from faults.rig.bolt3 import ANCHOR_SAT, IN, OUT, Htlc
from faults.rig.cluster import Cluster
from faults.rig.transaction import p2wsh

FUNDER, FUNDEE = 0, 1


class BothEnds:
    def __init__(self, funder: Cluster, fundee: Cluster, sat: int = 10_000_000) -> None:
        self.nodes, self.sat, self.number = (funder, fundee), sat, 0
        self.keys = [node.writer.new_channel() for node in self.nodes]
        self.points = [keys.points[0] for keys in self.keys]
        self.seqs: list[int | None] = [None, None]
        self.released: list[list[pb.Revocation]] = [[], []]
        script = bolt3.funding_script(*(keys.basepoints.funding for keys in self.keys))
        self.funding = funder.chain.coin(sat, p2wsh(script))
        self.update(sat // 10)

    def update(self, to_fundee: int, htlcs: Sequence[Htlc] = ()) -> None:
        """Moves both commitments. The HTLCs' directions are the funder's."""
        theirs = self._sign(FUNDER, pb.Step(), to_fundee, htlcs)
        ours = self._sign(FUNDEE, self._holding(FUNDEE, theirs, to_fundee, htlcs), to_fundee, htlcs)
        self._save(FUNDER, self._holding(FUNDER, ours, to_fundee, htlcs))
        self.number += 1

    def _terms(self, end: int, to_fundee: int, htlcs: Sequence[Htlc]) -> pb.Commitment:
        fee = (1124 + 172 * len(htlcs)) // 2
        balances = [self.sat - to_fundee - fee - 2 * ANCHOR_SAT - sum(it.sat for it in htlcs), to_fundee]
        if end == FUNDEE:
            htlcs = [Htlc(IN if it.direction == OUT else OUT, it.sat, it.expiry, it.preimage) for it in htlcs]
        return pb.Commitment(
            number=self.number,
            to_holder_sat=balances[end],
            to_counterparty_sat=balances[1 - end],
            fee_sat=fee,
            htlcs=[htlc.listed() for htlc in htlcs],
        )

    def _holding(self, end: int, signatures: pb.Signatures, to_fundee: int, htlcs: Sequence[Htlc]) -> pb.Step:
        terms = self._terms(end, to_fundee, htlcs)
        return pb.Step(holder=pb.HolderCommitment(commitment=terms, counterparty_signatures=signatures))

    def _sign(self, end: int, step: pb.Step, to_fundee: int, htlcs: Sequence[Htlc]) -> pb.Signatures:
        terms = self._terms(end, to_fundee, htlcs)
        step.counterparty.CopyFrom(pb.CounterpartyCommitment(commitment=terms, point=self.points[1 - end]))
        if self.number >= 2:
            step.revocation.CopyFrom(self.released[1 - end][self.number - 2])
        if self.number == 0:
            parties = [pb.Party(keys=keys.basepoints, to_self_delay=144) for keys in self.keys]
            params = pb.ChannelParams(
                funding=pb.Funding(txid=self.funding[0], vout=self.funding[1], value_sat=self.sat),
                holder_is_funder=end == FUNDER,
                holder=parties[end],
                counterparty=parties[1 - end],
            )
            step.open.CopyFrom(params)
        return self._save(end, step).signatures

    def _save(self, end: int, step: pb.Step) -> pb.Saved:
        saved = self.nodes[end].writer.update(self.keys[end].channel, step, follows=self.seqs[end])
        self.seqs[end] = saved.seq
        if step.HasField("holder"):
            self.points[end] = saved.next_point
        if saved.HasField("revocation"):
            self.released[end].append(saved.revocation)
        return saved
