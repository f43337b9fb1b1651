"""The storm of `test_cln_storm.py`, in which every kill of the node or of a replica is a power cut."""

from contextlib import ExitStack

from audit.disk import Disk, isolate
from faults.rig.cln.network import BareCluster, Network
from faults.rig.cln.node import Node
from faults.rig.cluster import ALL
from faults.tests.test_cln_storm import storm


class ClusterOnDisks(BareCluster):
    def _first_start(self) -> None:
        self.disks = [Disk(self.cleanup, self.bundle(replica)) for replica in ALL]
        super()._first_start()

    def kill(self, *replicas: int, power_cut: bool = True) -> None:
        for replica in replicas:
            self.disks[replica].cut()
        super().kill(*replicas, power_cut=power_cut)
        for replica in replicas:
            self.disks[replica].recover()


class NodeOnDisk(Node):
    def __init__(self, cluster: ClusterOnDisks, name: str) -> None:
        self.disk = Disk(cluster.cleanup, cluster.folder / name)
        super().__init__(cluster, name, holds=False)

    def kill(self) -> None:
        # Killed first, since a node that outlived its disk would tell its peers of an error.
        super().kill()
        self.disk.cut()
        self.disk.recover()


def main() -> None:
    isolate()
    with ExitStack() as cleanup:
        cluster = ClusterOnDisks(cleanup)
        cln = Network(cluster, is_guarded=False, holds=False)
        cln.nodes[1] = NodeOnDisk(cluster, "guarded")
        cln.payer, cln.router, cln.payee = cln.path = tuple(cln.nodes)
        cln.router.guard()
        storm(cln)


if __name__ == "__main__":
    main()
