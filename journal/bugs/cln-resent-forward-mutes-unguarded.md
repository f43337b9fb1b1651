# In an outage, a forward that was sent again muted an unguarded Core Lightning channel

- State: fixed
- Harm: stops
- Found by: a tester of the connectors
- Test: `a_saved_forward_is_sent_again_in_an_outage` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** A peer came back with a forward unacknowledged. Its own payment stayed pending, and it closed the channel.

**Cause.** [The count of offers](cln-backup-lacks-unguarded-forward.md) was put again before the commitment left, though a majority had it.

**Fix.** The journal keeps the count that a majority has confirmed, and only a higher one is put.

**Cost.** One more flush for a commitment with a forward from a guarded channel to an unguarded one.
