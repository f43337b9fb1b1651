# While no node gave its blocks, no claim's fee rose, and a penalty was late

- State: fixed
- Harm: late penalty
- Found by: an independent tester of claims on chain
- Test: `a_penalty_climbs_while_no_node_gives_its_blocks` in `crates/claims/tests/chain/climbs/catch_ups.rs`

**How it showed.** The nodes refused `getblock`, and fees went from 2 to 40 sat/vB while the estimates lagged. A penalty stayed at 4 sat/vB for five blocks.

**Cause.** A block that could not be read counted as full of our own claims, which is no miss.

**Fix.** It counts as a miss, unless our waiting claims could have filled half of it (`claims/src/tracker/blocks.rs`).

**Cost.** Such claims climb as they do where blocks tell no rate, and may pay more than was needed. In a backlog of half a block they still go by the estimates alone.
