# A value that is put on whole images of three machines can give way to an earlier put when the real disks return

- State: open
- Harm: lost data
- Found by: a developer
- Test: `a_value_that_was_put_on_images_is_not_overwritten_by_an_earlier_put` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** Only in a test. Three or more stores are restored, and the node puts a value before any proof comes. If the lost stores had seen more writers than the backups, their earlier put wins when they return. Otherwise the later one does, though it was made without knowing the earlier.

**Cause.** The highest stamp wins, and both histories count epochs on from the backup.

**Mended for restored stores.** A [durable witness](../durable-witness.md) exposes the restored stores, so they take no put. Three machines that are rolled back with both of their devices still pass, which [no design can prevent](../../docs/promises.md#what-no-design-can-fix). Tripped stores could write their last writer's values again under its [lifted epoch](only-gateway-is-fenced.md), which is not built.
