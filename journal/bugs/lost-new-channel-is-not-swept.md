# A restored cluster did not sweep the peer's close of a channel that was opened after its backups

- State: fixed
- Harm: money
- Found by: an independent tester of the fixes, by reading
- Test: `a_lost_channel_that_the_backups_lack_is_swept` in `crates/claims/tests/chain/strays.rs`

**How it showed.** All five stores were restored from backups that lacked a channel. Our output of the peer's close stayed unspent.

**Cause.** The output's key derived from the channel's id, which is random and was lost with the stores.

**Fix.** A new channel's payment key is one of 1,000 that derive from the seed alone. Every replica looks for their scripts in its scan at start and in each block, and sweeps any output that no known close explains.
An older channel keeps its own key, so `quorumwatch recover` needs its id.
