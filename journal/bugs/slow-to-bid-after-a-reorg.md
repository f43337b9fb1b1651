# A block that followed a reorg within about a second could make a penalty late

- State: fixed
- Harm: late penalty
- Found by: the audit
- Test: `after_a_reorg_a_penalty_waits_for_no_rate_to_settle` and `after_a_reorg_a_penalty_waits_for_no_dead_sender` in `crates/claims/tests/chain/hurried.rs`

**How it showed.** A reorg put back a penalty at 6 sat/vB, behind three blocks of our own closes. The blocks came 0.5 and 1.7 s later, and the higher bid went out after 1.5 s. One of 404 cheats took 4 blocks. No money was lost.

**Cause.** Its sender had just died, and a replica that sees a higher rate than the others waited 150 ms for them.

**Fix.** Every replica raises at once a penalty that a reorg has put back, and waits for neither.

**What remains** is work, and no wait: it ranks every claim, which takes 0.1 s for 11,000, reads the mempool and has its majority round. No penalty gets into a block that comes before that.
