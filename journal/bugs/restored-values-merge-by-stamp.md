# A value that is put on restored stores can give way to an earlier put when the newer stores return

- State: open
- Harm: lost data
- Found by: a developer
- Test: `a_value_that_was_put_on_the_backups_is_not_overwritten_by_an_earlier_put` in `crates/quorum/tests/protocol/forks.rs`

**How it showed.** Only in a test. Three or more stores are restored, and the node puts a value before any proof comes. If the lost stores had seen more writers than the backups, their earlier put wins when they return. Otherwise the later one does, though it was made without knowing the earlier.

**Cause.** The highest stamp wins, and both histories count epochs on from the backup.

**Tried.** Puts stop once the loss is proven, and before that the stores [cannot know](old-disks-with-no-proof-publish-a-revoked-state.md). Both puts were confirmed and a value holds one, so either choice loses the other. Keeping both would need a read that returns rivals, and a node that can choose between them.
