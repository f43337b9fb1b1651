# If a real disk is started beside serving images from the last second before a power cut, two histories of a channel that are two or more updates apart can merge with no alarm

- State: fixed
- Harm: money
- Found by: a developer
- Test: `two_histories_that_are_far_apart_are_known_for_two` in `crates/consensus/tests/protocol/resumptions.rs`

**How it showed.** Only in a test. Three or more stores are restored, and a peer goes on from the old state before any proof comes. When the newer stores return, the history that is ahead in every number is kept. Its commitment is not revoked, but the other's payments are gone, and a penalty lacks the other's HTLCs.

**Cause.** A state names only the digest before its own, so nothing shows whether it descends from one that is further back.

**Fix.** A [durable witness](../durable-witness.md) exposes restored stores and a [mark](../marks.md) whole images, so they write no second history. After a proof, or if the real disks return together, no two histories merge.

A real disk that is started beside serving images is known by its count of votes. It [stops the cluster](../contests.md) with an alarm, and both histories stay as they are.
