# A put that followed a confirmed free was refused as full

- State: fixed
- Harm: wrong answer
- Found by: CI, in a test that failed 2 times of 24
- Test: `limits_are_refused_at_once_and_a_value_can_always_be_freed` in `crates/consensus/tests/protocol/values.rs`, `a_removal_frees_room_after_a_blackout` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** An LDK node on small disks removed all its keys, and a later write failed with `ValuesFull`, which says that sending again will not help.

**Cause.** The writer judged by the bytes that the replicas had reported at the last ping. And the node took a refusal as final while it still held pages for a trial, or their erasure was on its way.

**Fix.** A confirmed free counts at once. After a refusal the node erases all that it no longer needs, and puts again. The protocol's test had waited for a ping, and no longer does.

**The scene was wrong too.** It wrote 40 MiB where the quota falls to about 31, since the log keeps the room that it has taken. It passed only by outrunning the replicas' measure of their folders. Its writes now fit the least quota, together exceed the greatest, and wait for that measure.

**Cost.** A write that is rightly refused takes one more entry and one more try.
