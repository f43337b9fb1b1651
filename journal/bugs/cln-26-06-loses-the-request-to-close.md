# On Core Lightning 26.06, a node without its cluster may not get a peer to close a channel with an overdue HTLC

- State: open
- Harm: stops
- Found by: a second reader of the connector
- Test: `test_an_overdue_htlc_publishes_nothing` in `testing/faults/tests/test_cln_stranded.py`

**How it shows.** After [`recover --without-cluster`](../cln-without-cluster.md), the old database has an HTLC that passes its deadline before the peer connects. The node fails the channel and publishes nothing. A Core Lightning peer then connects, and leaves the channel open.

**Cause.** A failed channel has no `channeld`, so no tap repeats the request. `lightningd` sends its old `channel_reestablish` and its `error` at once, and the peer's daemon ends on the first. 26.12 waits a second between them.

**Tried.** Refusing `close` removes the other way to fail a channel. No hook holds a deadline back.

**Meanwhile.** Ask the peer to force the close. The same test passes on 26.12.1.
