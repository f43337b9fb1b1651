# Beside two full disks that have missed a step, and one absent replica, an LDK node cannot start, and loses an adopted channel's forward

- State: open
- Harm: money
- Found by: an independent tester of the connectors
- Test: `a_new_writer_reads_and_checks_a_secret_beside_two_full_disks_that_missed_it_and_an_absent_replica` in `crates/consensus/tests/protocol/disks.rs`

**How it showed.** Two disks filled, a payment on a guarded channel went through the other three, one of those went down, and the node restarted. `Guard::open` blocked with no message until that replica returned.
Nobody closed the adopted channel, and the payer took back 2,000,000 sat that had been paid onward.

**Cause.** A start has each channel's last released secret checked (`look_up` in `crates/ldk/src/survey.rs`). The read before it ends, but that check is refused as `NoMajority`, and the start asks again for ever. The test shows this in the writer, with no LDK.

**Tried.** Nothing yet. Left to try: hold such a channel [as undecided](ldk-no-start-on-full-disks.md), and check its secret later. That check is what stops a node on rolled-back machines, so no adopted commitment may be signed on the strength of skipping it.
