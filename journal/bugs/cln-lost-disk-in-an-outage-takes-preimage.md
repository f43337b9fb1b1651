# A Core Lightning node that lost its disk while the cluster had no majority lost what it had just paid an unguarded payee

- State: fixed
- Harm: money
- Found by: a review
- Test: `one_replica_keeps_a_preimage_whose_disk_is_lost` and `one_replica_keeps_a_preimage_after_a_start_in_the_outage` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** Under the scripted node, with one replica up, the payer took 500,000 sat back.

**Cause.** A writer sends no fact to under three replicas, so the journal had the only copy of the preimage.

**Fix.** Until it is saved, the connector hands it to whichever replicas it reaches, once a second. That is a call of its own, since a refused `save_facts` must change nothing. The unguarded channel [waits for one of them](cln-cut-off-disk-takes-preimage.md).
