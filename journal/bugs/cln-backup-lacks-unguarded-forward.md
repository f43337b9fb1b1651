# A backup from between a guarded HTLC's arrival and its forward over an unguarded channel refunds it

- State: open
- Harm: money
- Found by: a review
- Test: `a_backup_that_lacks_only_the_forward_refunds_nothing` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** Only under the scripted node. The backup must fall between the two, and no guarded channel may have changed since. The node then starts and refunds the payer, while the payee can claim on an unguarded channel that is out of date.

**Cause.** An offer on an unguarded channel leaves no trace in the cluster, so nothing shows the database to be old.

**Not tried.** Saving each such offer as a value before it goes on, or holding the refund until every unguarded channel is reestablished.
