# A small forward to an offline peer closes a Core Lightning payer's healthy channel

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_small_forward_is_given_up_though_its_close_never_confirms` in `crates/cln/tests/scripted/refunds.rs`

**How it showed.** The onward channel was not worth its close. A refund of 2,000 sat was held until the payer closed by force.

**Cause.** Up to 20,000 sat were risked only once the close had confirmed.

**Fix.** If all that a closing channel still offers is within that sum, each HTLC is given up 18 blocks after its expiry, once a majority has shown no preimage for it.
