# After a skipped block, alarms called the fee wallet short before a scan had found all of it

- State: fixed
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `a_wallet_is_not_called_short_while_its_top_up_may_be_in_a_skipped_block` in `crates/claims/tests/chain/failing_calls.rs`

**How it showed.** Only in the test. The alarm named a missing sum that ignored a top-up in the skipped block.

**Cause.** `Wallet::is_ready` ignored that a new scan was wanted.

**Fix.** It is false until that scan has ended, as after a start.

**Cost.** Shortage alarms and splits ahead of need wait for the scan.
