# Beside two full disks, a saved preimage reached the payment's other channel on one replica only

- State: fixed
- Harm: lost data
- Found by: an independent tester of the core and the store
- Test: `nor_do_two_full_disks_that_lack_a_payment_s_other_part` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** Two disks filled between the two parts of a payment, and a zone was cut off while the node saved the preimage. One replica was then lost, and the second part's 2,000,000 sat expired.

**Cause.** [The three that save a preimage](shared-preimage-on-one-disk.md) must name the same other channels, but a full disk was let off, since it drops no preimage that it has taken. That was wrong: it keeps it on an old state, which no peer copies, and drops it as it catches up.

**Fix.** The exception is deleted.

**Cost.** The save of such a preimage ends as unknown while full disks that have missed a part, or one end of a forward, are needed for its majority. No update can be saved then either, and those that took the preimage keep it and claim with it. So the tester's script no longer gets past the save. Its second find, a save that hung for 10 s beside such disks, now lasts until a replica returns or has room.
