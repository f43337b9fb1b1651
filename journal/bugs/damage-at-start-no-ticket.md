# Damage that a start found was in no metric and no status

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: `a_wrong_byte_in_a_table_s_manifest_is_damage` in `crates/store/tests/store/files.rs`

**How it showed.** A bit of a stopped replica's records was flipped three times. It rejoined each time, and no alert fired.

**Cause.** Only the store that was opened after the rescue was counted.

**Fix.** The count starts at one after such a start.
