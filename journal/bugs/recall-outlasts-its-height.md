# A writer that was paused during a recall handed out the signatures of a forward that had become stale

- State: fixed
- Harm: money
- Found by: the simulator
- Test: `no_forward_is_signed_once_it_is_stale` in `testing/sim/tests/seeds.rs`

**How it showed.** In 2 of the first 500 seeds of `--stale-offers`, a step was sent again to a frozen channel, and the writer stood still for hours between asking the replicas and their last answer. It then signed an offer that was over half a delta past its expiry. Release 0.6.0 does the same, by reading.

**Cause.** A recall chose its stale offers when it began.

**Fix.** It judges them when it ends, as a save does.
