# A saved preimage reached the payment's other channel on one replica only, and was lost with it

- State: fixed
- Harm: lost data
- Found by: an independent tester of the core and the store
- Test: `nor_do_two_that_lack_the_payment_s_part_on_another_channel` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** A payment had parts on two channels, and two of the three replicas that saved its preimage had missed one. The third was lost, and the payer took back 2,000,000 sat. A preimage that is refused for a trimmed part went the same way.

**Cause.** A replica had to be level only in the channel that the call named.

**Fix.** Each names a digest of the node's other channels that have received the hash, and the call ends only once three agree. One of any three has every saved HTLC.
Waiting until a replica is current as of the call would have added 50 ms to every payment.

**Cost.** One more small message in the answer's packet. The call waits while only such lagging replicas make the majority.
A replica of 0.5.0 names no digest, and counts as before. At first [a full disk did too](full-disks-count-for-a-shared-preimage.md). Only the first 1,024 channels are compared.

The tester's own script no longer gets past the save, which ends as unknown while the two cannot catch up.
