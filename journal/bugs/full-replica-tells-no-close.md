# A full replica whose Bitcoin node is the only one that works is late to tell the node of failed HTLCs

- State: fixed
- Harm: stops
- Found by: an independent tester of the fix for [missed deadlines](full-replica-misses-deadlines.md)
- Test: `the_node_is_told_of_an_htlc_that_has_timed_out` and `the_node_is_told_that_the_peer_has_closed_a_channel_whose_opening_was_missed` in `crates/claims/tests/chain/full_disks.rs`

**How it showed.** One disk was full, and the other four replicas' Bitcoin nodes were down. The node got no `HtlcFailed` until the channel was pruned 100 blocks later, which is long enough for the payer to close the channel upstream. It got no `FundingSpent` for a peer's close of a channel whose opening the full replica had missed. A second Bitcoin node ends both.

**Cause**, from reading the code. A replica tells of a failure only once it holds all that was saved, since any channel may have the preimage, and a full one does not catch up. A peer's close is told after a trusted look, which a watcher asks for only if its replica has stored the channel's history.

**Fix.** A close that is understood gets its trusted look without the history. And [an output that we took back depends on no other channel](../outcomes.md#the-chain-decides-an-output), so one trusted look lets a full replica tell its failure.

**Not covered.** An HTLC that the close lacks may have been paid in the commitment, which only the node's other channels show. A full replica that has missed updates tells that failure when it prunes the channel, and any other replica does within 5 s of its Bitcoin node working.
