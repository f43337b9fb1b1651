# An LDK router that returned from a cut or a pause forwarded expired HTLCs for up to 10 s

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `nor_does_one_that_has_just_heard_of_them` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** The router's site was away for 200 blocks, and its Bitcoin node had yet to fetch them. It forwarded 900,000 sat 1.2 s after its return. The payer took its HTLC back, and the payee collected. 0.5.0 loses that too.

**Cause.** [The check](ldk-blind-router.md) gave LDK 5 to 10 s to read any number of blocks, from when the node first heard of them.

**Fix.** Before each revocation that frees an HTLC, a lag of over 18 blocks declines forwards at once. The height is asked for anew if it is a second old.

**Cost.** After such an outage forwards resume 5 s late.
An HTLC that was already waiting for its forward when the process was paused can still get ahead of the guard's thread, and so can a new one for 50 ms if the machine's clock stood still. If it has expired, it [gets no signature](waiting-forward-outlives-its-refund.md).
