"""A client for `quorumwatch gateway`. The messages in `pb` are documented in gateway.proto."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import grpc

from quorumwatch.v1 import gateway_pb2 as pb
from quorumwatch.v1.gateway_pb2_grpc import GatewayStub

__all__ = ["Closing", "Error", "Fenced", "Refused", "Unknown", "Writer", "connect", "pb"]

Message = TypeVar("Message")


class Error(Exception):
    """A failed call, with its gRPC status code and, for a refusal, one of `pb.Cause`."""

    def __init__(self, code: grpc.StatusCode, details: str | None, cause: int = pb.CAUSE_UNSPECIFIED) -> None:
        super().__init__(details)
        self.code = code
        self.cause = cause


class Refused(Error):
    """Nothing changed."""


class Unknown(Error):
    """It may or may not have been saved. Send the same request again."""


class Closing(Error):
    """The channel takes no more updates."""


class Fenced(Error):
    """A newer writer has taken over. Stop this node."""


def _error(failure: grpc.RpcError) -> Error:
    kinds: dict[object, type[Error]] = {"refused": Refused, "closing": Closing, "fenced": Fenced}
    trailers = dict(failure.trailing_metadata() or ())  # type: ignore[arg-type,var-annotated]
    cause = dict(pb.Cause.items()).get(trailers.get("quorumwatch-cause", ""), pb.CAUSE_UNSPECIFIED)
    # A lost connection or a deadline carries no trailer, and proves nothing about the outcome.
    return kinds.get(trailers.get("quorumwatch-error"), Unknown)(failure.code(), failure.details(), cause)


def connect(address: str, bundle: Path) -> grpc.Channel:
    """A mutual TLS channel to the gateway at host:port, with the keys in the node's bundle."""
    identity = (bundle / "identity.pem").read_bytes()
    credentials = grpc.ssl_channel_credentials((bundle / "trusted.pem").read_bytes(), identity, identity)
    options = [
        # Certificates name roles, not hosts.
        ("grpc.ssl_target_name_override", "node.quorumwatch"),
        # The default back-off would keep a node waiting long after its gateway has restarted.
        ("grpc.initial_reconnect_backoff_ms", 100),
        ("grpc.max_reconnect_backoff_ms", 500),
        # A gateway whose host has lost power closes nothing, and a stream of events would wait for ever.
        ("grpc.keepalive_time_ms", 10_000),
        ("grpc.keepalive_timeout_ms", 20_000),
        ("grpc.http2.ping_timeout_ms", 20_000),
        ("grpc.keepalive_permit_without_calls", 1),
        ("grpc.http2.max_pings_without_data", 0),
    ]
    return grpc.secure_channel(address, credentials, options)


@contextmanager
def _typed_errors() -> Iterator[None]:
    try:
        yield
    except grpc.RpcError as failure:
        raise _error(failure) from None


def _stream(messages: Iterable[Message]) -> Iterator[Message]:
    with _typed_errors():
        yield from messages


class Writer:
    """The node's side of the cluster. Safe to share among threads; use one at a time for each channel."""

    def __init__(self, channel: grpc.Channel, timeout: float = 30.0) -> None:
        self._stub = GatewayStub(channel)
        self._timeout = timeout

    @_typed_errors()
    def settings(self) -> pb.Settings:
        """The sweep script, and the limits to hold peers to."""
        return self._stub.GetSettings(pb.GetSettingsRequest(), self._timeout)

    @_typed_errors()
    def new_channel(self) -> pb.Keys:
        return self._stub.NewChannel(pb.NewChannelRequest(), self._timeout)

    @_typed_errors()
    def keys(self, channel: int, first_point: int = 0, point_count: int = 2) -> pb.Keys:
        request = pb.GetKeysRequest(channel=channel, first_point=first_point, point_count=point_count)
        return self._stub.GetKeys(request, self._timeout)

    @_typed_errors()
    def update(self, channel: int, step: pb.Step, follows: int | None = None) -> pb.Saved:
        """Saves a step, and returns what may now go to the peer. A step with `open` opens the channel.

        `follows` is the `seq` that the step was built on. With it, a request that is held up undoes nothing.
        """
        return self._stub.Update(pb.UpdateRequest(channel=channel, step=step, follows=follows), self._timeout)

    @_typed_errors()
    def may_forward(self, htlcs: Iterable[pb.Htlc] = ()) -> None:
        """Raises `Refused` if the cluster could not defend these offered HTLCs on chain."""
        self._stub.MayForward(pb.MayForwardRequest(htlcs=htlcs), self._timeout)

    @_typed_errors()
    def save_facts(
        self, channel: int, preimages: Iterable[bytes] = (), revocations: Iterable[pb.Revocation] = ()
    ) -> pb.SaveFactsResponse:
        """Saves them on a majority. The answer names the preimages that unlock no HTLC of the channel."""
        request = pb.SaveFactsRequest(channel=channel, preimages=preimages, revocations=revocations)
        return self._stub.SaveFacts(request, self._timeout)

    @_typed_errors()
    def check_secret(self, channel: int, revocation: pb.Revocation) -> pb.CheckSecretResponse:
        """Shows the cluster our own secret from a peer's `channel_reestablish`, in case it has lost updates."""
        return self._stub.CheckSecret(
            pb.CheckSecretRequest(channel=channel, revocation=revocation), self._timeout
        )

    @_typed_errors()
    def read(self, channel: int) -> pb.Channel:
        return self._stub.Read(pb.ReadRequest(channel=channel), self._timeout)

    @_typed_errors()
    def close(self, channel: int, within_blocks: int = 6) -> pb.CloseResponse:
        return self._stub.Close(pb.CloseRequest(channel=channel, within_blocks=within_blocks), self._timeout)

    @_typed_errors()
    def close_cooperatively(self, request: pb.CloseCooperativelyRequest) -> bytes:
        """Freezes the channel, and returns the node's signature on the closing transaction."""
        return self._stub.CloseCooperatively(request, self._timeout).signature

    @_typed_errors()
    def sign_announcement(self, channel: int, announcement: bytes) -> bytes:
        """The funding key's signature on the 174 bytes that follow a channel_announcement's signatures."""
        request = pb.SignAnnouncementRequest(channel=channel, announcement=announcement)
        return self._stub.SignAnnouncement(request, self._timeout).signature

    @_typed_errors()
    def status(self) -> pb.ClusterStatus:
        return self._stub.GetStatus(pb.GetStatusRequest(), self._timeout)

    def channels(self) -> Iterator[pb.ChannelBrief]:
        """Every channel, or an error. It has no deadline, since it lasts as long as its reader takes."""
        return _stream(self._stub.List(pb.ListRequest()))

    def events(self, timeout: float | None = None) -> Iterator[pb.Event]:
        """Subscribes at once, and follows events until the timeout, or for ever."""
        return _stream(self._stub.Events(pb.EventsRequest(), timeout))
