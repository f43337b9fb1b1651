# Under load, a replica of 0.3.0 never counted as caught up beside upgraded ones

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: none since wire version 4, which no replica of 0.3.0 speaks

**How it showed.** At 800 updates a second, with 300 ms round trips and four replicas upgraded, the fifth lagged 24 s. `status --wait` failed, so the runbook forbade its upgrade.

**Cause.** A summary's new digest lies where 0.3.0 reads a hash of the facts, so that release asked for every record that changed.

**Fix.** A pong says whether its sender reads digests. Any other replica is listed changes in the old form. A full scan keeps its digests, so a replica that has just been upgraded still finds a forked history.
