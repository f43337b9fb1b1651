"""Makes the recording that crates/cln/tests/recorded.rs plays. Run it for each new version of Core Lightning."""

import shutil
from contextlib import ExitStack
from pathlib import Path

from faults.rig.cln.network import BareCluster, Network
from faults.rig.waiting import until

HERE = Path(__file__).resolve().parent


def record(cln: Network) -> None:
    payer, router, payee = cln.path
    stand_in = router.folder / "quorumwatch/lightning_hsmd"
    stand_in.parent.mkdir()
    stand_in.symlink_to(HERE / "recorder.py")
    router.lines.append(f"subdaemon=hsmd:{stand_in}")
    cln.open_both()
    cln.pay(cln.path[::-1], 400_999)
    settled, _ = cln.hold(cln.path, 200_000), cln.hold(cln.path, 300_000)
    # The payer comes back to one HTLC that is settled and one that has failed.
    payer.kill()
    settled.settle()
    cln.await_rest(htlcs=3)
    payee.kill()
    payee.holds = False
    payee.start()
    cln.resume(payee)
    cln.await_rest(htlcs=2)
    payer.start()
    cln.resume(payer)
    cln.await_rest()
    for peer in (payer, payee):
        router.rpc("close", peer.id)
    until(lambda: {channel["state"] for channel in router.channels()} == {"CLOSINGD_COMPLETE"}, "the closes")
    shutil.copy(router.home / "recording.txt", HERE.parents[3] / "crates/cln/tests")


if __name__ == "__main__":
    with ExitStack() as cleanup:
        record(Network(BareCluster(cleanup)))
