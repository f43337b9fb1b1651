"""The calls of `quorumwatch.Writer` for asyncio. Steps and facts go out in batches, in each channel's order."""

from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Iterable
from pathlib import Path
from typing import TypeVar

import grpc

from quorumwatch._connection import credentials, options
from quorumwatch._errors import typed_errors
from quorumwatch._order import Queues
from quorumwatch._tickets import Tickets
from quorumwatch.v1 import gateway_pb2 as pb
from quorumwatch.v1.gateway_pb2_grpc import GatewayStub

__all__ = ["Writer", "connect"]

Message = TypeVar("Message")


def connect(address: str, bundle: Path) -> grpc.aio.Channel:
    """A mutual TLS channel to the gateway at host:port. Call it in the event loop that will use it."""
    return grpc.aio.secure_channel(address, credentials(bundle), options(bundle))


async def _call(call: Awaitable[Message]) -> Message:
    with typed_errors():
        return await call


async def _stream(messages: AsyncIterable[Message]) -> AsyncIterator[Message]:
    with typed_errors():
        async for message in messages:
            yield message


class Writer:
    """The node's side of the cluster, for any number of tasks in one event loop.

    A channel's steps and facts are saved one at a time, in the order in which their calls begin to run. A call
    may wait `timeout` seconds to be sent, and as long again for its answer.
    """

    def __init__(self, channel: grpc.aio.Channel, timeout: float = 30.0) -> None:
        self._stub = GatewayStub(channel)
        self._timeout = timeout
        self._tickets = Tickets()
        self._queues = Queues(self._stub, timeout, self._tickets)

    async def settings(self, funding_sat: int | None = None) -> pb.Settings:
        """The sweep script, and the limits to hold peers to. With `funding_sat`, also those for a new channel."""
        request = pb.GetSettingsRequest(funding_sat=funding_sat)
        return await _call(self._stub.GetSettings(request, timeout=self._timeout))

    async def new_channel(self) -> pb.Keys:
        return await _call(self._stub.NewChannel(pb.NewChannelRequest(), timeout=self._timeout))

    async def keys(self, channel: int, first_point: int = 0, point_count: int = 2) -> pb.Keys:
        request = pb.GetKeysRequest(channel=channel, first_point=first_point, point_count=point_count)
        return await _call(self._stub.GetKeys(request, timeout=self._timeout))

    async def update(
        self,
        channel: int,
        step: pb.Step,
        follows: int | None = None,
        *,
        new_offers: Iterable[pb.Htlc] = (),
        counterparty_dust_limit_sat: int | None = None,
    ) -> pb.Saved:
        """Saves a step, and returns what may now go to the peer. Its arguments are as for the blocking writer.

        If an earlier call of the channel fails while this one waits, it is refused without being sent. Treat a
        cancelled call as `Unknown`.
        """
        request = pb.UpdateRequest(
            channel=channel,
            step=step,
            follows=follows,
            new_offers=new_offers,
            counterparty_dust_limit_sat=counterparty_dust_limit_sat,
        )
        return await self._queues.submit(request, pb.Saved)

    async def may_forward(self, htlcs: Iterable[pb.Htlc] = ()) -> None:
        """Raises `Refused` if the cluster could not defend these offered HTLCs on chain."""
        await _call(self._stub.MayForward(pb.MayForwardRequest(htlcs=htlcs), timeout=self._timeout))

    async def may_settle(self, htlcs: Iterable[pb.Htlc] = ()) -> None:
        """Raises `Refused` if the cluster could not collect these received HTLCs of a payment on chain."""
        await _call(self._stub.MaySettle(pb.MaySettleRequest(htlcs=htlcs), timeout=self._timeout))

    async def set_tip(self, height: int, block_time: int) -> None:
        """Tells the node's best block and its header's time. Offers go by it while no replica has the chain."""
        request = pb.SetTipRequest(height=height, block_time=block_time)
        await _call(self._stub.SetTip(request, timeout=self._timeout))

    async def save_facts(
        self, channel: int, preimages: Iterable[bytes] = (), revocations: Iterable[pb.Revocation] = ()
    ) -> pb.SaveFactsResponse:
        """Saves them on a majority. The answer names the preimages that unlock no HTLC of the channel."""
        request = pb.SaveFactsRequest(channel=channel, preimages=preimages, revocations=revocations)
        return await self._queues.submit(request, pb.SaveFactsResponse)

    async def check_secret(self, channel: int, revocation: pb.Revocation) -> pb.CheckSecretResponse:
        """Shows the cluster our own secret from a peer's `channel_reestablish`, in case it has lost updates."""
        request = pb.CheckSecretRequest(channel=channel, revocation=revocation)
        return await _call(self._stub.CheckSecret(request, timeout=self._timeout))

    async def read(self, channel: int) -> pb.Channel:
        """The channel, once its earlier steps and facts have ended."""
        # A step that a read did not show must not be saved afterwards, so a read overtakes none.
        await self._queues.wait_for_earlier_calls(channel)
        shown = await _call(self._stub.Read(pb.ReadRequest(channel=channel), timeout=self._timeout))
        return self._tickets.take_from(shown)

    async def close(
        self, channel: int, within_blocks: int = 6, *, is_unordered: bool = False
    ) -> pb.CloseResponse:
        """Waits for no earlier call, since a close may be urgent. A step that it overtakes gets `Closing`."""
        request = pb.CloseRequest(channel=channel, within_blocks=within_blocks, is_unordered=is_unordered)
        return await _call(self._stub.Close(request, timeout=self._timeout))

    async def close_cooperatively(self, request: pb.CloseCooperativelyRequest) -> bytes:
        """Freezes the channel after its earlier calls, and returns the signature on the closing transaction."""
        await self._queues.wait_for_earlier_calls(request.channel)
        return (await _call(self._stub.CloseCooperatively(request, timeout=self._timeout))).signature

    async def name_peer(self, channel: int, peer: str) -> None:
        """Notes in the static backup whom to ask for a close if the cluster is lost."""
        await _call(
            self._stub.NamePeer(pb.NamePeerRequest(channel=channel, peer=peer), timeout=self._timeout)
        )

    async def sign_announcement(self, channel: int, announcement: bytes) -> bytes:
        """The funding key's signature on the 174 bytes that follow a channel_announcement's signatures."""
        request = pb.SignAnnouncementRequest(channel=channel, announcement=announcement)
        return (await _call(self._stub.SignAnnouncement(request, timeout=self._timeout))).signature

    async def status(self) -> pb.ClusterStatus:
        return await _call(self._stub.GetStatus(pb.GetStatusRequest(), timeout=self._timeout))

    def channels(self) -> AsyncIterator[pb.ChannelBrief]:
        """Every channel, or an error. It has no deadline, since it lasts as long as its reader takes."""
        return _stream(self._stub.List(pb.ListRequest()))

    def events(self, timeout: float | None = None) -> AsyncIterator[pb.Event]:
        """Subscribes as soon as the event loop runs, and follows events until the timeout, or for ever."""
        return _stream(self._stub.Events(pb.EventsRequest(), timeout=timeout))
