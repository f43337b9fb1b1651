# Peers went on seeking a put that its only holder had forgotten

- State: fixed
- Harm: minor
- Found by: a tester of the fixes to values
- Test: `nobody_goes_on_seeking_a_put_that_was_forgotten` in `crates/consensus/tests/protocol/values.rs`

**How it showed.** After eight lone puts of 256 KiB were damaged and forgotten, idle links carried 4 to 8 MB/s. No release had this.

**Cause.** Only the holder acted on three trusted peers' word that a put was never saved.

**Fix.** A replica that merely seeks the put stops on the same word.
