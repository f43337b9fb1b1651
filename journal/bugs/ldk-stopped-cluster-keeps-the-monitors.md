# Once a cluster had stopped for good, an LDK node recovered its adopted channels only from a backup of its store

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `an_adopted_channel_is_recovered_after_a_proof_has_stopped_the_images` in `crates/ldk/tests/node/images.rs`, `the_newest_values_are_exported_and_no_store_changes` in `crates/quorumwatch/tests/operator/export_values.rs`

**How it showed.** Images from [the window](../../docs/promises.md#the-window) served, and a peer's proof stopped them. The real disks then refused too, and `open_to_recover` failed on both. In 0.6.0 the real disks served again. Three lost stores have the same effect.

**Cause.** The monitors are values, and a cluster that does not serve gives none out. `quorumwatch recover` knows only guarded channels.

**Fix.** `quorumwatch export-values` opens stopped stores as on a read-only file system, and writes each value with the highest stamp to a file. `Guard::move_in_to_recover` replays them into a new cluster, without the guard's records of the old one, and with the mark that stops every start but a recovery.
A folder in LDK's own layout was the first idea. But `move_in` and stock LDK would both start from that, and publish a revoked commitment.

**Cost.** The operator has to keep two histories apart, since nothing in a stamp tells them.
