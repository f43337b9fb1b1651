"""A client for `quorumwatch gateway`. The messages in `pb` are documented in gateway.proto."""

import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import grpc

from quorumwatch._connection import credentials, options
from quorumwatch._errors import Closing, Error, Fenced, Refused, StaleTicket, Unknown, typed_errors
from quorumwatch._tickets import Tickets
from quorumwatch.v1 import gateway_pb2 as pb
from quorumwatch.v1.gateway_pb2_grpc import GatewayStub

__all__ = ["Closing", "Error", "Fenced", "Refused", "Unknown", "Writer", "connect", "pb"]

Message = TypeVar("Message")


def connect(address: str, bundle: Path) -> grpc.Channel:
    """A mutual TLS channel to the gateway at host:port, with the keys in the node's bundle."""
    return grpc.secure_channel(address, credentials(bundle), options(bundle))


def _stream(messages: Iterable[Message]) -> Iterator[Message]:
    with typed_errors():
        yield from messages


class Writer:
    """The node's side of the cluster. Safe to share among threads; use one at a time for each channel."""

    def __init__(self, channel: grpc.Channel, timeout: float = 30.0) -> None:
        self._stub = GatewayStub(channel)
        self._timeout = timeout
        self._tickets = Tickets()

    @typed_errors()
    def settings(self, funding_sat: int | None = None) -> pb.Settings:
        """The sweep script, and the limits to hold peers to. With `funding_sat`, also those for a new channel."""
        request = pb.GetSettingsRequest(funding_sat=funding_sat)
        return self._stub.GetSettings(request, self._timeout)

    @typed_errors()
    def new_channel(self) -> pb.Keys:
        return self._stub.NewChannel(pb.NewChannelRequest(), self._timeout)

    @typed_errors()
    def keys(self, channel: int, first_point: int = 0, point_count: int = 2) -> pb.Keys:
        request = pb.GetKeysRequest(channel=channel, first_point=first_point, point_count=point_count)
        return self._stub.GetKeys(request, self._timeout)

    def update(
        self,
        channel: int,
        step: pb.Step,
        follows: int | None = None,
        *,
        new_offers: Iterable[pb.Htlc] = (),
        counterparty_dust_limit_sat: int | None = None,
    ) -> pb.Saved:
        """Saves a step, and returns what may now go to the peer. A step with `open` opens the channel.

        `follows` is the `seq` that the step was built on. Only with it can a step replace a commitment.
        `new_offers` are the HTLCs that the node first offers with it. An opening gives the peer's dust limit.
        """
        request = pb.UpdateRequest(
            channel=channel,
            step=step,
            follows=follows,
            ticket=self._tickets.newest,
            new_offers=new_offers,
            counterparty_dust_limit_sat=counterparty_dust_limit_sat,
        )
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                with typed_errors():
                    return self._tickets.take_from(self._stub.Update(request, deadline - time.monotonic()))
            except StaleTicket as refusal:
                self._tickets.renew(refusal)
                request.ticket = refusal.ticket

    @typed_errors()
    def may_forward(self, htlcs: Iterable[pb.Htlc] = ()) -> None:
        """Raises `Refused` if the cluster could not defend these offered HTLCs on chain."""
        self._stub.MayForward(pb.MayForwardRequest(htlcs=htlcs), self._timeout)

    @typed_errors()
    def may_settle(self, htlcs: Iterable[pb.Htlc] = ()) -> None:
        """Raises `Refused` if the cluster could not collect these received HTLCs of a payment on chain."""
        self._stub.MaySettle(pb.MaySettleRequest(htlcs=htlcs), self._timeout)

    @typed_errors()
    def set_tip(self, height: int, block_time: int) -> None:
        """Tells the node's best block and its header's time. Offers go by it while no replica has the chain."""
        self._stub.SetTip(pb.SetTipRequest(height=height, block_time=block_time), self._timeout)

    @typed_errors()
    def save_facts(
        self, channel: int, preimages: Iterable[bytes] = (), revocations: Iterable[pb.Revocation] = ()
    ) -> pb.SaveFactsResponse:
        """Saves them on a majority. The answer names the preimages that unlock no HTLC of the channel."""
        request = pb.SaveFactsRequest(channel=channel, preimages=preimages, revocations=revocations)
        return self._stub.SaveFacts(request, self._timeout)

    @typed_errors()
    def check_secret(self, channel: int, revocation: pb.Revocation) -> pb.CheckSecretResponse:
        """Shows the cluster our own secret from a peer's `channel_reestablish`, in case it has lost updates."""
        return self._stub.CheckSecret(
            pb.CheckSecretRequest(channel=channel, revocation=revocation), self._timeout
        )

    @typed_errors()
    def read(self, channel: int) -> pb.Channel:
        return self._tickets.take_from(self._stub.Read(pb.ReadRequest(channel=channel), self._timeout))

    @typed_errors()
    def close(self, channel: int, within_blocks: int = 6, *, is_unordered: bool = False) -> pb.CloseResponse:
        """Set `is_unordered` if the peer has brought the close about, so that it costs no more than it saves."""
        request = pb.CloseRequest(channel=channel, within_blocks=within_blocks, is_unordered=is_unordered)
        return self._stub.Close(request, self._timeout)

    @typed_errors()
    def close_cooperatively(self, request: pb.CloseCooperativelyRequest) -> bytes:
        """Freezes the channel, and returns the node's signature on the closing transaction."""
        return self._stub.CloseCooperatively(request, self._timeout).signature

    @typed_errors()
    def name_peer(self, channel: int, peer: str) -> None:
        """Notes in the static backup whom to ask for a close if the cluster is lost."""
        self._stub.NamePeer(pb.NamePeerRequest(channel=channel, peer=peer), self._timeout)

    @typed_errors()
    def sign_announcement(self, channel: int, announcement: bytes) -> bytes:
        """The funding key's signature on the 174 bytes that follow a channel_announcement's signatures."""
        request = pb.SignAnnouncementRequest(channel=channel, announcement=announcement)
        return self._stub.SignAnnouncement(request, self._timeout).signature

    @typed_errors()
    def status(self) -> pb.ClusterStatus:
        return self._stub.GetStatus(pb.GetStatusRequest(), self._timeout)

    def channels(self) -> Iterator[pb.ChannelBrief]:
        """Every channel, or an error. It has no deadline, since it lasts as long as its reader takes."""
        return _stream(self._stub.List(pb.ListRequest()))

    def events(self, timeout: float | None = None) -> Iterator[pb.Event]:
        """Subscribes at once, and follows events until the timeout, or for ever."""
        return _stream(self._stub.Events(pb.EventsRequest(), timeout))
