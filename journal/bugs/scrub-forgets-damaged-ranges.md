# A scrub that mends a rescued store's records makes it forget which ones it had lost

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_scrub_that_writes_the_records_again_keeps_the_damage` in `crates/store/tests/store/bad_blocks.rs`

**How it showed.** A start found a bad block, and the scrub found another before the rejoin. After the next start the store counted as lost for every record, which beside two other lost stores stops the cluster for good. No release had this bug.

**Cause.** The scrub's checkpoint replaces the flawed file, and did not write the ranges again. By reading, an older file could even have brought back the ranges of an earlier rescue.

**Fix.** Each checkpoint that has every record has the ranges too.
