# After slow rounds, a close can wait over 6 s for a replica that began its freeze and went away

- State: fixed
- Harm: stops
- Found by: the simulator
- Test: `failed_tries_do_not_make_the_others_wait_long_for_a_proposer_that_is_away` in `crates/consensus/tests/protocol/freezing.rs`

**How it showed.** After a storm that lost a fifth of all messages, three replicas had voted and no connected one had the certificate. The calm mined 20 blocks before another stepped in.

**Cause.** A replica's turn doubles with each failed try, up to 2 s for each replica before it (`consensus/src/close/freezer.rs`). It did not shrink when the proposer was known to be away, as [the wait of four rounds](dead-proposer-is-waited-for.md) does.

**Fix.** Whenever a peer comes or goes, a freeze whose last ballot is from one that is away is due within a first turn. A freeze that is unfinished for 5 s of calm now fails the simulator.
