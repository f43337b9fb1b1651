# A cooperative close that will be refused has forwards from its channel refused meanwhile

- State: fixed
- Harm: minor
- Found by: a tester who recorded clients' requests
- Test: `nor_does_one_that_has_yet_to_be_refused` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** 7 of 20 forwards that overlapped such a close got `CAUSE_FORWARD_INCOMING_CLOSED`, though the channel stayed open.

**Cause.** The writer marked the channel's hashes [until the order's answer](refused-close-stops-forwards.md). A channel that has any cannot close cooperatively.

**Fix.** Only a forced close marks them.

**Cost.** None.
