# A restored cluster did not sweep a commitment that it had published after its backups

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `a_commitment_of_ours_that_the_stores_have_lost_is_swept` in `crates/claims/tests/chain/strays.rs`

**How it showed.** The cluster closed a channel, and all five stores were then put back to an earlier state. Our delayed balance stayed unspent.

**Cause.** A close was recognised as ours only by rebuilding it from a stored state.

**Fix.** The commitment's number is in the transaction, and our point follows from it. That finds our balance, and the outputs of any HTLC transactions that we had sent. The close still raises its alarm.
