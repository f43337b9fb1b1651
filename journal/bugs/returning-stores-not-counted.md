# The newer stores did not end BEHIND unless each machine was rebooted for the swap

- State: fixed
- Harm: stops
- Found by: an independent tester of the core protocol
- Test: `test_the_real_disks_return_with_no_reboot_and_do_not_hide_what_the_images_saved` in `testing/faults/tests/test_behind_salvage.py`

**How it showed.** All five newer stores were put back with plain restarts. All were trusted, and `status` said BEHIND for good.

**Cause.** A backup has its store's name. Once it had written more than was lost, its witness showed the real store to be old, and only a store with nothing against it could count as returned.

**Fix.** Any undamaged store that starts with the proven state has returned. It still rejoins as a lost one.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
