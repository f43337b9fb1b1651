# A pool neither replaced nor drained a host whose disk hung, until it was switched off

- State: fixed
- Harm: stops
- Found by: a tester of pools
- Test: `a_replica_whose_disk_has_long_hung_gives_up_its_slot` in `crates/consensus/tests/protocol/moves.rs`

**How it showed.** With one host's file system frozen, its successor was never accepted.

**Cause.** Peers vote only if the replica is silent or draining. A hung one still answers, and its agent cannot write the file that drains it.

**Fix.** A replica whose disk has counted as hung for 10 s tells its peers that it drains, and counts the votes as any other does. The model's scene `Ailing` has such replicas.

**Cost.** A wrong map can replace a replica after a hang of 13 s, as it can after a silence of 2 s.
