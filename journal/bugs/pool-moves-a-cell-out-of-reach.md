# A pool can move a cell to hosts that its node cannot reach

- State: open
- Harm: stops
- Found by: a tester of the operator's tools
- Test: `no_replica_is_drained_that_the_node_needs_for_its_majority` in `crates/consensus/tests/protocol/moves.rs`. It covers the replicas' votes, and not what `pool status` says

**How it shows.** Take a pool of ten hosts and one cell, and drop the packets between the node and the five standbys, as a firewall that lists only the first hosts would. Drain three of the cell's hosts in turn, each followed by `pool status --wait`. The node then has no majority, while that command succeeds and says that all five are ready. By reading, spreading after `host add` can do the same unasked.

**Cause.** Each replica knows whether the node reaches it (`vitals.node`), and a cluster's own gate asks that. Neither the votes for a move (`vacancy` in `crates/consensus/src/membership/moves.rs`) nor the placer (`crates/pool/src/view.rs`) do.

**Next.** Count a slot that a running node cannot reach as not serving, for drains, spreading, restarts and `settled`.
