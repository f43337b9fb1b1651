# A full replica left a freeze to peers that could not reach each other, so no channel was closed

- State: fixed
- Harm: money
- Found by: an independent tester of the core
- Test: `a_full_replica_votes_if_the_others_cannot_reach_each_other` in `crates/consensus/tests/protocol/reserve.rs`

**How it showed.** One zone's disk was full, and the line between the other two was cut. A channel with an HTLC of 3,000,000 sat was sealed and never frozen. No release had this bug.

**Cause.** [Sparing the reserve](needless-votes-burn-full-reserve.md) counted the peers that the full replica hears, and a proposer can use only those that it hears itself.

**Fix.** Each pong already says whom its sender does not hear. A full replica now stands aside only for a proposer that hears three others, and copies nothing only while some peer does.
