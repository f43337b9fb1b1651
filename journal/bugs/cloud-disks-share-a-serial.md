# On some clouds' NVMe machines, a mainnet replica refused any second disk as its witness's

- State: fixed
- Harm: stops
- Found by: a tester of the fit with outside software
- Test: `two_disks_of_one_controller_differ` in `crates/store/src/machine/devices.rs`

**How it showed.** With a stand-in for the sysfs of such a machine, `--check` said that a separate disk was the store's device. No real one was tried.

**Cause.** An NVMe disk shows its controller's serial number.

**Fix.** A disk is known by that and its `wwid` together. A witness that 0.5.0 wrote is still believed, and takes the new mark with its next write.
