"""Payments both ways through a guarded Core Lightning, while it, its daemons, its links and the replicas die.

CLN_PAYMENTS and CLN_SEED make a longer or another storm.
"""

import os
import random
import signal
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

from faults.rig.cln.network import BareCluster, Network, needs_lightningd
from faults.rig.cln.traffic import Traffic
from faults.rig.cluster import ALL
from faults.rig.verdict import require
from faults.rig.waiting import PATIENCE, within

pytestmark = needs_lightningd
PAYMENTS = int(os.environ.get("CLN_PAYMENTS", "600"))
SEED = int(os.environ.get("CLN_SEED", "1"))


def kill_the_node(cln: Network, _: random.Random) -> None:
    cln.router.kill()
    cln.router.start()


def kill_a_channeld(cln: Network, dice: random.Random) -> None:
    assert cln.router.process
    pid = cln.router.process.pid
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    with suppress(OSError, IndexError):
        daemons = [child for child in children if "channeld" in Path(f"/proc/{child}/cmdline").read_text()]
        os.kill(int(dice.choice(daemons)), signal.SIGKILL)
    # As with a stock node, that channel waits for its peer's next connection.
    for peer in (cln.payer, cln.payee):
        with suppress(OSError):
            peer.rpc("disconnect", cln.router.id, True)


def hang_up(cln: Network, dice: random.Random) -> None:
    with suppress(OSError):
        dice.choice([cln.payer, cln.payee]).rpc("disconnect", cln.router.id, True)


def kill_replicas(cln: Network, dice: random.Random) -> None:
    dead = dice.sample(ALL, dice.choice([1, 2, 2, 3]))
    cln.cluster.kill(*dead)
    time.sleep(dice.random())
    if len(dead) < 3 and dice.random() < 0.5:
        kill_the_node(cln, dice)
    cln.cluster.start(*dead)
    cln.cluster.wait_until_ready()


def test_no_channel_closes_and_the_coins_are_exact(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup), holds=False)
    cln.open_both()
    payer, router, payee = cln.path
    dice = random.Random(SEED)
    traffic = Traffic(cln, dice)
    done = traffic.done
    faults: Counter[str] = Counter()
    while len(done) < PAYMENTS:
        due = len(done) + dice.randrange(1, 120)
        require(within(PATIENCE, lambda: len(done) >= due), f"payments have stopped after {faults}")  # noqa: B023
        fault = dice.choice([kill_the_node, kill_the_node, kill_a_channeld, hang_up, kill_replicas])
        faults[fault.__name__] += 1
        fault(cln, dice)
        payer.connect(router)
        payee.connect(router)
    due_msat = traffic.end_and_check_books()
    for peer in (payer, payee):
        router.rpc("close", peer.id)
    assert cln.mine_until(lambda: {cln.up, cln.down} <= cln.chain.spent.keys(), blocks=6, step=1)
    # The two sides' odd millisatoshis make one more satoshi of fee.
    due_sat = due_msat[0] // 1000 - (-due_msat[1] // 1000) - cln.chain.fee(cln.chain.spent[cln.down])
    require(cln.swept() == due_sat, f"{cln.swept()} sat are swept, not {due_sat}")
    print(f"{len(done)} payments through {dict(faults)}")
