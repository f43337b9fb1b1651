# A lost receipt can close a channel that has no HTLC, if a second writer came and went and the replicas then restarted

- State: fixed
- Harm: stops
- Found by: an independent reader of the manual
- Test: `a_look_finds_that_update_saved_after_the_replicas_have_restarted` in `crates/consensus/tests/protocol/receipts.rs`

**How it showed.** Only in a test. The replicas cannot tell that the update which removed the last HTLC was saved, so that HTLC's expiry closes the channel. It ends as soon as a node runs again.

**Cause.** Whether a tail was accepted or only copied is [kept in memory](lost-receipt-closes.md).

**Tried.** Counting every tail as accepted is unsafe, as that entry tells. Storing the mark was planned, but an acceptance counts only within one life, so it would not have outlasted a reboot.

**Fix.** Just before its promise rises, a replica counts the tails of the old epoch as accepted, which covers a restart before the takeover. It then looks at those that hold up a deadline, and so settles them before any later restart. Both hold across reboots. [A restart in that very moment](restarts-at-a-takeover-close.md) took another fix.
