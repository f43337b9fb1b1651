# Channels that a peer never funded made `close` call the wallet short

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `channels_that_were_given_up_unfunded_add_nothing_to_the_recommended_reserve` in `crates/claims/tests/chain/books.rs`

**How it showed.** After 700 such channels were given up, `close` counted 700 closes under way and refused. The recommended reserve rose from 25,500,000 to 175,500,000 sat.

**Cause.** Every frozen channel with no confirmed close counted as needing a coin.

**Fix.** A replica counts those that lack their funding with the confirmed ones, and `close`, `status` and `withdraw` go by that count.

**Cost.** If such a funding comes after a withdrawal, its close is paid from the 100 spare coins.
