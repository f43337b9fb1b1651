# After the upgrade, `GetKeys` gives an open 0.4.0 channel another payment basepoint

- State: fixed
- Harm: wrong answer
- Found by: a tester of the operator's tools
- Test: `a_replica_that_missed_an_opening_before_the_upgrade_gives_no_other_keys` in `crates/consensus/tests/protocol/writers/laggards.rs`

**How it showed.** One replica had missed 40 openings under 0.4.0, and was still cut off from its peers after the upgrade. Six or seven of the channels got a wrong basepoint, with no error.

**Cause.** One replica answers, and it took "no record" for "a new channel".

**Fix.** A replica gives keys for a channel that it lacks only once it has caught up with two trusted peers since it started. The upgrade restarts all five, so it then holds every channel that 0.4.0 opened. Until then the writer asks the next replica. Asking three for each request would have slowed the points that updates need.

**Cost.** There are no keys for a new channel until three replicas have been trusted, and none could be opened. [Pruned channels](pruning-changes-an-old-channels-keys.md) still get the wrong key.
