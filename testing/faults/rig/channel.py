"""One channel, in which the test plays both the node and its peer."""

import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from coincurve import PrivateKey
from quorumwatch import pb

from faults.rig import bolt3
from faults.rig.bolt3 import ANCHOR_SAT, OUT, Commitment, Htlc, point_of
from faults.rig.cluster import Cluster
from faults.rig.transaction import (
    ANYONE,
    PEER,
    SIGHASH_SINGLE_ANYONECANPAY,
    Outpoint,
    Tx,
    for_witness,
    p2wsh,
    sha256,
    sign,
)
from faults.rig.waiting import resent

BASEPOINTS = ("funding", "revocation", "payment", "delayed_payment", "htlc")


@dataclass(frozen=True)
class Fee:
    """A fee of which the node declares its part."""

    sat: int
    own: int


@dataclass
class Draft:
    """A step that is not yet saved, with the commitments that it holds."""

    step: pb.Step
    ours: Commitment | None = None
    theirs: Commitment | None = None
    new_offers: Sequence[Htlc] = ()


class Channel:
    """`ours` and `theirs` list each side's saved commitments by number. The peer has what is not `to_us`."""

    def __init__(
        self,
        cluster: Cluster,
        sat: int = 10_000_000,
        to_us: int = 4_000_000,
        *,
        our_delay: int = 144,
        their_delay: int = 144,
        we_fund: bool = False,
        limits: pb.ChannelLimits | None = None,
        their_dust_limit: int | None = None,
        close_script: bytes = b"",
        fund: Callable[[int, bytes], Outpoint] | None = None,
    ) -> None:
        """`fund` pays an amount to a script. Without it, the funding counts as confirmed long ago."""
        self.cluster, self.sat, self.we_fund = cluster, sat, we_fund
        self.our_delay, self.their_delay, self.limits = our_delay, their_delay, limits
        self.their_dust_limit, self.close_script = their_dust_limit, close_script
        keys = resent(cluster.writer.new_channel)
        self.id, self.node, self.next_point = keys.channel, keys.basepoints, keys.points[0]
        self.secrets = {name: os.urandom(32) for name in (*BASEPOINTS, "commitments")}
        self.peer = pb.Basepoints(**{name: point_of(self.secrets[name]) for name in BASEPOINTS})
        self.script = bolt3.funding_script(self.node.funding, self.peer.funding)
        self.funding = (fund or cluster.chain.coin)(sat, p2wsh(self.script))
        self.ours: list[Commitment] = []
        self.theirs: list[Commitment] = []
        # Of the last step that was saved, which the next one follows.
        self.seq: int | None = None
        # Our secrets that the cluster has handed out, by number.
        self.released: dict[int, bytes] = {}
        resent(lambda: self.update(to_us))

    def revocation(self, number: int) -> pb.Revocation:
        """The peer's."""
        secret = bolt3.commitment_secret(self.secrets["commitments"], number)
        return pb.Revocation(number=number, secret=secret)

    def _htlc_secret(self, point: bytes) -> bytes:
        return PrivateKey(self.secrets["htlc"]).add(sha256(point + self.peer.htlc)).secret

    def _terms(self, number: int, to_us: int, htlcs: Sequence[Htlc], fee: int | Fee | None) -> pb.Commitment:
        own = fee.own if isinstance(fee, Fee) else None
        fee = fee.sat if isinstance(fee, Fee) else fee or (1124 + 172 * len(htlcs)) // 2
        return pb.Commitment(
            number=number,
            to_holder_sat=to_us,
            to_counterparty_sat=self.sat - to_us - fee - 2 * ANCHOR_SAT - sum(htlc.sat for htlc in htlcs),
            fee_sat=fee,
            own_fee_sat=own,
            htlcs=[htlc.listed() for htlc in htlcs],
        )

    def _build(self, is_ours: bool, terms: pb.Commitment, point: bytes, htlcs: Sequence[Htlc]) -> Commitment:
        sides = [(self.node, terms.to_holder_sat), (self.peer, terms.to_counterparty_sat)]
        (owner, to_owner), (other, to_other) = sides if is_ours else reversed(sides)
        revocation = bolt3.revocation_key(other.revocation, point)
        delay = self.our_delay if is_ours else self.their_delay
        delayed = bolt3.delayed_script(revocation, delay, bolt3.derived_key(owner.delayed_payment, point))
        htlc_keys = [bolt3.derived_key(side.htlc, point) for side in (owner, other)]
        rows: list[tuple[int, bytes, Htlc | None]] = [
            (
                htlc.sat,
                bolt3.htlc_script(htlc, (htlc.direction == OUT) == is_ours, revocation, *htlc_keys),
                htlc,
            )
            for htlc in htlcs
        ]
        rows += [(to_owner, delayed, None), (to_other, bolt3.to_remote_script(other), None)]
        rows += [(ANCHOR_SAT, bolt3.anchor_script(side), None) for side in (owner, other)]
        rows.sort(key=lambda row: (row[0], p2wsh(row[1]), row[2].expiry if row[2] else 0))
        funder, fundee = (self.node, self.peer) if self.we_fund else (self.peer, self.node)
        obscured = terms.number ^ int.from_bytes(sha256(funder.payment + fundee.payment)[-6:])
        tx = Tx(
            [(self.funding, 0x80 << 24 | obscured >> 24)],
            [(sat, p2wsh(script)) for sat, script, _ in rows],
            0x20 << 24 | obscured & 0xFFFFFF,
        )
        places = {htlc: (index, script) for index, (_, script, htlc) in enumerate(rows) if htlc}
        return Commitment(tx, point, delayed, places)

    def _peer_signs(self, tx: Tx) -> bytes:
        return sign(self.secrets["funding"], tx.sighash(0, self.script, self.sat))

    def our_step(self, to_us: int, htlcs: Sequence[Htlc] = (), fee: int | Fee | None = None) -> Draft:
        """For the peer's `commitment_signed`."""
        terms = self._terms(len(self.ours), to_us, htlcs, fee)
        ours = self._build(True, terms, self.next_point, htlcs)
        signatures = pb.Signatures(commitment=self._peer_signs(ours.tx))
        for htlc, (_, script) in ours.htlcs.items():
            second_stage = ours.second_stage(htlc, htlc.direction == OUT)
            sighash = second_stage.sighash(0, script, htlc.sat, SIGHASH_SINGLE_ANYONECANPAY)
            signatures.htlcs.append(sign(self._htlc_secret(ours.point), sighash))
        holder = pb.HolderCommitment(commitment=terms, counterparty_signatures=signatures)
        return Draft(pb.Step(holder=holder), ours=ours)

    def their_step(self, to_us: int, htlcs: Sequence[Htlc] = (), fee: int | Fee | None = None) -> Draft:
        """For our `commitment_signed`."""
        number = len(self.theirs)
        terms = self._terms(number, to_us, htlcs, fee)
        theirs = self._build(False, terms, point_of(self.revocation(number).secret), htlcs)
        step = pb.Step(counterparty=pb.CounterpartyCommitment(commitment=terms, point=theirs.point))
        if number >= 2:
            step.revocation.CopyFrom(self.revocation(number - 2))
        return Draft(step, theirs=theirs)

    def joint_step(self, to_us: int, htlcs: Sequence[Htlc] = (), fee: int | Fee | None = None) -> Draft:
        """Moves both commitments. The first one opens the channel."""
        ours, theirs = self.our_step(to_us, htlcs, fee), self.their_step(to_us, htlcs, fee)
        ours.step.MergeFrom(theirs.step)
        if not self.ours:
            params = pb.ChannelParams(
                funding=pb.Funding(txid=self.funding[0], vout=self.funding[1], value_sat=self.sat),
                holder_is_funder=self.we_fund,
                holder=pb.Party(keys=self.node, to_self_delay=self.our_delay),
                counterparty=pb.Party(keys=self.peer, to_self_delay=self.their_delay),
                limits=self.limits,
                close_script=self.close_script,
            )
            ours.step.open.CopyFrom(params)
        return Draft(ours.step, ours.ours, theirs.theirs)

    def save(self, draft: Draft) -> pb.Saved:
        saved = self.cluster.writer.update(
            self.id,
            draft.step,
            follows=self.seq,
            new_offers=[htlc.listed() for htlc in draft.new_offers],
            counterparty_dust_limit_sat=self.their_dust_limit if self.seq is None else None,
        )
        self.seq = saved.seq
        if saved.HasField("revocation"):
            self.released[saved.revocation.number] = saved.revocation.secret
        if draft.ours:
            self.next_point = saved.next_point
            self.ours.append(draft.ours)
        if draft.theirs:
            draft.theirs.signatures = saved.signatures
            self.complete(draft.theirs.tx, saved.signatures.commitment)
            self.theirs.append(draft.theirs)
        return saved

    def read(self) -> pb.Channel:
        """As a node does after a restart: the next step follows what this shows."""
        shown = self.cluster.writer.read(self.id)
        self.seq = shown.seq
        return shown

    def move_ours(self, to_us: int, htlcs: Sequence[Htlc] = (), fee: int | Fee | None = None) -> pb.Saved:
        return self.save(self.our_step(to_us, htlcs, fee))

    def move_theirs(self, to_us: int, htlcs: Sequence[Htlc] = (), fee: int | Fee | None = None) -> pb.Saved:
        return self.save(self.their_step(to_us, htlcs, fee))

    def peer_revokes(self) -> None:
        """Its last commitment but one."""
        self.cluster.writer.save_facts(self.id, revocations=[self.revocation(len(self.theirs) - 2)])

    def update(self, to_us: int, htlcs: Sequence[Htlc] = (), fee: int | Fee | None = None) -> pb.Saved:
        """Moves both commitments in one step, and the peer revokes its old one."""
        saved = self.save(self.joint_step(to_us, htlcs, fee))
        if len(self.theirs) > 1:
            self.peer_revokes()
        return saved

    def save_preimages(self, *htlcs: Htlc) -> None:
        self.cluster.writer.save_facts(self.id, [htlc.preimage for htlc in htlcs])

    def complete(self, tx: Tx, our_signature: bytes) -> Tx:
        """Gives a spend of the funding output its witness."""
        both = sorted([(self.node.funding, our_signature), (self.peer.funding, self._peer_signs(tx))])
        tx.witness[0] = [b"", *(for_witness(signature) for _, signature in both), self.script]
        return tx

    def peer_takes(self, commitment: Commitment, htlc: Htlc, fee: int = 5_000, padding: int = 0) -> Tx:
        """The peer's spend of an HTLC: of ours by preimage, or of its own after the expiry. `padding` adds outputs."""
        script, is_theirs = commitment.htlcs[htlc][1], commitment in self.theirs
        shown = htlc.preimage if htlc.direction == OUT else b""
        tx = commitment.second_stage(htlc, is_timeout=not shown)
        if not is_theirs:
            tx.outputs = [(htlc.sat, PEER)]
        tx.inputs.append((self.cluster.chain.coin(fee + 10_000 + 330 * padding, PEER), 1 << 31))
        tx.outputs += [(10_000, PEER)] + [(330, PEER)] * padding
        signature = sign(self._htlc_secret(commitment.point), tx.sighash(0, script, htlc.sat))
        stack = [for_witness(signature), shown, script]
        if is_theirs:
            ours = commitment.signatures.htlcs[list(commitment.htlcs).index(htlc)]
            stack = [b"", for_witness(ours, SIGHASH_SINGLE_ANYONECANPAY), *stack]
        tx.witness = {0: stack, 1: [ANYONE]}
        return tx

    @property
    def our_anchor(self) -> Outpoint:
        """On our newest commitment."""
        return self.ours[-1].find(bolt3.anchor_script(self.node))

    @property
    def phase(self) -> pb.Phase.ValueType:
        return self.cluster.writer.read(self.id).phase

    def revoked_and_sent(self) -> list[int]:
        """Our commitments that a replica has submitted although their secrets were released."""
        sent = {tx.id for tx in self.cluster.chain.submitted()}
        newest = max(self.released, default=-1)
        return [number for number in range(newest + 1) if self.ours[number].tx.id in sent]
