# A kernel that renamed a disk's `wwid` made a whole store count as lost

- State: fixed
- Harm: stops
- Found by: a tester of the fit with outside software
- Test: `test_a_disk_that_a_new_kernel_renames_keeps_its_witness_and_a_copy_does_not` in `testing/faults/tests/test_witness_guard.py`

**How it showed.** With a stand-in for sysfs, five machines booted a kernel that names their NVMe disks by serial number in place of their EUI. All five waited for `attest`. No real disk was tried.

**Cause.** The witness's fingerprint is a hash that covers the `wwid`.

**Fix.** The store notes what the witness's disks were called. A disk with the same serial number, whose `wwid` has changed to one that the kernel builds from it, is the same disk. Any other change still makes the witness a copy.
