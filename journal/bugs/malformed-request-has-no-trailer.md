# A request that was no protobuf got `INTERNAL` and no error trailer, which reads as unknown

- State: fixed
- Harm: minor
- Found by: an independent tester of the clients and gateway
- Test: `test_a_request_that_is_no_protobuf_is_refused` in `testing/faults/tests/test_core_gateway.py`

**How it showed.** The node was told to send such a request again.

**Cause.** gRPC's library answers before any handler runs.

**Fix.** The gateway turns that answer into a refusal.
