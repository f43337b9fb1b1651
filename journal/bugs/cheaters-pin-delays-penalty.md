# A cheater can hold up the penalty on an HTLC for over 3 blocks, with a pin that we could afford to outbid

- State: open
- Harm: late penalty
- Found by: the simulator's sieges, once a loosened check was restored
- Test: `a_penalty_outbids_a_cheaters_pin_that_it_can_afford` in `testing/sim/tests/open_bugs.rs`

**How it showed.** In 132 of 5,000 sieges, an HTLC of a revoked commitment stayed untaken for three blocks in which outbidding the cheater cost under 30% of it. The cheater's transaction paid too little to confirm.

**Cause.** A penalty pays nothing to outbid a rival, since we take that rival's output if it is mined. That costs time and no money, but the promise is 3 blocks. The judge was changed to match in e7ab687.

**Tried.** Nothing since e7ab687 dropped the subsidy with which an earlier budget outbid such rivals. The likely fix outbids only a rival that a block has passed over, within the HTLC's own value.
