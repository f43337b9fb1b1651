# A neighbour's preimage force-closes a channel, for an HTLC that its node has failed

- State: open
- Harm: stops
- Found by: a tester of many nodes
- Test: `faults/tests/open/test_neighbours_preimage_closes_channel.py`

**How it showed.** Paris forwarded nothing and failed the HTLC. After the first node saved that preimage, the cluster closed Paris's channel and claimed the failed 500,000 sat. It takes one hash at two nodes, and a peer that is away.

**Cause.** The code in crates/consensus/src/hashes.rs saves it on every node's received HTLC. `with_due_heights` (crates/claims/src/tracker/deadlines.rs) cannot tell whose it is, and only HTLCs that come afterwards count as late.

**Left to try.** Treat an HTLC with only another node's preimage as late, until its own node offers or saves that hash. Or correct the page.
