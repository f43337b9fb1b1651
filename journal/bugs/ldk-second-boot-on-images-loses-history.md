# A second boot of the machines on whole images costs an LDK node's store its real history

- State: open
- Harm: lost data
- Found by: an independent tester of the connectors
- Test: `a_second_boot_on_images_loses_no_write` in `crates/ldk/src/store/log_tests.rs`

**How it showed.** The node wrote three keys on the images, with a reboot of the five machines in between. On the real disks its start failed as `Forked`, also after an idle run.
The recovery kept the images' history. The real one's keys were gone, and so was its monitor of an adopted channel that had been paid 100,000 sat.

**Cause.** Each boot begins another [trial](../ldk-images.md#two-histories-of-the-store), and `with_graft` splits off only one. The other still forks the log.

**Tried.** Nothing yet. Left to try: graft a chain of trials, in their order.
