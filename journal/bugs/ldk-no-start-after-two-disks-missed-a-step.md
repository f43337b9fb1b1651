# Beside two full disks that have missed a step, and one absent replica, an LDK node cannot start, and loses an adopted channel's forward

- State: fixed
- Harm: money
- Found by: an independent tester of the connectors
- Test: `a_new_writer_reads_and_checks_a_secret_beside_two_full_disks_that_missed_it_and_an_absent_replica` in `crates/consensus/tests/protocol/disks.rs`, `so_it_does_if_those_disks_have_missed_a_payment` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** Two disks filled, a payment on a guarded channel went through the other three, one of those went down, and the node restarted. `Guard::open` blocked with no message until that replica returned.
Nobody closed the adopted channel, and the payer took back 2,000,000 sat that had been paid onward.

**Cause.** A start has each channel's last released secret checked. A replica that lacks that state looks at three trusted ones, copies it, and answers the next try. A full disk copies no state, so it looked for ever, and only two replicas answered.

**Fix.** A full disk answers the check from the look itself, if that reaches the secret (`consensus/src/trust/suspicions.rs`). That serves the gateway and Core Lightning too. It remembers nothing, so no answer is older than its look. Of three that answer, one has saved the step, and judges by its own disk.
Skipping the check at a start was the other way. But that check is what stops a node on rolled-back machines.

**Cost.** One look for each such check. A full replica of 0.5.0 still gives no answer.
