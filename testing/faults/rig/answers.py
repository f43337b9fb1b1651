"""Checks a record of what clients asked and were told about steps. It knows nothing of how the cluster works."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Literal

# A step that is `refused` can be saved only by a later call. One that is `turned away` was not saved by this call.
# A read has `shown` the newest step, and no other is saved without a later call. A list has only `listed` it.
Outcome = Literal["saved", "unknown", "refused", "turned away", "shown", "listed"]


@dataclass(frozen=True)
class Call:
    channel: int
    began: float
    ended: float
    outcome: Outcome
    # The step's place in its channel, and a number that no other step has.
    seq: int
    step: int


def untrue_answers(record: Iterable[Call]) -> Iterator[str]:
    channels: defaultdict[int, list[Call]] = defaultdict(list)
    for call in record:
        channels[call.channel].append(call)
    for calls in channels.values():
        claims = [call for call in calls if call.outcome in ("saved", "shown", "listed")]
        for claim in claims:
            yield from _contradictions(claim, claims)
            yield from _denials(claim, calls)


def _contradictions(claim: Call, claims: list[Call]) -> Iterator[str]:
    for other in claims:
        if (other.seq == claim.seq) != (other.step == claim.step):
            yield f"two histories: {claim} and {other}"
        if other.outcome != "saved" and other.began > claim.ended and other.seq < claim.seq:
            yield f"a saved step is missing: {claim}, then {other}"


def _denials(claim: Call, calls: list[Call]) -> Iterator[str]:
    sends = [call for call in calls if call.step == claim.step and call.outcome in ("saved", "unknown")]
    sends = [send for send in sends if send.began < claim.ended]
    if not sends:
        yield f"no call can have saved it: {claim}"
    for call in calls:
        is_denial = call.outcome == "shown" and call.seq < claim.seq
        is_denial |= call.outcome == "refused" and call.step == claim.step
        if is_denial and sends and all(send.ended < call.began for send in sends):
            yield f"a step was saved behind the node's back: {call}, then {claim}"
