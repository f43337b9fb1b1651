# A lost store that held the revocation left the cheat to full peers, which had never heard of the channel

- State: fixed
- Harm: late penalty
- Found by: a tester of the stores
- Test: `a_lost_store_punishes_a_cheat_that_its_full_peers_have_never_heard_of` in `crates/claims/tests/chain/little_trust.rs`

**How it showed.** Three connected replicas reached the chain, one held the revocation, and none sent a penalty in 3 blocks.

**Cause.** A lost store [left every claim to any peer that could send](lost-stores-send-no-penalty.md).

**Fix.** It sends what the mempool still lacks once all the others have had their turn, which for a penalty is after a second.

**Cost.** None.
