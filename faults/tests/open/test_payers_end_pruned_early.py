"""A paid HTLC is never read as failed, and a preimage that a block shows reaches the node.

The first node pays Paris over their channel, and Paris saves the preimage. Paris force-closes before the
HTLC is settled. The cluster leaves the HTLC to Paris's end, which cannot claim it for a day: in one scene
it is not worth the going fee, and in the other the fee wallet is empty. Then fees fall, or a top-up comes,
and it is claimed. If the chain gave the HTLC to Paris, the payer must hold the preimage. A pruned channel
without it says "failed".
"""

from contextlib import ExitStack

from quorumwatch import pb

from faults.rig.bolt3 import OUT, Htlc
from faults.rig.both_ends import FUNDEE, FUNDER, BothEnds
from faults.rig.cluster import Cluster
from faults.rig.events import Listener
from faults.rig.scenes import mine_until_spent
from faults.rig.verdict import expect_wrong, require
from faults.rig.waiting import within

COINS = (250_000,) * 10


def scene(cleanup: ExitStack, sat: int, has_wallet: bool, blocks: int) -> None:
    cluster = Cluster(cleanup, coins=COINS if has_wallet else ())
    chain, paris = cluster.chain, cluster.add_node("paris")
    channel, listener = BothEnds(cluster, paris), Listener(cluster.writer)
    of_payer, of_payee = channel.keys[FUNDER].channel, channel.keys[FUNDEE].channel
    htlc = Htlc(OUT, sat, chain.height + 40)
    channel.update(1_000_000, [htlc])
    paris.writer.save_facts(of_payee, [htlc.preimage])
    chain.ask(*((60, 50) if has_wallet else (1, 1)))
    cluster.mine(3)
    paris.writer.close(of_payee, 6)
    assert not mine_until_spent(cluster, [channel.funding], 3, pause=1)
    close = chain.spent[channel.funding]
    amounts = [amount for amount, _ in close.outputs]
    output, payers_balance = (close.id, amounts.index(sat)), (close.id, amounts.index(max(amounts)))
    assert not mine_until_spent(cluster, [payers_balance], 6, pause=1)

    cluster.mine(blocks, pause=5)
    cluster.mine(pause=5)
    if has_wallet:
        chain.ask(1)
    else:
        chain.deposit(COINS, cluster.fee_script)
    cluster.mine(12)
    assert not mine_until_spent(cluster, [output], 6)
    cluster.mine(6)

    is_paid = any(htlc.preimage in stack for stack in chain.spent[output].witness.values())
    knows = within(10, lambda: htlc.preimage in cluster.writer.read(of_payer).preimages)
    phase = pb.Phase.Name(cluster.writer.read(of_payer).phase)
    told = [event.WhichOneof("kind") for event in listener.events if event.HasField("channel")]
    require(
        knows or not is_paid,
        f"Paris took the {sat} sat by preimage. The payer reads {phase} with no preimage, and was told {told}",
    )


def test_a_paid_htlc_never_reads_as_failed(cleanup: ExitStack) -> None:
    with expect_wrong("payers-end-pruned-early", today="with no preimage", is_race=True):
        scene(cleanup, 8_000, has_wallet=True, blocks=144)
