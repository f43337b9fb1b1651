# After a start with no majority, Core Lightning misses a claim on chain

- State: fixed
- Harm: money
- Found by: a tester of Core Lightning
- Test: `onchaind_gets_its_point_without_the_cluster` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** The payee claimed 500,000 sat in our guarded close. The node never settled with its unguarded payer, who took them back.

**Cause.** `onchaind` first asks for our commitment's point, and every request waited for a majority.

**Fix.** The journal keeps the points that the cluster has given, and a point that is known is answered at once.

**Cost.** An entry is 1.3 kB longer, in format 2. One that is migrated has no points until its channel is next used.

**The tester's control** asserts that the payee's claim is mined as soon as the payer has an outcome, and the payer is paid a block sooner. With up to three more blocks for the claim, and the outcome read before them, both scenes pass.
