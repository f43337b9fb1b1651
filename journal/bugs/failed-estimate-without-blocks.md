# A failed estimate that names no `blocks` is taken for a broken node

- State: fixed
- Harm: minor
- Found by: a reading of the code
- Test: `a_failed_estimate_need_not_name_its_blocks` in `crates/bitcoind/tests/core_replies.rs`

**How it showed.** By reading. Such an answer lost the estimates for all targets, and raised an alarm. Whether Core 32 gives it is not known.

**Cause.** The field was required, though nothing uses it (`bitcoind/src/reply.rs`).

**Fix.** It may be absent.
