"""Records the profile of the Core Lightning on the PATH, for `quorumwatch-cln setup --profile`."""

import argparse
import os
from contextlib import ExitStack
from pathlib import Path

from faults.rig.cln.network import BareCluster, Network
from faults.rig.waiting import until


def record(cln: Network, layout: list[int]) -> str:
    """The daemon resumes a channel with one HTLC, settles that, pays, and fails a payment back."""
    router, peer = cln.router, cln.payer
    router.lines.append(f"subdaemon=channeld:{Path(__file__).with_name('channeld_recorder.py')}")
    cln.start()
    cln.open((router, peer))

    def await_rest(htlcs: int = 0) -> None:
        def states() -> list[str]:
            return [htlc["state"] for node in (router, peer) for htlc in node.channels()[0]["htlcs"]]

        until(lambda: [it.endswith("ADD_ACK_REVOCATION") for it in states()] == [True] * 2 * htlcs, "rest")

    # The first gives the database a last commitment, which the layout has to pass over.
    cln.pay([router, peer], 1_000_000)
    await_rest()
    held = cln.hold([peer, router], 200_000)
    await_rest(htlcs=1)
    peer.kill()
    until(lambda: "owner" not in router.channel(peer), "the daemon's end")
    peer.start()
    cln.resume(peer)
    held.settle()
    await_rest()
    cln.pay([router, peer], 300_000_000)
    await_rest()
    unknown = {"payment_hash": os.urandom(32).hex(), "payment_secret": os.urandom(32).hex()}
    failing = cln.send([peer, router], 400_000_000, unknown)
    until(lambda: peer.outcome(failing) == "failed", "the failure")
    await_rest()
    head = [
        f"release {router.rpc('getinfo')['version']}",
        f"layout {' '.join(map(str, layout))}",
        f"short-id {router.channel(peer)['short_channel_id']}",
    ]
    return "\n".join([*head, (router.home / "channeld.txt").read_text()])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("layout", type=int, nargs=4, help="see Layout in crates/cln/src/protocol/daemon.rs")
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        network = Network(BareCluster(cleanup), is_guarded=False)
        arguments.file.write_text(record(network, arguments.layout))
