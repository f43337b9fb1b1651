# After whole images of three machines, two histories of a channel that are two or more updates apart can merge with no alarm

- State: open
- Harm: money
- Found by: a developer
- Test: `two_histories_that_are_far_apart_are_known_for_two` in `crates/consensus/tests/protocol/forks.rs`

**How it showed.** Only in a test. Three or more stores are restored, and a peer goes on from the old state before any proof comes. When the newer stores return, the history that is ahead in every number is kept. Its commitment is not revoked, but the other's payments are gone, and a penalty lacks the other's HTLCs.

**Cause.** A state names only the digest before its own, so nothing shows whether it descends from one that is further back.

**Mended for restored stores.** A [durable witness](../durable-witness.md) exposes the restored stores, so they write no second history. Three machines that are rolled back with both of their devices still pass, which [no design can prevent](../../docs/promises.md#what-no-design-can-fix). Their forks could be found if history rows kept their digests, which is not built. Marking every such pair would also strand the channels whose steps the node merely sent again.
