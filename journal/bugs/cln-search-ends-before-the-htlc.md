# After a Core Lightning recovery, a claim over 100 blocks after an unguarded close is missed

- State: fixed
- Harm: money
- Found by: a review, and a tester of Core Lightning
- Test: `a_search_lasts_while_an_incoming_htlc_does` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** The backup lacked a forward. The payee closed, and claimed 110 blocks later. The incoming 500,000 sat expired unclaimed.

**Cause.** The search ended with `onchaind`, which knew of no HTLC and so finished 100 blocks after the close.

**Fix.** The node may forget that channel only once the search has passed the expiry of every HTLC that a closing guarded channel has received. So a restart takes the search up again too.
