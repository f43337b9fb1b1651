# An ordered close paid no fee once a small HTLC on its channel had expired

- State: fixed
- Harm: stops
- Found by: a tester of the clients
- Test: `an_order_pays_for_its_close_whatever_has_become_of_a_small_htlc` in `crates/claims/tests/chain/orders.rs`

**How it showed.** A close within 6 blocks was unconfirmed after 20, with an ample wallet and no alarm.

**Cause.** An order whose deadline came after an HTLC's did not count as one, so the close could pay only what that HTLC was worth.

**Fix.** An order's budget is a floor (`claims/src/resolver/owed.rs`).

**Cost.** A close that release 0.3.0 froze for an HTLC has no mark that nobody ordered it, and may now pay as much.
