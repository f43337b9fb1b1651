# A value that is put on whole images of three machines whose clocks have lost the date can give way to an earlier put when the real disks return

- State: open
- Harm: lost data
- Found by: a developer
- Test: `nor_is_one_that_was_put_on_images_whose_clocks_have_lost_the_date` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** Only in a test. Three or more stores are restored, and the node puts a value before any proof comes. If the lost stores had seen more writers than the backups, their earlier put wins when they return.

**Cause.** The highest stamp wins, and both histories counted epochs on from the backup.

**Mended.** A [durable witness](../durable-witness.md) exposes restored stores, so they take no put. On whole images a new writer [counts on from the date](../dated-lives.md), so its put wins, with or without a proof.

**What is left.** The images' clocks are behind the real disks' last epoch, or the node runs the library of 0.5.0. With no proof, no rule can do better: swap the two histories' order in time, and every disk holds the same bytes.
With a proof, tripped stores could write their last writer's values again under its [lifted epoch](only-gateway-is-fenced.md), which is not built.
