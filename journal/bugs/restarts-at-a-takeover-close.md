# A lost receipt can close a channel that has no HTLC, if three replicas restart in the moment that a short-lived writer takes over

- State: open
- Harm: stops
- Found by: a developer, by reading
- Test: `also_if_they_restart_in_the_moment_of_the_takeover` in `crates/quorum/tests/protocol/receipts.rs`

**How it showed.** Only in a test. A node dies within 5 ms of removing a channel's last HTLC. Its successor dies within a second of taking over, and three replicas restart within one round trip of that takeover, or are still rejoining. If no node runs until the HTLC's expiry, the channel is closed at its newest state.

**Cause.** The look that [follows a takeover](lost-receipt-and-restarts-close.md) had not ended, and an acceptance counts only within one life.

**Tried.** Nothing was built. A replica could save the tail again under an epoch of its own, as a writer does. All five would then duel over the one epoch, and delay closes that are due.
