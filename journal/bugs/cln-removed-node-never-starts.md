# A Core Lightning that was removed before it had forgotten its channels could never start again

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `a_removed_node_starts_without_its_cluster` and `so_it_does_under_a_new_cluster_which_refunds_nothing` in `crates/cln/tests/scripted/spent.rs`

**How it showed.** Its only guarded channel was closed 156 blocks deep. Its own bundle was refused as removed, any other as the wrong one, and a stock start met the seal.

**Cause.** Removal was fatal, where an absent cluster is not. And every listed channel bound its bundle, though a node forgets one only while it runs.

**Fix.** A removed node starts as with no majority. A spent channel binds no bundle, unless it has an incoming HTLC that its cluster could still claim. Under another bundle it counts as lost, so the refunds of its forwards stay held.
