# With one store half rebuilt, one empty and one without its mark, the cluster waited for the operator and no status said so

- State: fixed
- Harm: stops
- Found by: the simulator, at seed 23113
- Test: `a_status_says_what_is_awaited_beside_a_store_that_is_half_rebuilt` in `crates/consensus/tests/protocol/marks.rs`

**How it showed.** Replica 2 had copied its channels and not its values when replica 3 was emptied, and 0 and 1 rebooted. The bucket had lost 0's mark. Nothing was saved for 100 s, and no replica asked for `attest` or `replace`.

**Cause.** Each replica reported what its own next page lacked. For 0's page of channels, 2 counted as trusted, so only `replace` for 3 was lacking. But 3 and 2 look at the last page too, and for that `attest` for 0 came first. Each left it to the other to ask.

**Fix.** A replica that waits for another's `replace` reports what the whole rejoin lacks, if that is a voucher. The rule for a quorum is unchanged.
