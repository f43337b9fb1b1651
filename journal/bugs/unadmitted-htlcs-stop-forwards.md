# A peer stopped all forwards with HTLCs that were never admitted

- State: fixed
- Harm: stops
- Found by: a tester of the clients
- Test: `htlcs_that_a_peer_has_parked_count_for_no_more_than_they_are_worth` in `crates/claims/tests/chain/books.rs`

**How it showed.** 483 parked HTLCs of 400 sat shared the hash of an invoice that was then paid. They blocked a wallet of 1,750,000 sat.

**Cause.** Admission charged that channel's whole close, which no budget would ever pay. Without the preimage it did the same, once any forward was pending, by taking that channel for the incoming one.

**Fix.** The peer's outputs add no more to the need than the HTLCs could repay.

**Cost.** None.
