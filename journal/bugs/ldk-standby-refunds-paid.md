# After a failover, an LDK router could pay a forward and also refund it

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK connector
- Test: `a_standby_refunds_nothing_that_a_cut_off_node_has_settled` in `crates/ldk/tests/node/refunds.rs`, `the_clusters_own_store_is_refused_if_it_lacks_a_step` in `crates/ldk/tests/node/refunds.rs`

**How it showed.** The node's zone was cut off with two replicas as the next peer fulfilled 2,000,000 sat. A standby took over among the other three. The channel later closed at a commitment that paid the peer and that LDK had never stored, so LDK failed the payment back.

**Cause.** A step set out beside the commit that held its commitment. Both reached two replicas. The standby's read missed the commit, and the freeze chose the step. The guard contested only the HTLCs in the lost commitment, and not one that it had settled.

**Fix.** A step waits until a majority has its commit. For a step that 0.3.0 left behind, the guard contests the HTLCs of both commitments, and on adopted channels too.

**Cost.** Each commitment takes one more round trip and flush. With `ldk_failover --speed-only --channels 8 --measure-s 2` on 32 shared cores at a load near 25, a lone payment took 27 ms, against 19 in 0.3.0,
and 16 in flight made 137 payments a second, against 190. With 256 in flight, three runs made 460 to 525, against 603 to 671. The figures include the other fixes of this release.

That test also passes without the wait, because a standby's read now decides the tail. `no_step_sets_out_before_its_commit_is_saved` in `crates/ldk/tests/node/store.rs` fails without it.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
