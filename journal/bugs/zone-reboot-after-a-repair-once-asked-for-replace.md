# Once, a successor asked for `replace` after two machines rebooted half a second after its acceptance

- State: seen
- Harm: stops
- Found by: a test
- Test: `test_a_zone_that_reboots_before_a_successor_has_rejoined_comes_back_by_itself` in `testing/faults/tests/test_moves.py`

**How it showed.** The test failed once in 21 runs on a crowded machine, just after [rests](../idle.md) came in. The build before passed 30 of 30. No replica can have rested then, since the incumbent had been silent for 2 s.

**Cause.** Unknown. The two may not have flushed the news of the acceptance, which is [a known limit](zone-reboot-as-a-move-ends-needs-the-operator.md). Killing the successor half a second later changed nothing.
