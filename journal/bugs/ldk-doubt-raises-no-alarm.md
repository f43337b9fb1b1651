# A node's doubt stopped the defence of its HTLCs, and `status` did not say so

- State: fixed
- Harm: money
- Found by: a tester of the fixes
- Test: `it_is_an_alarm_until_it_is_lifted` in `crates/consensus/tests/protocol/doubts.rs`

**How it showed.** An adopted peer proved an old backup old, on a sound cluster. An HTLC of 1,000,000 sat on a guarded channel then expired with no alarm. No release had this.

**Cause.** Only `channel show` knew of a [doubt](../ldk-images.md#doubts).

**Fix.** Each replica raises an alarm while a channel is in doubt. The HTLC is still undefended until the operator acts, since the commitment may be revoked.
