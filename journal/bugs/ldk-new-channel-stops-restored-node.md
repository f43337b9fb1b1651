# An LDK node with its own store could not start on a cluster whose backups lack one of its channels

- State: fixed
- Harm: stops
- Found by: a developer, following a tester's lead
- Test: `a_channel_that_the_images_lack_stops_them` in `crates/ldk/tests/node/restores.rs`

**How it showed.** A channel was opened and used after the replicas' backups. On the restored stores every start failed with `UnknownChannel`, and the cluster was shown no proof of that channel.

**Cause.** A start showed its secret only for a channel that the cluster had. By reading, a running node also waited for ever for the cluster to take such a channel's facts after `accept-loss`, which held up every other channel.

**Fix.** The start shows the secret, which also proves that the bundle is the right one. It closes the channel in LDK, raises an `Alarm`, and goes on. After `accept-loss`, a refusal for a channel that the cluster lacks is final.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
