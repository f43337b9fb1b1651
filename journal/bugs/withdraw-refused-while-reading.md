# `fee-wallet withdraw` said that too few replicas were trusted, just after their start

- State: fixed
- Harm: minor
- Found by: a run of CI
- Test: `it_sends_nothing_on_stale_or_doubtful_news` in `crates/quorumwatch/tests/operator/fee_wallet.rs`, which met the race once

**Cause.** By reading: a replica that has yet to scan for coins or to look a funding up no longer counted, and the command asked only once. No release had this bug.

**Fix.** It waits up to 10 s for replicas that are reading the chain.
