# Late closes whose HTLCs were 800 blocks off took every fee coin, and an HTLC that was due was lost

- State: fixed
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `late_closes_whose_htlcs_are_far_off_leave_a_due_one_its_coin` in `crates/claims/tests/chain/reserve.rs`

**How it showed.** Four coins served 80 ordered closes, each with a small HTLC. A channel that fell due a block later waited for all of them, and its HTLC of 5,000,000 sat was lost.

**Cause.** A late close gave way only if it had no HTLC at all.

**Fix.** It gives way unless one of its own HTLCs is due within 18 blocks (`claims/src/broadcaster/plan.rs`).
