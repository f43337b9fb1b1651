# A few closes that are ordered within two blocks wait behind a sibling's mass close

- State: fixed
- Harm: minor
- Found by: a check of the promises
- Test: `a_few_hurried_closes_pass_a_siblings_mass_close` in `crates/claims/tests/chain/siblings.rs`

**How it showed.** Twenty closes that were ordered within 2 blocks, amid other cells' mass closes, took 3.

**Cause.** A cluster takes each sibling to have a backlog like its own. With 20 closes it saw none, and bid a third over the going rate for its last block. A sibling with no block to spare bids two fifths over it, or more.

**Fix.** Once siblings fill half a block, closes that were ordered within fewer than 6 blocks bid as a penalty does, up to a tenth of a block of them. Doing so for every close in its last block would have the tails of twelve mass closes all pay three times the rate.
