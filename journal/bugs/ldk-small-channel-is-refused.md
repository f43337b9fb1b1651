# An LDK node refused a peer's channel of 20,000 sat, for a dust limit that the peer did not have

- State: fixed
- Harm: minor
- Found by: a tester
- Test: `a_peers_small_channel_is_judged_by_its_own_dust_limit` in `crates/ldk/tests/node/openings.rs`

**How it showed.** The node accepted the channel, and closed it before its funding for a "dust limit of 546 sat". The peer's was 354.

**Cause.** The guard stated LDK's highest dust limit for every peer.

**Fix.** It states the one in the peer's `open_channel` or `accept_channel`. A channel that still does not fit is refused at its first step, before any funding.
