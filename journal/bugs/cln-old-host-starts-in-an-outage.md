# A Core Lightning host that was left by a move or restored in place can publish an unguarded channel's revoked commitment if it starts in an outage

- State: open
- Harm: revoked state
- Found by: a tester, on a real node
- Test: `a_host_that_was_left_by_a_move_signs_nothing_revoked` in `crates/cln/tests/scripted/old_state.rs`

**How it shows.** The node moves, with an HTLC pending on a channel from before the connector. Thirty blocks later the old host boots while three replicas are down. It starts after 10 s, and fails that channel at its old commitment. Stock Core Lightning would do so at any time. Guarded channels are safe.

**Cause.** With no majority a node starts on its own folder's word, so that its unguarded channels work. The old host's folder is no copy, and nothing on it tells this start from a reboot. The same holds for a disk's image, and for a backup that is written over the folder's own files, as `cp` and `rsync` do.

**Done.** A host that has once been refused at a start, and [a copied folder](cln-restored-folder-starts-in-an-outage.md), now need a majority. The manual's move deletes the old folder.

**Left to try.** Ask whichever replicas answer for the last writer, since one that knows a later epoch is proof enough. With none, only refusing every close until the start is level would help, and a rightful node would then lose the HTLCs that expire in the outage.

**Until it is mended,** delete the folder `quorumwatch` on a host that the node has left, and after any restore.
