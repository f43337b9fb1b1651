"""Tickets show the gateway that a step is no late copy. Callers never see them."""

from typing import TypeVar

from quorumwatch._errors import StaleTicket
from quorumwatch.v1 import gateway_pb2 as pb

Answer = TypeVar("Answer", pb.Saved, pb.Channel)


class Tickets:
    """Needs no lock: a race between threads leaves an older ticket, which costs a step one more round trip."""

    def __init__(self) -> None:
        self.newest = 0

    def take_from(self, answer: Answer) -> Answer:
        self.newest = max(self.newest, answer.ticket)
        answer.ClearField("ticket")
        return answer

    def renew(self, refusal: StaleTicket) -> None:
        # A gateway that has restarted may count from lower down.
        self.newest = refusal.ticket
