# A crash inside a recovery of Core Lightning could lead it to publish an unguarded channel's revoked commitment

- State: fixed
- Harm: revoked state
- Found by: a review
- Test: `a_recovery_that_is_cut_short_runs_again` in `crates/cln/tests/scripted/revoked.rs`

**How it showed.** Under the scripted node, the next start took the old database for level. It gave the node a preimage, with which the node closes the incoming channel.

**Cause.** The header and each entry were written one by one, and each write turns off a check that may have been the only one to fail.

**Fix.** One transaction writes them all.

**Since the journal lies in the datastore,** which has no transactions, the header says first that a recovery is under way, and a start that finds this recovers again. `a_recovery_survives_a_crash_between_any_two_rows` in `crates/cln/tests/scripted/journal.rs` plays that.
