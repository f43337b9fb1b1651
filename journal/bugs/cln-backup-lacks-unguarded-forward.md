# A backup from between a guarded HTLC's arrival and its forward over an unguarded channel refunded it

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_backup_that_lacks_only_the_forward_refunds_nothing` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** The backup fell between the two, and no guarded channel had changed since. The node started and refunded the payer, while the payee could claim on an unguarded channel that was out of date.

**Cause.** An offer on an unguarded channel left no trace in the cluster, so nothing showed the database to be old.

**Fix.** The `commitment_signed` that carries such a forward waits until the channel's count of offers is saved as a value. A database with a lower count does not start.

Four more of the kind were found by reading, and are mended with it:

- Before the cluster had answered, a backup could repeat a guarded forward over an unguarded channel. An HTLC from before the connection is now not forwarded until then.
- After a recovery, a peer could pay on the old state of its unguarded channel, and be forwarded over a new guarded one. Nothing crosses after a recovery.
- The search for a preimage did not start if the payee closed at the very next commitment, of which `onchaind` says something else.
- An unguarded payee's preimage was saved while the settlement went on, so a disk that died just then took the only copy. The channel now waits up to two seconds for the save.
