# After a restore, two histories of a channel that are two or more updates apart can merge with no alarm

- State: fixed
- Harm: money
- Found by: a developer
- Test: `five_backups_serve_at_no_command_and_the_real_disks_resume_in_any_order` in `crates/consensus/tests/protocol/lost_stores.rs`

**How it showed.** Only in a test. Three or more stores are restored, and a peer goes on from the old state before any proof comes. When the newer stores return, the history that is ahead in every number is kept. Its commitment is not revoked, but the other's payments are gone, and a penalty lacks the other's HTLCs.

**Cause.** A state names only the digest before its own, so nothing shows whether it descends from one that is further back.

**Fix.** A [durable witness](../durable-witness.md) exposes the restored stores, so they write no second history. Three machines that are rolled back with both of their devices still pass, which [no design can prevent](../../docs/promises.md#what-no-design-can-fix).
