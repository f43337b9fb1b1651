# Between two nodes, the payer's end is pruned while its HTLC is unspent, so a paid payment reads as failed for good

- State: fixed
- Harm: wrong answer
- Found by: a tester of many nodes
- Test: `a_payer_that_leaves_an_htlc_to_the_other_end_is_told_that_it_is_paid` in `crates/claims/tests/chain/both_ends.rs`

**How it showed.** The payer got `HtlcUnclaimed` and `Resolved`. The payee's end then took the HTLC by preimage (8,000 and 3,000,000 sat). The payer got no `Preimage`, and reads PHASE_CLOSED without one, which means "failed", so it may pay again. It takes plain use: a forced close with a small HTLC, and 100 blocks of high fees. With an empty wallet, any amount.

**Cause.** The code in crates/claims/src/resolver/case.rs drops an HTLC that is left to the other end, with no claim or wake, so `finish` calls the case resolved.

**Fix.** While an offered HTLC's output is unspent, the payer's end takes its preimage from the other end. The payer is told `Preimage`, and its tombstone keeps it. Never resolving the case would have kept the channel and its reserve.

**Cost.** The payer hears "paid" before the payee has claimed.
