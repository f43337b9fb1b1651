# A saved preimage reached another node's retried part on one replica only

- State: fixed
- Harm: lost data
- Found by: an independent tester of the core and the store
- Test: `nor_do_two_that_lack_the_retry_of_its_part_at_another_node` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** A part at another node failed, and was tried again over the same channel while a zone was away. That zone and one more replica saved the preimage, that replica was lost, and 2,000,000 sat expired.

**Cause.** [The digest of other nodes' channels](neighbours-preimage-on-one-disk.md) named each one that lists the hash, also in a revoked commitment. But only an HTLC that can still be claimed gets a neighbour's preimage. So the two that lagged named the channel, and kept nothing on it.

**Fix.** The digest is taken after the sharing, and names the channels that really hold the preimage. While such a node's sharing is unfinished, no two digests agree.

**Cost.** One catch-up, about 0.1 s, beside such a backlog.
