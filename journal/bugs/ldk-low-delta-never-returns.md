# After one decline, an LDK router whose `cltv_expiry_delta` was under 48 never forwarded again

- State: fixed
- Harm: stops
- Found by: a tester of the LDK connector
- Test: `a_delta_under_ldks_minimum_comes_back_after_a_decline` in `crates/ldk/tests/node/mishaps.rs`

**How it showed.** Both deltas stayed at 32,808, also after a restart.

**Cause.** LDK starts with such a delta and takes it for 48, but refuses to set it.

**Fix.** The guard puts back at least 48.
