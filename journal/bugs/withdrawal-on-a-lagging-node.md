# `withdraw` beside a stuck Bitcoin node kept spent coins as the reserve

- State: fixed
- Harm: wrong answer
- Found by: a tester of earlier testers' leads
- Test: `no_withdrawal_goes_by_a_node_that_is_behind_the_replicas` in `crates/claims/tests/chain/books.rs`

**How it showed.** It said that it kept 25,250,000 sat, and left 17,689,260.

**Cause.** It accepted replicas that were any number of blocks ahead of its own node.

**Fix.** It refuses while three replicas are ahead, and names both heights.

**Cost.** Just after a block, the command may have to be run again.
