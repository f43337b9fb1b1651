# During a rolling upgrade from 0.5.0, a damaged value is mended only once another of its holders is upgraded

- State: open
- Harm: stops
- Found by: a tester of the fixes to values
- Test: `a_value_is_mended_from_peers_of_the_last_release` in `crates/consensus/tests/protocol/values.rs`

**How it showed.** The first upgraded replica stayed damaged, and `status --wait` failed, beside four sound copies. Reads were right, and it mended once the others were upgraded.

**Cause.** [The fix for forgotten values](read-errors-forget-values.md) asks with a request that 0.5.0 does not know.

**Left to try.** Raise the wire version between replicas, which would end rolling upgrades from 0.5.0. Or also ask a silent peer in the old way, for bytes only.
