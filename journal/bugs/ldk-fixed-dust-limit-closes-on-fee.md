# The guard lowered an LDK node's fixed dust limit for good, and a peer's honest `update_fee` then closed the channel

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_peers_new_fee_is_not_judged_by_the_guards_cap_on_dust` in `crates/ldk/tests/node/fees.rs`

**How it showed.** The node allowed 50,000 sat, and the guard 16,666. A rise from 4 to 10 sat/vB made 17,786 sat of dust, and LDK closed. No release had this.

**Cause.** [The cap on dust](ldk-dust-closes-channel.md) remembered the node's setting only if that was a multiplier, so the handler had nothing to put back for an `update_fee`.

**Fix.** It remembers either kind.

**Since.** A new channel's [slots bound its dust](../fee-share.md). Only an older one has a cap, which is fixed, and gives way to the manager's default for a peer's `update_fee`.
