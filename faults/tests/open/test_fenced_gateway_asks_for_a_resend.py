"""A replaced gateway answers every call with `fenced`.

A standby gateway takes over, and the old one has answered a read with `fenced`. An update to the old one
must then be `fenced` too, whatever its ticket.
"""

import shutil
import subprocess

import grpc
import quorumwatch
from quorumwatch import pb
from quorumwatch.v1.gateway_pb2_grpc import GatewayStub

from faults.rig.channel import Channel
from faults.rig.cluster import NODE, PROGRAM, Cluster
from faults.rig.verdict import expect_wrong, require
from faults.rig.waiting import until


def scene(cluster: Cluster, has_old_ticket: bool) -> None:
    channel, other = Channel(cluster), Channel(cluster)
    link = cluster.cleanup.enter_context(quorumwatch.connect(cluster.gateway_address, cluster.bundle(NODE)))
    old = GatewayStub(link)
    ticket = old.Read(pb.ReadRequest(channel=channel.id), 30).ticket
    standby = shutil.copytree(cluster.bundle(NODE), cluster.folder / "standby")
    subprocess.run([PROGRAM, "gateway", "--dir", standby, "--allow-takeover"], check=True)
    cluster.spawn("standby", "gateway", "--dir", standby, "--listen", cluster.free_address())

    def is_fenced() -> bool:
        try:
            # A read voids its channel's tickets, also when it is answered with `fenced`.
            cluster.writer.read((channel if has_old_ticket else other).id)
        except quorumwatch.Fenced:
            return True
        return False

    until(is_fenced, "the takeover")
    step = channel.joint_step(3_000_000).step
    trailers = ""
    try:
        old.Update(pb.UpdateRequest(channel=channel.id, step=step, follows=channel.seq, ticket=ticket), 30)
    except grpc.RpcError as failure:
        trailers = str(failure.trailing_metadata())
    require("value='fenced'" in trailers, f"the replaced gateway answered {trailers}")


def test_a_fenced_gateway_says_so_whatever_the_ticket(cluster: Cluster) -> None:
    with expect_wrong("fenced-gateway-asks-for-a-resend", today="CAUSE_STALE_TICKET"):
        scene(cluster, has_old_ticket=True)
