# A Core Lightning node that loses its disk while it reaches no replica can lose what it has just paid an unguarded payee

- State: open
- Harm: money
- Found by: a review
- Test: `a_preimage_outlives_its_disk_with_no_replica` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** Under the scripted node, the payee settled a forward from a guarded channel while all five replicas were down. The node recovered from a backup, and the payer took 500,000 sat back.

**Cause.** Once the HTLC has left both commitments, the payee never needs to show the preimage again, and our only copy is on that disk.

**Tried.** [One replica is now enough](cln-lost-disk-in-an-outage-takes-preimage.md). With none there is no second place, so the HTLC would have to stay in a commitment. The payee's `commitment_signed` covers its fulfil, so that stalls the whole unguarded channel, which was [a bug of its own](cln-preimage-stalls-unguarded-channel.md).

**A second reader** names a fix to try: stalling the unguarded channel only while no replica is reachable and the amount is large.
