# Replicas whose stores were all old or damaged sent no penalty, though each held the revocation

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `stores_that_are_all_old_or_damaged_punish_a_cheat` in `crates/claims/tests/chain/restarts.rs`

**How it showed.** All five were restored with no reboot, so each witness exposed its store. A cheat of 9,000,000 sat was unpunished after 148 blocks, and our balance of an honest close was not swept.

**Cause.** A lost store may hold only part of a channel, so it left every claim to its peers, even when all of them did the same.

**Fix.** It does so only while a peer says that it can send.

**Cost.** Lost stores take no turns, so several may send the same claim.
