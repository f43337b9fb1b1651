# Siblings took each other's penalties for the market, paid 2.7 times the fees, and were late

- State: fixed
- Harm: money
- Found by: a tester who followed up others' leads
- Test: `two_clusters_that_are_cheated_at_once_do_not_outbid_each_other` in `crates/claims/tests/chain/siblings.rs`

**How it showed.** In a market of 20 sat/vB, two clusters' bids rose from 41 to 399, and the last penalties took 4 blocks.

**Cause.** A sibling's transaction was known only by a fee coin, and penalties and sweeps spend none.

**Fix.** One whose only output pays a sibling's sweep address is theirs too, if that output has 10 sat for each vB (`claims/src/tracker/siblings.rs`). To hide a rise that way, a stranger must give us 5,000,000 sat in each block.

**Cost.** The file `siblings` gains each sweep address. Until it is written again, siblings are taken to share ours.
