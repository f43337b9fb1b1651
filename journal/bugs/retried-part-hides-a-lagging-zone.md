# A saved preimage reached another node's retried part on one replica only

- State: fixed
- Harm: lost data
- Found by: an independent tester of the core and the store
- Test: `a_neighbours_part_neither_gets_a_preimage_nor_holds_it_up` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** A part at another node failed, and was tried again over the same channel while a zone was away. That zone and one more replica saved the preimage, that replica was lost, and 2,000,000 sat expired.

**Cause.** [The digest of other nodes' channels](neighbours-preimage-on-one-disk.md) named each one that lists the hash, also in a revoked commitment. But only an HTLC that can still be claimed gets a neighbour's preimage. So the two that lagged named the channel, and kept nothing on it.

**Fix.** The digest is taken after the sharing, and names the channels that really hold the preimage. While such a node's sharing is unfinished, no two digests agree.

**Cost.** One catch-up, about 0.1 s, beside such a backlog.

That fix has gone with its cause: [a preimage now stays with its node](../outcomes.md#a-preimage-stays-with-its-node).
