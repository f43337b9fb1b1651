# On restored stores with no proof and a replica away, a mere read can fork a channel, which can end in a revoked commitment

- State: fixed
- Harm: revoked state
- Found by: the fixes to reads and restores
- Test: `reads_and_refusals_start_no_second_history_on_restored_stores` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** Three replica processes restarted during the wait for a proof, and a read saved a filler on the backups. With the newer stores back, 7 of 8 channels could not be closed, and one met [the loss of its last update](last-update-gives-way.md). By reading, a first read after that wait does the same. Release 0.3.0 saves nothing for a read.

**Cause.** A read outranked unseen tails by saving a *filler*, an update that repeated our newest commitment and took a `seq`. It held back only during the wait, and not where three replicas had a witness, which a restored store gets by rejoining.

**Fix.** A *veto* has taken the filler's place. It is an epoch in the channel's record, which voids earlier epochs' tails after the saved state. It is flushed, ranked and copied as a tail is, but starts no history: any later saved state ends it. It gives way to a tail that is proven or noted, so it does not void [the last update of stores that return](last-update-gives-way.md).

**Cost.** The disk format is 4, so an upgraded replica cannot go back to 0.3.0 on its own store. Vetoes travel in trailing fields, so the upgrade is rolling, and the read's promise holds once all five are upgraded.
