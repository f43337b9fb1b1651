# An LDK node that recovers on a restored cluster can refund a forward that the peer of a lost adopted channel then claims

- State: open
- Harm: money
- Found by: an independent tester of the fixes
- Test: `nothing_is_refunded_that_an_adopted_channel_was_forwarding` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** A forward from a guarded channel to an adopted one was pending in the backups. The node recovered, and the next peer proved the loss and closed. After a restart the node refunded 2,000,000 sat, which that peer then claimed, in 2 runs of 2. No notice warned of it.

**Cause.** `Adoption::give_up` doubts the payments of the node itself, but calls no `forbid_refunds`.

**Tried.** No fix has been tried. The likely one: forbid refunds for the hashes in `pending_outbound_htlcs` as the channel is given up, and save them for later starts.
