"""A gateway that was replaced stays so, and says so."""

import quorumwatch

from faults.rig.channel import Channel
from faults.rig.cluster import NODE, Cluster
from faults.rig.verdict import require
from faults.rig.waiting import until


def connect(cluster: Cluster, address: str) -> quorumwatch.Writer:
    link = quorumwatch.connect(address, cluster.bundle(NODE))
    return quorumwatch.Writer(cluster.cleanup.enter_context(link))


def start_standby(cluster: Cluster, address: str) -> quorumwatch.Writer:
    cluster.spawn("standby", "gateway", "--dir", cluster.bundle(NODE), "--listen", address)
    return connect(cluster, address)


def standing(writer: quorumwatch.Writer, channel: Channel) -> str:
    def ask() -> str:
        try:
            writer.read(channel.id)
        except quorumwatch.Fenced:
            return "fenced"
        return "serves"

    return until(ask, "a gateway that serves or is fenced")


def test_a_fenced_gateway_says_so_of_a_step_that_was_overtaken(cluster: Cluster) -> None:
    channel, older = Channel(cluster), cluster.writer
    late = channel.our_step(4_000_000, fee=700).step
    connect(cluster, cluster.gateway_address).update(channel.id, channel.our_step(4_000_000).step)
    assert standing(start_standby(cluster, cluster.free_address()), channel) == "serves"
    until(lambda: standing(older, channel) == "fenced", "the fence")
    try:
        older.update(channel.id, late)
    except quorumwatch.Error as error:
        require(isinstance(error, quorumwatch.Fenced), f"it answers {error!r}")
    else:
        require(False, "it saves the step")
