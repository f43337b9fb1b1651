# A forward was admitted against a coin that a priced-out close held

- State: fixed
- Harm: money
- Found by: a tester of earlier testers' leads
- Test: `a_coin_that_a_rise_may_strand_backs_no_forward` in `crates/claims/tests/chain/books.rs`

**How it showed.** A close stuck with the wallet's only coin. A forward of 90,000 sat was then admitted, and lost with 700,000 sat unspent.

**Cause.** Admission left out only the coins that seemed pinned. The stuck child paid more than the forward's close could replace.

**Fix.** In [the books](../one-valuation.md), a coin backs no forward while its claim is stuck, or would be after the rise that admission allows for. It still counts if any close could replace that claim. Claims that are priced out also take at most half of the wallet between them.

**Cost.** A small wallet declines some forwards while such a claim is out.
