# After a recovery, an unguarded channel refunded what had been settled onward

- State: fixed
- Harm: money
- Found by: a developer
- Test: `test_a_recovery_collects_on_an_unguarded_channel_what_was_settled_onward` in `testing/faults/tests/test_cln_unguarded.py`

**How it showed.** The payee was paid 500,000 sat after the backup, while the payer was away. After `recover`, the payer got them back.

**Cause.** The cluster drops a preimage that no channel of its own needs.

**Fix.** The connector keeps it as a value, under the incoming HTLC's channel and id, until that HTLC has ended. After a recovery the node settles with it, and the channel stays open.
