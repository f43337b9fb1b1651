# A Core Lightning node whose database was restored together with its cluster cannot start again

- State: open
- Harm: stops
- Found by: a tester of the connectors
- Test: `such_a_node_starts_again_for_its_wallet` in `crates/cln/tests/scripted/old_state.rs`

**How it shows.** Under the scripted node, the host's folder [proves both to be old](cln-database-and-cluster-restored-together.md). The start is refused and advises `quorumwatch-cln recover`, which refuses too. Without the folder's file it asks for a majority, though all five replicas run.
So the node's wallet and its unguarded channels stay down, and `leave` needs a running node.

**Cause.** Both a recovery and a first start need a cluster that serves, and one that is proven behind never does.

**Next.** Let such a node recover without the cluster, with every guarded channel held for its peer to close. That changes a safety rule, so it needs a model and a mutant.
