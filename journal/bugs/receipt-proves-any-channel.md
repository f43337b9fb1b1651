# A true receipt under another channel's id stopped a sound cluster, and barred that channel from closing

- State: fixed
- Harm: stops
- Found by: an independent tester of the guards and limits
- Test: `a_receipt_proves_nothing_of_another_channel_or_place_though_no_writer_has_spoken` in `crates/consensus/tests/protocol/false_proofs.rs`

**How it showed.** A hand-made request with the node's certificate named one channel's receipt as update 1,000 of another. `status` said BEHIND, and after `accept-loss` that channel's HTLC of 3,000,000 sat expired unclaimed.

**Cause.** A receipt is a keyed hash of the update's digest, and the channel and `seq` beside it were believed unchecked.

**Fix.** A writer now shows its newest secrets, which belong to their channel, and the whole of its newest updates that released none. It also tells each replica that it does so. While that writer is the newest, the replica takes a bare receipt for no proof, whether it is shown or comes in an update.

A bare receipt is [still believed](bare-receipts-are-believed.md) beside a writer of 0.3.0 or earlier.
