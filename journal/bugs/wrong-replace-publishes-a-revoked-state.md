# A `replace` for two disks that are only unmounted, beside a whole image of a third machine, can publish a revoked commitment

- State: open
- Harm: revoked state
- Found by: the developers
- Test: `a_wrong_replace_beside_a_whole_image_signs_nothing_revoked` in `crates/consensus/tests/protocol/wrong_words.rs`

**How it showed.** Three replicas save an update. After a blackout two of them start on empty disks and the third on a backup. The operator gives `replace` for the two, and a close freezes the revoked state.

**Cause.** That looks exactly like two dead disks beside three sound ones, which the cluster has to survive.

**Mended for restored stores.** A [durable witness](../durable-witness.md) exposes the backup. That makes three lost stores, beside which `replace` changes nothing. A wrong `replace` beside a machine that was rolled back with both of its devices [still passes](../../docs/promises.md#what-no-design-can-fix).

**A second reader** accepts that for the five machines alone, as for [whole images](old-disks-with-no-proof-publish-a-revoked-state.md).
