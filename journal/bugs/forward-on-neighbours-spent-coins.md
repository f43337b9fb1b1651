# A forward was admitted against coins that a neighbour's closes had spent

- State: fixed
- Harm: money
- Found by: a tester of clusters with several nodes
- Test: `fees_that_a_neighbour_has_offered_back_no_forward` in `crates/claims/tests/chain/books.rs`

**How it showed.** All 100 coins were spent in the mempool, nearly all on fees. Another node's forward of 1,000,000 sat was admitted, and lost.

**Cause.** Each node's guaranteed part was taken from the coins' full value.

**Fix.** A coin that a claim holds counts for its change, and the fee comes off the need that it pays. See [the books](../one-valuation.md).

**Cost.** A mass close that spends the whole wallet stops every node's forwards.
