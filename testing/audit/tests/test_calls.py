"""Each call that is added to a clean history of two writers must break exactly the promises named."""

import pytest

from audit.calls import judge
from audit.findings import Promise
from audit.record import Line


def call(t: float, op: str, number: int, result: str = "ok", **fields: object) -> Line:
    line: Line = {"op": op, "t": t, "done": t + 0.5, "result": result, "writer": 1, "ch": 7, "number": number}
    return line | {"version": 0, "seq": number, "signed": True, "verified": True, "answer": "a"} | fields


CLEAN = [
    call(0, "update", 0, writer=0),
    call(1, "update", 1, writer=0),
    call(2, "connect", 0),
    call(3, "update", 2),
    call(4, "update", 3, "refused", version=9),
]
CLOSED = call(5, "close", 2, closing=True)
SENT = call(9, "broadcast", 2)


@pytest.mark.parametrize(
    ("added", "expected"),
    [
        ([], set()),
        ([call(5, "update", 3, "unknown"), call(6, "read", 3)], set()),
        ([call(5, "update", 3, writer=0)], {Promise.ONE_WRITER}),
        ([call(5, "update", 3, "fenced"), call(6, "update", 3)], {Promise.FENCED_FINAL}),
        ([call(5, "update", 1, version=5, seq=3)], {Promise.ONE_VERSION}),
        ([call(5, "update", 4, seq=3)], {Promise.ORDER}),
        ([call(5, "update", 3, signed=False)], {Promise.ORDER}),
        ([call(5, "update", 3, verified=False)], {Promise.SECRETS}),
        ([call(5, "update", 2, answer="b")], {Promise.REPEATABLE}),
        ([call(5, "read", 1)], {Promise.KEPT}),
        ([call(5, "read", 3, version=9)], {Promise.REFUSED}),
        ([call(5, "update", 3, seq=4)], {Promise.REFUSED}),
        ([call(5, "close", 2, "refused"), call(6, "update", 3, "closing"), SENT], {Promise.REFUSED}),
        ([call(5, "close", 2, "unknown"), call(6, "update", 3, "closing")], {Promise.CARRIED_OUT}),
        ([CLOSED, SENT, call(6, "read", 2, closing=False)], {Promise.CLOSING_FINAL}),
        ([call(5, "read", 2, writer=0)], {Promise.ONE_WRITER}),
        ([CLOSED | {"writer": 0}, SENT], {Promise.ONE_WRITER}),
        ([call(5, "load", 0, writer=0)], {Promise.ONE_WRITER}),
        ([CLOSED, SENT, call(6, "update", 3)], {Promise.CLOSING_FINAL, Promise.NOT_REVOKED}),
        ([CLOSED, call(6, "broadcast", 3)], {Promise.ONE_STATE}),
        ([call(5, "broadcast", 1)], {Promise.NOT_REVOKED}),
        ([call(5, "wrong_role", 3)], {Promise.ROLES}),
    ],
)
def test_an_added_call(added: list[Line], expected: set[Promise]) -> None:
    assert set(judge(CLEAN + added).broken) == expected
