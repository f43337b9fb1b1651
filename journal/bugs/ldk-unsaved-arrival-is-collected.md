# If an LDK node's store missed both a payment's arrival and its claim, a late standby never reports what the cluster has collected

- State: open
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `so_does_a_late_one_that_has_yet_to_see_the_payment` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The disks filled after an HTLC was committed, and before LDK opened its onion. The node claimed it with the payer away, and was killed. The standby started ten blocks before the expiry. The cluster closed the channel for the 500,000 sat, and no node got `PaymentClaimed`.

**Cause.** A start [repeats a claim](ldk-unsaved-claim-is-collected.md) only if the saved manager has the whole payment waiting. Here it has an unopened onion. A standby that is in time gets `PaymentClaimable` again, and is right if it claims again. A late one fails the HTLC as it opens the onion.
By reading, a start also misses the unsaved claim of a second payment with a known hash, and one whose channel has been pruned. So does a late start if a part is on an adopted channel.

**Tried.** Only on paper. Holding the preimage until the arrival is saved [loses the payment](ldk-claim-waits-for-its-commit.md) on full disks. Only LDK can open the onion, and it makes no `PaymentClaimed` for an HTLC that it has failed.
Left to try: a new `Notice` for each collected HTLC that LDK has not claimed, which every node's books would have to take up.
