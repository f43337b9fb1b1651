"""The promises by name, and what a check found about each."""

from collections import Counter, defaultdict
from enum import Enum

EXAMPLES_SHOWN = 5
STALLS_SHOWN = 30


class Promise(Enum):
    SECRETS = "released secrets form a BOLT 3 chain, and each belongs to one channel"
    ORDER = "states are saved in order, with no gap"
    MAJORITY_SAVES = "only a trusted majority saves or freezes"
    KEPT = "nothing saved is lost"
    ANSWERED = "a connected majority finishes all work, and refuses nothing valid"
    SERVES = "a connected majority with current disks keeps saving"
    CLOSING_FINAL = "a closing channel takes no more updates"
    NOT_REVOKED = "no replica submits a revoked state"
    ONE_STATE = "replicas submit one state of a channel, and only one that the node sent"
    MAJORITY_SENDS = "a minority broadcasts nothing"
    NOT_NEEDLESS = "nothing closes without a request or an HTLC that is due"
    PUNISHED = "a cheat is answered within 3 blocks, on every output that is worth its fee"
    CLOSED = "closes confirm in time"
    PAID = "our money goes to the operator"
    BUDGET = "a penalty pays no more than its budget"
    CARRIED_OUT = "a channel that was reported closing is closed"
    ALARMS = "an alarm about an unknown close or fee coins is true"
    PLACED = "a pool places, repairs and retires its replicas by itself"
    ONE_WRITER = "an earlier writer gets nothing for a request sent after a later one connected"
    ONE_VERSION = "a stale or second node gets nothing for a number that is behind"
    REFUSED = "a refused request changed nothing"
    REPEATABLE = "a step that is sent again gets the same answer"
    FENCED_FINAL = "a fenced writer stays fenced"
    ROLES = "only the node's certificate can update"


class Findings:
    def __init__(self) -> None:
        self.checked: Counter[Promise] = Counter()
        self.broken: dict[Promise, list[str]] = defaultdict(list)
        # Work waited beside a connected majority. If safety needed that or it was brief, no promise is broken.
        self.stalled: dict[Promise, list[str]] = defaultdict(list)
        self.figures: dict[str, object] = {}

    def holds(self, promise: Promise, condition: bool, *evidence: object) -> None:
        self.checked[promise] += 1
        if not condition:
            self.broken[promise].append(" ".join(map(str, evidence)))

    def absorb(self, other: "Findings", label: str) -> None:
        self.checked += other.checked
        for ours, theirs in [(self.broken, other.broken), (self.stalled, other.stalled)]:
            for promise, lines in theirs.items():
                ours[promise] += [label + line for line in lines]
        self.figures |= {label + name: figure for name, figure in other.figures.items()}

    def __str__(self) -> str:
        lines = []
        for promise in filter(self.checked.__contains__, Promise):
            breaches, stalls = self.broken.get(promise, []), self.stalled.get(promise, [])
            verdict = (
                f"BROKEN {len(breaches)}" if breaches else f"stalled {len(stalls)}" if stalls else "kept"
            )
            lines.append(f"{verdict:<13}{self.checked[promise]:>9} checks  {promise.value}")
            lines += [f"    {breach}" for breach in breaches[:EXAMPLES_SHOWN]]
            lines += [f"    stall: {stall}" for stall in stalls[:STALLS_SHOWN]]
        return "\n".join([*lines, *(f"{name}: {value}" for name, value in self.figures.items())])
