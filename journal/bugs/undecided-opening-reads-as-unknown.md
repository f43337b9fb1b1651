# On full disks a read says "unknown channel" for good, and the opening comes back

- State: fixed
- Harm: wrong answer
- Found by: a tester of the core
- Test: `full_disks_deny_no_opening_that_they_cannot_veto` in `crates/consensus/tests/protocol/writers/denials.rs`

**How it showed.** An opening had reached one replica, which then stopped, and the other disks were full. A read failed with the final `UnknownChannel`. With room again and nothing resent, the channel read as open.

**Cause.** A view with no record became that refusal, although full disks had flushed no veto and the view was undecided.

**Fix.** Only a decided view denies a channel. Any other is refused as `DisksFull` or `ClusterBehind`, which pass.

**Cost.** While disks are full and a replica is away, a node that reads an unopened channel waits for room or for that replica.
