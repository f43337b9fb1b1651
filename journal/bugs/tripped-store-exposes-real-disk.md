# The witnesses of a store that had tripped exposed the real disk for good

- State: fixed
- Harm: stops
- Found by: a developer, before any release had it
- Test: `test_the_real_disks_return_with_no_reboot_and_do_not_hide_what_the_images_saved` in `testing/faults/tests/test_behind_salvage.py`

**How it showed.** Five images saved 20 updates and tripped. The real disks were mounted with no reboot, as `status` advised, and at least three counted as lost.

**Cause.** Both histories have one store's name, and the images' log had grown longer than the real one.

**Fix.** A store that trips withdraws both of its witnesses. A real disk on that machine is then unwitnessed, and takes `attest`.
