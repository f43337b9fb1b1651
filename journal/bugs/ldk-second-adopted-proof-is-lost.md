# On a restored cluster an LDK node keeps only the first proof that an adopted channel is lost, and its recovery can publish another adopted channel's revoked commitment

- State: fixed
- Harm: revoked state
- Found by: an independent tester of the fixes
- Test: `a_proof_stops_every_start_until_a_recovery` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** A peer proved two adopted channels lost, each with an overdue HTLC. The node stopped as `Behind`, and the peer went away or closed. 63 s into `open_to_recover` the node broadcast the second revoked commitment, and the peer took 9,997,074 sat, in 3 runs of 3. The test gives each channel its own peer, which takes the race out.

**Cause.** The node [keeps one proof](ldk-adopted-proof-is-not-kept.md) and stops before the next is saved. That proof shows the whole store to be old, yet a recovery signs any other adopted commitment after its minute.

**Fix.** "Given up", "doubted" and "refund forbidden" were worked out in several places, for guarded and adopted channels and for first and later starts. Now each channel has one record in the node's store (`losses.rs`), which every start reads alike. Any proof puts all the other channels in doubt, and any recovery the adopted ones. An adopted commitment in doubt is not signed until its own peer has greeted the node at that commitment. Payments and forwards of a guarded channel whose peer closes without a greeting are covered too.

**Cost.** After a recovery, an adopted channel whose peer is gone stays open, and its HTLCs unclaimed, until the operator calls `Guard::vouch_for`. Payments under way on a sound channel are named in an `Alarm` and not retried. If one of its forwards fails on chain before its peer has greeted, the incoming channel closes.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
