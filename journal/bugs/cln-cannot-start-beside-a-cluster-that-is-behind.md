# A Core Lightning node whose database was restored together with its cluster could not start again

- State: fixed
- Harm: stops
- Found by: a tester of the connectors
- Test: `a_node_starts_for_its_wallet_and_leaves_once_its_channels_are_gone` in `crates/cln/tests/scripted/stranded.rs`

**How it showed.** Under the scripted node, the host's folder [proved both to be old](cln-database-and-cluster-restored-together.md). The start was refused and advised `quorumwatch-cln recover`, which refused too. Without the folder's file it asked for a majority, though all five replicas ran.
So the node's wallet and its unguarded channels stayed down, and `leave` needs a running node.

**Cause.** Both a recovery and a first start need a cluster that serves, and one that is proven behind never does.

**Fix.** Those refusals name [`recover --without-cluster`](../cln-without-cluster.md). The node then starts, signs and revokes no commitment, and asks every peer to close.

**What remains.** The unguarded channels close too, and one whose peer never returns stays open.
