# Once a cluster has stopped for good, an LDK node recovers its adopted channels only from a backup of its store

- State: open
- Harm: money
- Found by: a developer, by reading
- Test: `an_adopted_channel_is_recovered_after_a_proof_has_stopped_the_images` in `crates/ldk/tests/node/images.rs`

**How it showed.** Images from [the window](../../docs/promises.md#the-window) served, and a peer's proof stopped them. The real disks then refused too, and `open_to_recover` failed on both. In 0.6.0 the real disks served again. Three lost stores have the same effect.

**Cause.** The monitors are values, and a cluster that does not serve gives none out. `quorumwatch recover` knows only guarded channels. The monitors are still on the disks, so keep those.

**Left to try.** A command that reads a node's values from stopped stores, into a folder that `move_in` takes. A recovery signs no adopted commitment, so a store of any age would be safe.
