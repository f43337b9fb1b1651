# A lost receipt can close a channel that has no HTLC, if three replicas restart in the moment that a short-lived writer takes over

- State: fixed
- Harm: stops
- Found by: a developer, by reading
- Test: `also_if_they_restart_in_the_moment_of_the_takeover` in `crates/consensus/tests/protocol/receipts.rs`

**How it showed.** Only in a test. A node dies within 5 ms of removing a channel's last HTLC. Its successor dies within a second of taking over, and three replicas restart within one round trip of that takeover, or are still rejoining. If no node runs until the HTLC's expiry, the channel is closed at its newest state.

**Cause.** The look that [follows a takeover](lost-receipt-and-restarts-close.md) had not ended, and an acceptance counted only within one life.

**Tried.** A stored bit would outlast a crash but no reboot, since an old disk could bring back an acceptance that a rejoin had cancelled. A replica could save the tail again under an epoch of its own, as a writer does. All five would then duel over the one epoch, and delay closes that are due.

**Fix.** A record stores the stamp and vector of each share that it gave for its tail, as one hash. A look settles a valid tail once three replicas name the same one, which is just what the writer saw.
The model already lets an asker act on any three such answers, however old, so the rule is not new. If one of those three is away, the look still depends on the others' acceptances.
