# With an old database, a guarded HTLC was lost when the payee claimed its forward on an unguarded channel

- State: fixed
- Harm: money
- Found by: a review
- Test: `test_an_old_database_loses_nothing_that_an_unguarded_channel_pays_onward` in `testing/faults/tests/test_cln_unguarded.py`

**How it showed.** The payee closed at a commitment that the backup lacked, and claimed 500,000 sat. The payer was refunded.

**Cause.** `onchaind` reports every HTLC as missing from such a close, and follows none. The cluster does not watch that channel.

**Fix.** The connector reads the blocks from that close on through the node's Bitcoin backend, and saves each preimage that spends from it. It holds the finding until it has the preimage, or until six blocks past the expiry.
