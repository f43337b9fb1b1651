# A paused replica that was replaced wins its place back

- State: fixed
- Harm: minor
- Found by: a developer
- Test: `test_a_paused_replica_that_wakes_after_it_was_given_up_exits` in `testing/faults/tests/test_moves.py`

**How it showed.** On 0.4.0, a replica was paused and its successor started at an address that two peers knew. When the old one woke, the two outbid each other, and the old one ended up trusted. All 99,798 updates were saved, but an operator would next have destroyed the disk that was in service.

**Cause.** Peers told twins apart only by who answered at the address in their own file, and those files differed.

**Fix.** A successor has a higher generation. The old process learns that at its next connection, stores it, and exits. See [moves](../moves.md).
