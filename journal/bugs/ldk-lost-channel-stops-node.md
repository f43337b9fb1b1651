# After `accept-loss`, one lost channel stopped every channel of an LDK node

- State: fixed
- Harm: stops
- Found by: an independent tester of the clients
- Test: `a_lost_channel_holds_up_no_other` in `crates/ldk/tests/node/restores.rs`

**How it showed.** No step was saved on any channel while `status` said SERVING, and restarts did not help.

**Cause.** A fact for a lost commitment gets `ClusterBehind` for good. The guard sent it again for ever, and every step waits for the facts before it.

**Fix.** Once the loss is accepted, that answer is final for an outdated channel, for facts, steps and closes alike. The channel is `Refused`.
