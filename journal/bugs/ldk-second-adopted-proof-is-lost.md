# On a restored cluster an LDK node keeps only the first proof that an adopted channel is lost, and its recovery can publish another adopted channel's revoked commitment

- State: open
- Harm: revoked state
- Found by: an independent tester of the fixes
- Test: `one_kept_proof_holds_back_every_adopted_commitment` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** A peer proved two adopted channels lost, each with an overdue HTLC. The node stopped as `Behind`, and the peer went away or closed. 63 s into `open_to_recover` the node broadcast the second revoked commitment, and the peer took 9,997,074 sat, in 3 runs of 3. The test gives each channel its own peer, which takes the race out.

**Cause.** The node [keeps one proof](ldk-adopted-proof-is-not-kept.md) and stops before the next is saved. That proof shows the whole store to be old, yet a recovery signs any other adopted commitment after its minute.

**Tried.** No fix has been tried. The likely one: once any proof is kept, an adopted commitment waits for the greeting of its own peer, or for the operator.
