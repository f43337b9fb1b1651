"""Works out when an HTLC was a reason to close its channel."""

import math

from audit.record import Record

# An HTLC that we offered calls for a close this many blocks after its expiry. One that we received never does in
# a replay, whose node hands over preimages only once a channel is closing.
OFFERED_GRACE = 2
# Updates may still settle an HTLC for this long after it has led a replica to close the channel.
RACE_MS = 3000.0
# The node saves their revocation as soon as an update is answered, but the record does not say when that was
# done. It is taken as done once one writer has had a trusted majority for this long.
SETTLE_MS = 2000.0


def htlc_due(record: Record, ch: int, t: float) -> bool:
    """Whether an HTLC can have called for the channel to be closed by `t`.

    Without `stake` the record cannot say no.
    """
    sent = [line for line in record.updates(ch) if "stake" in line or line["result"] == "saved"]
    saved = [line["done"] for line in sent if line["result"] == "saved" and line["done"] <= t]
    for index, line in enumerate(sent[: len(saved) + 1]):
        due = line.get("stake", {"offered_expiry": 0}).get("offered_expiry", math.inf) + OFFERED_GRACE
        if due > record.height_at(t):
            continue
        gone = min(t, _revoked_by(record, ch, saved[index + 1 : index + 3]))
        if due <= record.height_at(gone) and not (saved and gone < saved[-1] - RACE_MS):
            return True
    return False


def _revoked_by(record: Record, ch: int, answers: list[float]) -> float:
    """When both sides had revoked a state, given when the updates after it were answered."""
    if not answers:
        return math.inf
    writers = record.writer_spells[record.node_of(ch)]
    spells = ((max(start, answers[0]) + SETTLE_MS, end) for start, end in writers)
    as_fact = next((settled for settled, end in spells if settled <= end), math.inf)
    # The second update after a state carries its revocation.
    return min([as_fact, *answers[1:]])
