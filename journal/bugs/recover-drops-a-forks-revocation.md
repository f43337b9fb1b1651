# One more store makes `recover` drop a penalty or an HTLC that the real disk alone gets

- State: fixed
- Harm: money
- Found by: a tester of the operator's tools
- Test: `testing/faults/tests/test_recover_drops_a_forks_revocation.py`

**How it showed.** With `--store real --store image`, in either order, a cheat of 9,000,000 sat got no penalty, and `recover` ended with "Every close so far is swept" and no "Left:" line. An HTLC of 2,000,000 sat, whose commitment and preimage the real disk had, got no claim either. It takes whole images that saved more steps of a channel than the real disks had since, and then `recover` with both kinds of store.

**Cause.** The code in crates/quorumwatch/src/commands/recover/remains.rs merges with the bare `Channel::merge`, which keeps only the state with the higher `seq`. The other's revocations, commitments and preimages go. Replicas call `forks::made_harmless` first, which keeps the revocations (by reading, not the commitments).

**Fix.** Every store's record is kept. A close is read against the one that explains most of it, with any store's revocation and every store's preimages. A waiting close gets its child for an HTLC of either history (`crates/claims/tests/chain/rescues.rs`). `made_harmless` would not do: it keeps no commitments, and two histories that are far apart need not show.
