# A neighbour's preimage force-closes a channel, for an HTLC that its node has failed

- State: fixed
- Harm: stops
- Found by: a tester of many nodes
- Test: `a_neighbours_preimage_closes_no_channel_for_an_htlc_that_its_node_has_failed` in `crates/claims/tests/chain/crossings.rs`, and `testing/faults/tests/test_neighbours_preimage_closes_channel.py`

**How it showed.** Paris forwarded nothing and failed the HTLC. After the first node saved that preimage, the cluster closed Paris's channel and claimed the failed 500,000 sat. It takes one hash at two nodes, and a peer that is away.

**Cause.** The code in crates/consensus/src/serve/hashes.rs saves it on every node's received HTLC. `with_due_heights` (crates/claims/src/tracker/deadlines.rs) cannot tell whose it is, and only HTLCs that come afterwards count as late.

**Fix.** An HTLC that has only another node's preimage is late once the peer's newest commitment lacks it, until its own node offers, saves or settles that hash.
The first try made it late at once. That could lose a part of an invoice that two nodes share, so a pending one is still defended.

**Cost.** Lateness is [kept in memory](../forwards.md#late-htlcs-and-outages), so such an HTLC counts again once three replicas have restarted or missed it.

That fix has gone with its cause: [a preimage now stays with its node](../outcomes.md#a-preimage-stays-with-its-node).
