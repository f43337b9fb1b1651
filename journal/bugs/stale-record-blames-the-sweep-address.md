# A replica with a stale record took the peer's output of a cooperative close for ours

- State: fixed
- Harm: wrong answer
- Found by: the audit
- Test: `a_replica_that_knows_of_a_cooperative_close_but_not_its_state_blames_no_address` in `crates/claims/tests/chain/stale_closes.rs`

**How it showed.** A replica woke from a pause, raised the alarm that a close had paid another address, and reported the peer's 50,015,855 sat as swept. That lasted until it restarted.

**Cause.** It knew that the close was agreed, but held an earlier state with a higher balance, which only the peer's output reached. That reading counted as complete, so it was never made again.

**Fix.** Another address than the sweep address is believed only against the frozen state, or a trusted majority's record.
