# A value that is put on restored stores can give way to an earlier put when the newer stores return

- State: fixed
- Harm: lost data
- Found by: a developer
- Test: `five_backups_serve_at_no_command_and_the_real_disks_resume_in_any_order` in `crates/consensus/tests/protocol/lost_stores.rs`

**How it showed.** Only in a test. Three or more stores are restored, and the node puts a value before any proof comes. If the lost stores had seen more writers than the backups, their earlier put wins when they return. Otherwise the later one does, though it was made without knowing the earlier.

**Cause.** The highest stamp wins, and both histories count epochs on from the backup.

**Fix.** A [durable witness](../durable-witness.md) exposes the restored stores, so they take no put. Three machines that are rolled back with both of their devices still pass, which [no design can prevent](../../docs/promises.md#what-no-design-can-fix).
