# If a real disk is started beside serving images from the last second before a power cut, two histories of a channel that are two or more updates apart can merge with no alarm

- State: open
- Harm: money
- Found by: a developer
- Test: `two_histories_that_are_far_apart_are_known_for_two` and `of_two_histories_that_are_far_apart_the_one_that_is_kept_is_not_revoked` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** Only in a test. Three or more stores are restored, and a peer goes on from the old state before any proof comes. When the newer stores return, the history that is ahead in every number is kept. Its commitment is not revoked, but the other's payments are gone, and a penalty lacks the other's HTLCs.

**Cause.** A state names only the digest before its own, so nothing shows whether it descends from one that is further back.

**Fix.** A [durable witness](../durable-witness.md) exposes restored stores and a [mark](../marks.md) whole images, so they write no second history. After a proof, or if the real disks return together, no two histories merge.

**What is left** lies inside [the window](../../docs/promises.md#the-window): the images have served, no proof has come, and a real disk is started beside them, which the runbook forbids. The damage is done once the images have gone on from an old state, and finding the fork would undo none of it. History rows keep no digests, so marking every such pair would also strand the channels of any old disk that lags by two updates.

**Left to try.** Stores now count their votes. An old disk's life and count are at most those of its slot's store that was vouched for at the cold start, and a real disk's are higher. If the peers kept that pair, they could raise an alarm and keep the real disk out.
