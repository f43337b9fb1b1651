# A call's headers were not charged to the gateway's memory

- State: fixed
- Harm: minor
- Found by: an independent tester of the gateway, and later a reader of its code
- Test: `test_a_calls_headers_count_against_the_gateways_memory` in `testing/faults/tests/test_core_gateway.py`

**How it showed.** Calls with 460 headers each took the gateway to 921 MiB, near its limit of 1 GiB. It takes the node's certificate.

**Cause.** A call was charged 16 KiB whatever its headers, and each takes about 200 bytes once it is parsed.

**Fix.** Each header past the sixteenth is charged 256 bytes. The gateway's memory was not measured again.
