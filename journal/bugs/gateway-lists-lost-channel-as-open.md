# The gateway listed a wholly lost channel as open, and refused to read it

- State: fixed
- Harm: minor
- Found by: an independent tester of the fixes
- Test: `test_the_gateway_gives_no_list_once_the_backups_are_proven_to_lack_a_channel` in `testing/faults/tests/test_behind_forks.py`

**How it showed.** A node that read each listed channel at its start met that refusal every time.

**Cause.** [An earlier fix](ldk-lost-new-channel-is-in-no-list.md) put such channels in the replicas' lists, and kept them out of the gateway's reads alone. No release has that.

**Fix.** The gateway's list leaves them out too. The operator's list has them.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
