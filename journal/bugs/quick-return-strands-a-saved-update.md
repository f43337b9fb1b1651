# Three real disks that return beside images within half a second can all give up their last update, which leaves its channel to the peer

- State: open
- Harm: stops
- Found by: the simulator, in one of 6,000 restores
- Test: `three_givers_that_return_in_quick_succession_bring_their_update_back` in `testing/sim/tests/seeds.rs`

**How it showed.** Restore 4694 breaks the rule that a channel with one history closes. Nothing revoked is signed.

**Cause.** The third disk rejoined from three peers that had yet to copy the second's [kept share](../kept-shares.md), so it dropped its tail too. The three shares then proved an update that nobody held.

**Left to try.** Setting the whole tail aside with its shares. The test goes by a seed, so it may stop showing the bug when timings change.
