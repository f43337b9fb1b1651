"""Core Lightning refuses to start with the connector, and says why."""

from contextlib import ExitStack

from faults.rig.cln.network import BareCluster, Network, needs_lightningd
from faults.rig.cln.node import Node
from faults.rig.cluster import NODE
from faults.rig.verdict import require
from faults.rig.waiting import until, within

pytestmark = needs_lightningd


def test_each_refusal_names_its_cause(cleanup: ExitStack) -> None:
    node = Node(BareCluster(cleanup), "router")
    node.guard()
    settings, lines = node.settings, node.lines

    def refuses(cause: str) -> None:
        said = node.refusal()
        require(cause in said and "Server started" not in said, f"{cause!r} is not in {said}")
        node.settings, node.lines = settings, lines

    for name, value in {
        "cltv-delta": 34,
        "cltv-final": 18,
        "watchtime-blocks": 71,
        "max-concurrent-htlcs": 51,
    }.items():
        node.settings = settings | {name: value}
        refuses(f"{name} is {value}, and must be")
    node.lines = [*lines, "experimental-dual-fund"]
    refuses("experimental-dual-fund is set")
    node.lines = [line for line in lines if "onchaind" not in line]
    refuses("lightning_onchaind is missing")
    node.lines = [line for line in lines if "hsmd" not in line]
    refuses("the signer is not running")

    node.start()
    require("stop the node first" in node.connector("recover").stderr, "a running node is told to recover")
    node.kill()


def test_a_node_with_another_nodes_bundle_does_not_start(cln: Network) -> None:
    router = cln.router
    cln.pay(cln.path, 1_000_000)
    router.kill()
    cln.cluster.node_command("add", "other").check_returncode()
    router.must("setup", "--dir", cln.cluster.bundle("other"))
    router.launch()
    has_stopped = within(15, lambda: not router.is_running())
    states = [peer.channel(router)["state"] for peer in (cln.payer, cln.payee)]
    require(has_stopped and "another bundle" in router.said(), f"it runs, and its channels are {states}")
    router.kill()
    router.must("setup", "--dir", cln.cluster.bundle(NODE))
    router.start()
    cln.resume(cln.payer, cln.payee)
    cln.pay(cln.path, 1_000_000)


def test_an_added_nodes_restart_closes_no_channel(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup), is_guarded=False)
    cln.cluster.node_command("add", "second").check_returncode()
    cln.router.guard("second")
    cln.open_both()
    cln.router.rpc("stop")
    until(lambda: not cln.router.is_running(), "a clean stop")
    cln.router.kill()
    cln.router.start()
    cln.resume(cln.payer, cln.payee)
    cln.pay(cln.path, 5_000_000)
    require([it["state"] for it in cln.router.channels()] == ["CHANNELD_NORMAL"] * 2, "a channel is closed")


def test_a_start_without_the_connector_is_refused_until_the_node_has_left(cleanup: ExitStack) -> None:
    cln = Network(BareCluster(cleanup), is_guarded=False)
    cln.start()
    payer, router, payee = cln.path
    secret, identity = (router.home / "hsm_secret").read_bytes(), router.id
    router.kill()
    router.guard()
    router.start()
    [funding] = cln.open((payer, router))
    router.kill()
    database = (router.home / "lightningd.sqlite3").read_bytes()
    lines, router.lines = router.lines, []
    require("Invalid mnemonic" in router.refusal(), "it starts with the wrong keys")
    require((router.home / "lightningd.sqlite3").read_bytes() == database, "its database has changed")

    router.lines = lines
    router.start()
    cln.resume(payer)
    require("is guarded" in router.connector("leave").stderr, "it leaves with a guarded channel")
    router.rpc("close", payer.id)
    assert cln.mine_until(lambda: funding in cln.chain.spent, blocks=6)
    require(
        cln.mine_until(lambda: router.connector("leave").returncode == 0, 300, step=25), "it cannot leave"
    )
    require((router.home / "hsm_secret").read_bytes() == secret, "the secret has changed")
    router.kill()
    router.lines = []
    router.start()
    require(router.id == identity, "it is another node")
    cln.open((payee, router))
    cln.pay([payee, router], 1_000_000)
