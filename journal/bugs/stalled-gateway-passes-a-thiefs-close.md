# A gateway that stalled as it took up its new certificate carried out a thief's close

- State: fixed
- Harm: security
- Found by: a tester, from a gap that was known by reading
- Test: `test_nor_does_a_gateway_that_stalls_pass_his_last_call_on` in `testing/faults/tests/test_certificates.py`, which met the race in 1 of 7 runs without the fix, and `a_new_certificate_is_used_only_once…` in `crates/wire/tests/links.rs`

**How it showed.** A thief ordered a close just after the revocation. The gateway hung up on him, stalled for 4 s, and then sent the close under the new certificate.

**Cause.** Only [a pause of 3 s](gateway-lends-a-thief-the-new-certificate.md) kept such calls from the new links, and it ran on through the stall.

**Fix.** Each caller holds a pass with its series until its last call has ended. The process dials with a new certificate only once no pass of an earlier series is left. The timer is gone, so a node with no gateway no longer waits 3 s.

**A first version** left the pass of an ended connection in the list of seats, so the gateway stayed away until a new caller came. A tester found that before any release, and `test_a_gateway_dials_with_its_new_certificate…` shows it.
