# A restart made an LDK node claim a second payment of a paid invoice, if that came over another channel

- State: fixed
- Harm: wrong answer
- Found by: a tester of the fixes
- Test: `nor_one_that_came_over_another_channel` in `crates/ldk/tests/node/claims.rs`

**How it showed.** An invoice was paid and settled. A second payment of 900,000 sat came over another channel, and the node held it and restarted cleanly. The start claimed it, so the second payer had `PaymentSent`. The node gets `PaymentClaimed`, and loses no money.

**Cause.** The cluster shares the old preimage with the second channel, whose monitor lacks it. A start takes that for [a claim that was never saved](ldk-unsaved-claim-is-collected.md).

**Tried.** Only on paper.

- Skipping a preimage that any monitor has. LDK drops it from the first monitor once that channel has moved on, so the bug would stay on any channel in use.
- A mark in the node's store. An unsaved claim leaves none, and a list of all settled hashes grows without end.
- Undoing the repeat. The cluster would again collect payments that the node reports as failed, which is worse.

**Fix.** A claim [is saved before LDK makes it](../ldk-claims.md), so a start repeats its records and infers nothing.
