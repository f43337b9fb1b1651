# The newer stores did not end BEHIND unless each machine was rebooted for the swap

- State: fixed
- Harm: stops
- Found by: an independent tester of the core protocol
- Test: `a_store_returns_though_its_stand_in_s_witness_speaks_against_it` in `crates/quorum/tests/protocol/setbacks.rs`

**How it showed.** All five newer stores were put back with plain restarts. All were trusted, and `status` said BEHIND for good.

**Cause.** A backup has its store's name. Once it had written more than was lost, its witness showed the real store to be old, and only a store with nothing against it could count as returned.

**Fix.** Any undamaged store that starts with the proven state has returned. It still rejoins as a lost one.
