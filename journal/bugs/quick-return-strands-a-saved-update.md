# Three real disks that returned beside images within half a second could all give up their last update, which left its channel to the peer

- State: fixed
- Harm: stops
- Found by: the simulator, in one of 6,000 restores
- Test: `three_to_five_images_never_serve_and_the_real_disks_resume` in `crates/consensus/tests/protocol/marks.rs`

**How it showed.** Restore 4694 breaks the rule that a channel with one history closes. Nothing revoked is signed.

**Cause.** The third disk rejoined from three peers that had yet to copy the second's [kept share](../kept-shares.md), so it dropped its tail too. The three shares then proved an update that nobody held.

**Fix.** Images no longer pass their [marks](../marks.md), so no real disk rejoins from them. Once images from [the window](../../docs/promises.md#the-window) have served, the cluster no longer promises to go on, only to sign nothing revoked.
