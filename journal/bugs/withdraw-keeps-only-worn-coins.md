# `withdraw` kept worn coins as the reserve, and took every good one

- State: fixed
- Harm: money
- Found by: a tester of the operator's tools
- Test: `worn_coins_are_kept_last_and_count_for_what_they_bring` in `crates/claims/src/resolver/withdrawal.rs`

**How it showed.** It kept 2,700 coins of 10,000 sat, and sent away 200 of 500,000. At 150 sat/vB an HTLC of 2,000,000 sat then expired.

**Cause.** Coins counted at face value, and were kept by their distance from 250,000 sat.

**Fix.** A coin counts for what it brings at 540 sat/vB, and those under half the usual size are kept after the others.

**Cost.** A worn wallet keeps a larger sum.
