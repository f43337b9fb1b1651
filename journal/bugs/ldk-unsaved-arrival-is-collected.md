# If an LDK node's store missed both a payment's arrival and its claim, a late standby never reported what the cluster had collected

- State: fixed
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `a_payment_whose_arrival_is_not_saved_is_not_collected` and `a_start_after_the_pruning_names_the_claim_in_an_alarm` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The disks filled after an HTLC was committed, and before LDK opened its onion. The node claimed it with the payer away, and was killed. The standby started ten blocks before the expiry. The cluster closed the channel for the 500,000 sat, and no node got `PaymentClaimed`.

**Cause.** A start [repeats a claim](ldk-unsaved-claim-is-collected.md) only if the saved manager has the whole payment waiting. Here it has an unopened onion. A standby that is in time gets `PaymentClaimable` again, and is right if it claims again. A late one fails the HTLC as it opens the onion.
By reading, a start also misses the unsaved claim of a second payment with a known hash, and one whose channel has been pruned. So does a late start if a part is on an adopted channel.

**Tried.** Only on paper. Holding the preimage until the arrival is saved [loses the payment](ldk-claim-waits-for-its-commit.md) on full disks. Only LDK can open the onion, and it makes no `PaymentClaimed` for an HTLC that it has failed.

**Fix.** A claim [is saved before LDK makes it](../ldk-claims.md), in a commit that has the arrival. Holding the whole claim back loses nothing, since LDK then reports none and the payer is refunded.

**Cost.** A node takes no payment on full disks. If it dies between a claim and its commit, and no node starts until the channel is pruned, the start can only name the payment in an alarm.
