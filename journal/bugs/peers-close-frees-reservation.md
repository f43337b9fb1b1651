# A forward lost its reservation when the onward peer closed, and idle closes could then cost its HTLC

- State: fixed
- Harm: money
- Found by: a review
- Test: `a_forward_keeps_its_reservation_when_the_onward_peer_closes`, `idle_closes_in_a_dip_leave_what_htlcs_need_when_fees_return` in `crates/claims/tests/chain/shortages.rs`

**How it showed.** Ten forwards of 2,000,000 sat were pending, with four coins in the wallet. The onward peer closed, 90 idle channels were closed, and then the preimages came. Two were won. In a second scene, idle closes in a dip of fees spent what 20 HTLCs needed afterwards.

**Cause.** An HTLC on their commitment pays for its own claim, so it counted for nothing, though it stood for the incoming one. Admission had the same gap in 0.4.0. And reservations follow the going rate.

**Fix.** An offered HTLC counts on either commitment. Closes without HTLCs also leave what the HTLCs cost at 50 sat/vB.
