# On restored stores with no proof and a replica away, a mere read can fork a channel, which can end in a revoked commitment

- State: open
- Harm: revoked state
- Found by: the fixes to reads and restores
- Test: `test_a_read_saves_nothing_on_backups_after_three_processes_restart` in `faults/tests/test_behind_forks.py`

**How it showed.** Three replica processes restarted during the wait for a proof, and a read saved a filler on the backups. With the newer stores back, 7 of 8 channels could not be closed, and one met [the loss of its last update](last-update-gives-way.md). By reading, a first read after that wait does the same. Release 0.3.0 saves nothing for a read.

**Cause.** A read outranks unseen tails by saving a filler, which takes a `seq`. It holds back only during the wait, and not where three replicas have a witness, which a restored store gets by rejoining (`quorum/src/replica/proof_wait.rs`).

**Tried.** Holding back during the wait mended the plain case. The filler stays, because without it one ordinary partition lets a read be taken back, while this takes five restored stores and no proof. A mark that voids tails and takes no `seq` would end both.
