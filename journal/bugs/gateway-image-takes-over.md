# An image of a gateway's whole disk can replace the run during which it was taken, if that is silent or on the same kernel

- State: limit
- Harm: stops
- Found by: a developer, by reading
- Test: `test_an_image_of_a_gateways_disk_is_stale_once_that_gateway_has_restarted` and the test after it in `testing/faults/tests/test_core_gateway.py`

**Cause.** An image keeps the tenure file's inode and creation time. A gateway that starts on it has the same bytes, and meets the same cluster, as the original after a crash. That one must take over by itself.

**Fix.** Each run notes the kernel's boot id. A start under another one stays fenced if three replicas go on hearing a writer for 5 s. It costs one round of statuses after a reboot.

**The limit.** An original that is paused or cut off looks like one that has crashed. Under the same boot id nothing is asked, since a standby of the same folder must replace a live run.

**The bound.** Each run has a new mark, so the image replaces only that run, and no later one and no successor. The original then stays fenced, and nothing that was saved is lost.
