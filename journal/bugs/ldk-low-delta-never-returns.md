# After one decline, an LDK router whose `cltv_expiry_delta` was under 48 never forwarded again

- State: fixed
- Harm: stops
- Found by: a tester of the LDK connector
- Test: `a_start_lowers_the_deltas_that_an_earlier_release_has_raised` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** Both deltas stayed at 32,808, also after a restart.

**Cause.** LDK starts with such a delta and takes it for 48, but refuses to set it.

**Fix.** The guard puts back at least 48.

No delta [is raised any more](../ldk-declines.md), and a start lowers those that an earlier release has left.
