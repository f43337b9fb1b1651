# During a rolling upgrade from 0.5.0, a damaged value is mended only once another of its holders is upgraded

- State: fixed
- Harm: stops
- Found by: a tester of the fixes to values
- Test: `crates/wire/tests/links.rs` shows that another wire version is refused

**How it showed.** The first upgraded replica stayed damaged, and `status --wait` failed, beside four sound copies. Reads were right, and it mended once the others were upgraded.

**Cause.** [The fix for forgotten values](read-errors-forget-values.md) asks with a request that 0.5.0 does not know.

**Fix.** Release 0.7.0 speaks wire 5 and [mixes with no other](../formats.md#one-wire-version-at-a-time), so every peer knows the request.
