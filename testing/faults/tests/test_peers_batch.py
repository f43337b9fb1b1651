"""An HTLC that the cluster took back stays failed if a retry brings the preimage later.

The node has two channels to one peer. A forward on the first times out on chain, and the node is told so. The payer's
retry goes over the second, which closes too. The peer claims the retry, and an unrelated HTLC of the first channel.
It does so in one transaction, as sweepers do.
"""

from faults.rig.bolt3 import OUT, Htlc
from faults.rig.channel import Channel
from faults.rig.cluster import Cluster
from faults.rig.events import Listener
from faults.rig.transaction import PEER, Tx, for_witness, sign
from faults.rig.verdict import require
from faults.rig.waiting import resent, until


def peer_claims(*htlcs: tuple[Channel, Htlc]) -> Tx:
    tx = Tx(
        [(channel.ours[-1].outpoint(htlc), 1) for channel, htlc in htlcs],
        [(sum(htlc.sat for _, htlc in htlcs) - 5_000, PEER)],
    )
    for index, (channel, htlc) in enumerate(htlcs):
        ours = channel.ours[-1]
        script = ours.htlcs[htlc][1]
        signature = sign(channel._htlc_secret(ours.point), tx.sighash(index, script, htlc.sat))
        tx.witness[index] = [for_witness(signature), htlc.preimage, script]
    return tx


def test_a_peers_batched_claim_undoes_no_failure(cluster: Cluster) -> None:
    chain, listener = cluster.chain, Listener(cluster.writer)
    first, second = Channel(cluster), Channel(cluster)
    attempt, other = Htlc(OUT, 500_000, chain.height + 3), Htlc(OUT, 300_000, chain.height + 100)
    first.update(3_000_000, [attempt, other])
    while not listener.of_kind("htlc_failed"):
        assert chain.height < attempt.expiry + 60
        cluster.mine()
    assert cluster.is_ours(first.ours[-1].outpoint(attempt))

    retry = Htlc(OUT, 500_000, chain.height + 100, attempt.preimage)
    second.update(3_000_000, [retry])
    resent(lambda: cluster.writer.close(second.id, 6))
    until(lambda: chain.waiting(second.funding), "our commitment")
    cluster.mine()
    assert second.funding in chain.spent

    def told() -> set[tuple[int, bytes]]:
        return {(event.channel, event.preimage_seen.preimage) for event in listener.of_kind("preimage_seen")}

    chain.relay(peer_claims((first, other), (second, retry)))
    paid = {(first.id, other.preimage), (second.id, retry.preimage)}
    until(lambda: told() >= paid, "both preimages, from the mempool")
    shown = until(first.read, "a read")
    require(
        [failure.payment_hash for failure in shown.failed_htlcs] == [attempt.hash], "the failure is undone"
    )
    require(attempt.preimage not in shown.preimages and told() == paid, "the failed HTLC is told as paid")
