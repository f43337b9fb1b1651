# An LDK router forwards a whole burst before it declines, even past what the fee wallet can defend

- State: open
- Harm: money
- Found by: the documents' own limits
- Test: `a_burst_is_forwarded_only_as_far_as_the_wallet_covers_it` in `crates/ldk/tests/node/declines.rs`

**How it showed.** At 2,000 sat/vB, with a wallet that covered some of them, all 31 payments of a burst were forwarded.

**Cause.** LDK asks nobody before it forwards, and cannot take an HTLC back. The guard declines for the whole node, once the replicas have measured the need, about twice a second.

**Tried.** The guard now declines as soon as the wallet does not cover one more forward. Booking each step's HTLCs would shorten the lag, but one commitment can hold 483. The likely fix is for the channel handler to pace incoming HTLCs.
