# A peer's batched claim on two channels turns an HTLC that we took back into a paid one

- State: fixed
- Harm: wrong answer
- Found by: a tester of the fixes
- Test: `testing/faults/tests/test_peers_batch.py`

**How it showed.** One transaction claimed a retry on one channel, and an unrelated HTLC on the channel where the first try had timed out. That failure was undone for good.

**Cause.** Every preimage in a waiting transaction counted as shown by each channel that it spends from, and what a channel's own close shows outranks its failure.

**Fix.** A preimage from a waiting transaction, a peer or the channel's other end counts only for an output that is unspent and not stored as taken back. An HTLC's own spend still counts, as after a deep reorg.
