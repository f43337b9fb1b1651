# A `replace` for disks that are only unmounted, beside one that is silently old, can publish a revoked commitment

- State: open
- Harm: revoked state
- Found by: the developers
- Test: `a_wrong_replace_beside_a_silently_old_disk_signs_nothing_revoked` in `crates/quorum/tests/protocol/wrong_words.rs`

**How it showed.** Three replicas save an update. After a blackout two of them start on empty disks and the third on a backup. The operator gives `replace` for the two, and a close freezes the revoked state.

**Cause.** That looks exactly like two dead disks beside three sound ones, which the cluster has to survive.

**Tried.** The cluster waits for the operator, whom `status` and `replace` tell what to look for, and a proof from the node or a peer stops it afterwards. Refusing `replace` would stop it for good after two dead disks and a blackout. See [the promises](../../docs/promises.md#what-no-design-can-fix).
