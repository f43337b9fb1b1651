# An LDK node on its own store that ended just after `PaymentClaimed`, with the payer away, lost the payment unless it started again in time

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `none_is_reported_while_the_cluster_is_away` and `a_start_saves_the_preimage_of_one_that_ldk_has_taken` in `crates/ldk/tests/node/claims.rs`

**How it showed.** LDK reported the claim, and the node was killed before its request had reached the replicas. The cluster got the preimage only at the next start. Release 0.5.0 has the same gap of one trip, or of a whole outage. [Asking LDK first](ldk-claim-then-stop-is-lost.md) adds a few milliseconds.

**Cause.** LDK reports a claim once the node's own persister has saved the monitor. Between `claim_funds` and that event it calls nothing of the guard's, so nothing can hold the event back.

**Tried.** Only on paper, and no fix can work for a node whose code stays as it is. Take two runs that are alike until `save_preimage` returns, with the payer away.

1. `claim_funds` takes the claim. The node's persister saves the monitor, the node handles `PaymentClaimed`, and its machine dies.
2. A block reaches LDK first, or the node cancels the payment on another thread. LDK refuses the claim, the node books the failure, and its machine dies.

In LDK 0.2.9 neither path calls the signer, the handler or the guard's store: with the payer away, a claim or a failure only enters the holding cell. The persister, the chain's listener and the event handler are the node's own. So nothing of the guard's runs on that thread or can hold it back, and its own thread may get no turn, or no packet out. The cluster has then heard the same in both runs, and must collect in the first and not in the second. A look at the manager or the store in `save_preimage` comes before the runs part.

So one of the two stays wrong. It could be the second, which loses no money: `save_preimage` would wait for the replicas, and a new fact would take back a refused claim. That blocks the node's event handler for a whole outage, against its documented contract, and [collects a refused claim](ldk-late-claim-is-collected.md) whenever the retraction is lost. It was not built.
Wrapping the persister or the event handler would mend both, and changes every node's code. The cluster's store does that, and has no such gap.

A second reader accepts the argument.

**Fix.** That mode [is gone](../ldk-one-store.md). On the cluster's store the event waits until a majority has the preimage, also after a start.
