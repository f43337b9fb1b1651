# A claim that has spent its budget cannot be announced again to a miner that has dropped it

- State: open
- Harm: money
- Found by: the simulator's sieges
- Test: `a_claim_that_the_miner_lacks_is_announced_again_in_time` in `testing/sim/tests/open_bugs.rs`

**How it showed.** Sieges failed on it until 6724ea2 stopped counting such blocks. The restored rule met it in one of about 7,000 sieges, 8039. Changes to the replicas have shifted that seed since, so its test is marked as a race and needs a directed one.

**Cause.** Nodes do not announce the same bytes twice, and take other bytes only for a higher fee. A claim that pays nearly all it claims has no room for that.

**Tried.** Each bid holds back room for announcements, which makes it rare.
