# Three stores that returned together in a blackout could drop their stand-ins' last update without `replace`

- State: fixed
- Harm: revoked state
- Found by: independent testers of the fixes
- Test: `test_the_real_disks_return_with_no_reboot_and_do_not_hide_what_the_images_saved` in `testing/faults/tests/test_behind_salvage.py`

**How it showed.** Three stand-ins had saved an update alone, and the operator swapped all three at once. In 2 of 10 runs the cluster served without that update, and a close published the revoked commitment. [A fix for old copies](old-store-reopens-setback-in-blackout.md), since undone, made that certain in a second setback.

**Cause.** A store marks itself as lost when it hears of the setback. The other two could finish their comparison with pages from before that.

**Fix.** During a setback, a doubted store whose page does not know of it counts as lost until its next page.

**Since 0.5.0.** Setbacks are gone, and the test plays what is left of this scene. See [salvage](../salvage.md).
