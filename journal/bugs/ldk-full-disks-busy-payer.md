# On full disks one more payment held an adopted channel's close, and a forward was lost

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `one_more_payment_holds_no_close` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The payer sent 5,000 sat more, LDK asked 45 times for its signature, and the payer took back 2,000,000 sat. A tester of the operator's tools found it too.

**Cause.** LDK's monitor takes a commitment in memory at once, and then asks only for that one, which full disks never save.

**Fix.** While the store is full, the handler drops an adopted channel's `commitment_signed` and what depends on it. It hangs up once there is room. If a commitment came just before the disks filled, and LDK asks to sign it, the node is told to start again. It then signs the saved one.

Signing the unsaved one would need no restart. But a successor could then sweep nothing of that channel.

**Cost.** One reconnect. A channel that is busy as the disks fill needs the restart, so the forward is still lost if nothing starts the node again.
