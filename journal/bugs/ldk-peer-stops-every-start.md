# A peer could leave a record with which no LDK node or standby ever started again

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK node
- Test: `no_funding_goes_out_before_the_cluster_has_a_commitment` in `crates/ldk/tests/node/openings.rs`, `an_opening_that_never_reached_the_cluster_is_closed` in `crates/ldk/tests/node/openings.rs`

**How it showed.** A peer sent a commitment on a channel whose opening the cluster had refused, or had never got because of a failover. Every later start failed with `UnknownChannel`.

**Cause.** The signer wrote commitment 1 to its record though 0 was not saved, and a start takes such a record for another cluster's. LDK also kept a channel whose opening was lost.

**Fix.** The signer [refuses that commitment](ldk-funding-without-commitment.md). A start closes a lost opening in LDK, and drops such a record from the cluster's own store. In a node's own store, one that 0.3.0 wrote has to be removed by hand: the error names it.
