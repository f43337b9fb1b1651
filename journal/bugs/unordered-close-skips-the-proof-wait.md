# A peer's `error` got a revoked commitment published inside the wait for a proof

- State: fixed
- Harm: revoked state
- Found by: a tester of the core
- Test: `a_peers_error_on_images_closes_nothing_before_the_proof_or_after` in `crates/consensus/tests/protocol/held_closes.rs`

**How it showed.** Five whole images started. A peer sent an `error`, the node asked for an unordered close, and our revoked commitment went out ten seconds before another peer's proof.

**Cause.** Only the chain watcher heeded the wait. The freezer took any request for an order. It also finished a seal that one image had brought along, and forced a channel that the images had frozen for a cooperative close.

**Fix.** The freezer checks the wait where it decides to seal, whoever asks. It stores the close in the record as a fact, which spreads like any other, and every replica takes those up when its wait ends. The call ends as unknown once three have stored it.

| option | why not |
| --- | --- |
| Refuse it, or hold it in memory | A restart loses the close. |
| Freeze, and hold only the broadcast | A freeze on images is a fork, so the real disks could never close the channel. |
| Seal, and hold the choice | A sealed channel cannot be read until it is frozen. A node that restarted would wait for that, and so meet no peer with a proof. |

**Cost.** After all five machines reboot, such a close begins up to a minute later. So does an unordered freeze that the blackout caught before its choice. The fact is new in disk format 6.
