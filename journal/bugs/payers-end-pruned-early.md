# Between two nodes, the payer's end is pruned while its HTLC is unspent, so a paid payment reads as failed for good

- State: open
- Harm: wrong answer
- Found by: a tester of many nodes
- Test: `faults/tests/open/test_payers_end_pruned_early.py`

**How it showed.** The payer got `HtlcUnclaimed` and `Resolved`. The payee's end then took the HTLC by preimage (8,000 and 3,000,000 sat). The payer got no `Preimage`, and reads PHASE_CLOSED without one, which means "failed", so it may pay again. It takes plain use: a forced close with a small HTLC, and 100 blocks of high fees. With an empty wallet, any amount.

**Cause.** The code in crates/claims/src/resolver/case.rs drops an HTLC that is left to the other end, with no claim or wake, so `finish` calls the case resolved.

**Left to try.** Never resolve a case while an offered HTLC's output is unspent. Or give the payer its other end's preimage.
