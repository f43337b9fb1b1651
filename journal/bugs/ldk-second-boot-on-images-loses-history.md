# A second boot of the machines on whole images cost an LDK node's store its real history

- State: fixed
- Harm: lost data
- Found by: an independent tester of the connectors
- Test: `images_that_have_served_keep_their_history_and_the_real_disks_refuse` in `crates/ldk/tests/node/restores.rs`

**How it showed.** The node wrote three keys on the images, with a reboot of the five machines in between. On the real disks its start failed as `Forked`, also after an idle run.
The recovery kept the images' history. The real one's keys were gone, and so was its monitor of an adopted channel that had been paid 100,000 sat.

**Cause.** Each boot begins another [trial](../ldk-images.md#two-histories-of-the-store), and `with_graft` splits off only one. The other still forks the log.

**Fix.** Images refuse to serve, unless they are from [the window](../../docs/promises.md#the-window). Once those have served, the real disks refuse, so neither history is overwritten. The node [merges nothing](../ldk-images.md#merging-them-which-was-removed). A real disk beside serving images is [a limit](restored-values-merge-by-stamp.md).
