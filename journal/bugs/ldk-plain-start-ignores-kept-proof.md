# A plain start of an LDK node can run on despite an adopted channel's kept proof, and a paid payment is then reported as failed

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the fixes
- Test: `a_proof_stops_every_start_until_a_recovery` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** On a restored cluster a peer proved an adopted channel lost and closed it, and the node stopped as `Behind`. Once the close was mined, a start with `Guard::open` ran on. The recovery after it gave `PaymentFailed` for 2,000,000 sat that had been paid, with no `Alarm`, in 2 runs of 2.

**Cause.** A plain start only loads the kept proof, and LDK asks for no signature once the close is mined. LDK then drops the payment as the manager is next read, before `list_doubts`. The doubts of an adopted channel have no hashes, so they rest on that list alone.

**Fix.** A plain start stops as `Behind` for a kept proof that no recovery has acted on. The proof may have been copied to the newer stores, so the start compares it with the store's commitment, whose number it gets by making a copy of the monitor ask for a signature (`a_kept_proof_does_not_stop_a_node_on_the_newer_stores`). The doubts of an adopted channel now have its hashes.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
