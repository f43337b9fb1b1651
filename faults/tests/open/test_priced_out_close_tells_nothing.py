"""With a silent next peer, the node learns an HTLC's fate before the incoming one expires.

The node forwards 10,000 sat over a channel on which it has 20,000 sat left, and that peer goes silent.
Blocks ask a steady 50 sat/vB. The rules let the node fail the incoming HTLC only after `HtlcFailed` or
`HtlcUnclaimed`, so one of them must come in time. Otherwise the payer's peer has to close the healthy
incoming channel.
"""

from faults.rig.bolt3 import IN, OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.events import Listener
from faults.rig.scenes import refusal
from faults.rig.verdict import expect_wrong, require
from faults.rig.waiting import until, within

DELTA = 36


def forward_to_silent_peer(cluster: Cluster, left_sat: int) -> None:
    chain, writer = cluster.chain, cluster.writer
    chain.ask(50)
    cluster.mine(3)
    listener = Listener(writer)
    limits = writer.settings(2_000_000).channel_limits
    incoming = Channel(cluster, 2_000_000, 1_000_000, limits=limits)
    onward = Channel(cluster, 2_000_000, left_sat + 10_000, limits=limits)
    offered = Htlc(OUT, 10_000, chain.height + 20)
    received = Htlc(IN, 10_010, offered.expiry + DELTA, offered.preimage)
    incoming.update(1_000_000, [received])
    until(lambda: refusal(lambda: onward.update(left_sat, [offered])) is None, "the forward")

    def is_told() -> bool:
        shown = writer.read(onward.id)
        heard = listener.of_kind("htlc_failed") + listener.of_kind("htlc_unclaimed")
        return bool(heard or shown.failed_htlcs or shown.unclaimed_htlcs)

    cluster.mine(offered.expiry - chain.height)
    cluster.mine(2)
    until(lambda: listener.of_kind("frozen"), "the freeze")
    while chain.height < received.expiry and not is_told():
        cluster.mine(pause=1)
    told = within(10, is_told)
    kinds = sorted({str(event.WhichOneof("kind")) for event in listener.events})
    require(
        told,
        f"the incoming HTLC has expired, and the node has heard only {kinds}; "
        f"the close is in block {chain.block_of(onward.funding)}",
    )


def test_a_forward_is_reported_though_its_close_is_not_worth_its_fee(cluster: Cluster) -> None:
    with expect_wrong("priced-out-close-tells-nothing", today="the close is in block None"):
        forward_to_silent_peer(cluster, 20_000)
