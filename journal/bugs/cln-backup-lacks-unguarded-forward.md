# A backup from between a guarded HTLC's arrival and its forward over an unguarded channel refunded it

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_backup_that_lacks_only_the_forward_refunds_nothing` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** The backup fell between the two, and no guarded channel had changed since. The node started and refunded the payer, while the payee could claim on an unguarded channel that was out of date.

**Cause.** An offer on an unguarded channel left no trace in the cluster, so nothing showed the database to be old.

**Fix.** The `commitment_signed` that carries such a forward waits until the channel's count of offers is saved as a value. A database with a lower count does not start.

Before the cluster had answered, a backup could also repeat a guarded forward over an unguarded channel. An HTLC from before the connection is now not forwarded until then.

**Cost.** One more save for such a forward. If the majority is lost between its admission and that save, the unguarded channel sends nothing until it is back.
