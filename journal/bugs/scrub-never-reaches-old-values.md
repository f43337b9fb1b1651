# Under steady puts the scrub never verified old values again

- State: fixed
- Harm: minor
- Found by: a tester of the store
- Test: `the_scrub_comes_back_to_old_values_however_many_new_ones_are_put` in `crates/store/tests/store/values.rs`

**How it showed.** At 10 MiB of puts a second, four passes missed a flipped bit in a value that rested.

**Cause.** Each pass went on from the last file's number, and new files came faster than it read.

**Fix.** A round takes the files that exist when it begins. `store_scrubs` still counts passes, of which a round may take several.
