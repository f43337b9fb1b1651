# After `guard.collect`, the cluster signed the refund of a swap's payment

- State: fixed
- Harm: money
- Found by: a tester
- Test: `no_refund_is_signed_for_a_payment_that_the_node_collects` and `nor_does_a_standby_sign_one` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The store could not be written until LDK's claim deadline had passed. LDK then failed the HTLC, and the payer got back 500,000 sat that the node had already paid for.

**Cause.** `collect` only sent the preimage. LDK fails an HTLC 39 blocks before its expiry and the cluster closes at 18, and nothing stopped a refund in between.

**Fix.** `collect` adds the HTLCs that are there to `Earned`, so the guard closes the channel rather than sign their refund. Adding the hash would let any payer close a channel with it.
Full disks take no record, so each HTLC gets a flag of one byte beside the log, which goes when the HTLC does. A start cannot go by the cluster's preimage alone, since a second payment with a known hash has that too.

**Left.** `collect` does not wait, so a kill before a majority has the preimage and the flag loses the call, and the node has to repeat it. A disk that is down to its last reserve takes no flag. A refund that LDK had begun before the call is not stopped [if another attempt has come](ldk-collect-takes-a-refused-attempt.md).
