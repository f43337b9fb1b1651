# The Python client sent its connection to the gateway through the host's web proxy

- State: fixed
- Harm: stops
- Found by: an independent tester
- Test: `test_the_hosts_web_proxy_is_not_used` in `clients/python/tests/test_gateway.py`

**How it showed.** With `https_proxy` in the node's environment, the client asked the proxy for 127.0.0.1, and each call ended as `Unknown`.

**Cause.** gRPC obeys those variables unless it is told otherwise.

**Fix.** The client turns the proxy off, as the Rust programs do.
