# Many reads of large channels fail with "fewer than three trusted replicas", on a healthy cluster

- State: fixed
- Harm: wrong answer
- Found by: a review
- Test: `many_reads_of_large_channels_are_all_answered` in `crates/consensus/tests/protocol/listing.rs`

**How it showed.** `replay` read back only some of 300 channels with 966 HTLCs each.

**Cause.** A replica keeps 512 KiB for an operator's unsent answers, and drops the rest. All reads then asked again at once, and ran out of time.

**Fix.** A client keeps only as many reads with the replicas as recent answers show will fit (`writer/src/reads.rs`). A read's 10 s do not run while it waits in a line that is moving.
