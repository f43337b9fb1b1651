# One node's payments spent what another needed to close a forward's incoming channel

- State: fixed
- Harm: money
- Found by: a tester of clusters with several nodes
- Test: `a_neighbours_timeouts_leave_a_forward_its_incoming_close` in `crates/claims/tests/chain/books.rs`

**How it showed.** A neighbour's 400 timeouts left 67,750 of 2,500,000 sat. A forward of 1,000,000 sat was paid onward, and its incoming close never confirmed.

**Cause.** Admission counted that close. The ledger gave it only what was left over, which in a short wallet is nothing.

**Fix.** Incoming closes are part of each node's need. A short wallet finds them by payment hash, and reserves for them by value over cost, as for an HTLC. A channel whose own HTLCs are too small to claim now counts too.
On real processes that was not enough: the reservation lapsed between the block that showed the preimage and its saving. An offered HTLC now stands for the incoming one until then. Only the tester's scene showed that gap.

**Cost.** A short wallet has that much less for its other HTLCs.
