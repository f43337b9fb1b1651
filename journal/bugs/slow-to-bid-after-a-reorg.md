# Amid a mass close, a block that follows a reorg within about a second can make a penalty late

- State: open
- Harm: late penalty
- Found by: the audit
- Test: `after_a_reorg_a_penalty_waits_for_no_rate_to_settle` and `after_a_reorg_a_penalty_waits_for_no_dead_sender` in `crates/claims/tests/chain/hurried.rs`

**How it showed.** A reorg put back a penalty at 6 sat/vB, behind three blocks of our own closes. The blocks came 0.5 and 1.7 s later, and the higher bid went out after 1.5 s. One of 404 cheats took 4 blocks. No money was lost.

**Mended.** Its sender had just died. Every replica now raises at once a penalty that a reorg has put back too cheap.

**What is left.** A replica that sees a higher rate than the others waits 150 ms for them. It then ranks every claim, which takes 0.1 s for 11,000, reads the mempool and has its majority round, one after the other.
On the real chain a block comes within a second once in 600 times, and the penalty is late only if that block is its third.
