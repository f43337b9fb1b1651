"""What became of a call that failed."""

from collections.abc import Iterator
from contextlib import contextmanager

import grpc

from quorumwatch.v1 import gateway_pb2 as pb


class Error(Exception):
    """A failed call, with its gRPC status code and, for a refusal, one of `pb.Cause`."""

    def __init__(self, code: grpc.StatusCode, details: str | None, cause: int = pb.CAUSE_UNSPECIFIED) -> None:
        super().__init__(details)
        self.code = code
        self.cause = cause


class Refused(Error):
    """Nothing changed."""


class StaleTicket(Refused):
    """The writer sends the step again with this ticket, unless its caller has given up."""

    def __init__(self, ticket: int) -> None:
        super().__init__(grpc.StatusCode.UNAVAILABLE, "the step's ticket is void", pb.CAUSE_STALE_TICKET)
        self.ticket = ticket


class Unknown(Error):
    """It may or may not have been saved. Send the same request again."""


class Closing(Error):
    """The channel takes no more updates."""


class Fenced(Error):
    """A newer writer has taken over. Stop this node."""


_KINDS: dict[object, type[Error]] = {"refused": Refused, "closing": Closing, "fenced": Fenced}
_CODES = {code.value[0]: code for code in grpc.StatusCode}
_CAUSES = dict(pb.Cause.items())


def of_call(failure: grpc.RpcError) -> Error:
    trailers = dict(tuple(failure.trailing_metadata() or ()))  # type: ignore[arg-type,var-annotated]
    cause = _CAUSES.get(trailers.get("quorumwatch-cause", ""), pb.CAUSE_UNSPECIFIED)
    if cause == pb.CAUSE_STALE_TICKET:
        return StaleTicket(int(trailers["quorumwatch-ticket"]))
    # A lost connection or a deadline carries no trailer, and proves nothing about the outcome.
    return _KINDS.get(trailers.get("quorumwatch-error"), Unknown)(failure.code(), failure.details(), cause)


def of_item(failure: pb.Failure) -> Error:
    if failure.cause == pb.CAUSE_STALE_TICKET:
        return StaleTicket(failure.ticket)
    return _KINDS.get(failure.kind, Unknown)(_CODES[failure.code], failure.message, failure.cause)


@contextmanager
def typed_errors() -> Iterator[None]:
    try:
        yield
    except grpc.RpcError as failure:
        raise of_call(failure) from None
