# A neighbour's pending payments left a node nothing to outbid a cheap pin with

- State: fixed
- Harm: money
- Found by: a tester of clusters with several nodes
- Test: `a_neighbours_payments_leave_a_node_its_guaranteed_part_against_a_pin` in `crates/claims/tests/chain/books.rs`

**How it showed.** A pin of 100,000 sat won a forward of 1,000,000. Our best bid was 17,368 sat, with 2,466,747 in the wallet.

**Cause.** A climb had only the surplus, and the neighbour's distant HTLCs had reserved all of it.

**Fix.** Once a block has passed a node's timeout over, the ledger sets the rest of that node's guaranteed part aside for it, up to the HTLC's value.

**Cost.** That comes out of the reservations of nodes that are past their equal share. A lone node's climbs still leave its own reservations alone, so with a short wallet it can lose to such a pin.
