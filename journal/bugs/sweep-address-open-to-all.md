# `init` took a sweep address that anyone can spend

- State: fixed
- Harm: money
- Found by: an independent tester of the operator's tools
- Test: `test_init_refuses_a_sweep_address_that_anyone_can_spend` in `testing/faults/tests/test_operator_hosts.py`

**How it showed.** An anchor address, a future witness version and the script `OP_TRUE` were all accepted on the main chain.

**Cause.** Only the network was checked.

**Fix.** Outside regtest, `init` refuses those. A cluster that exists still starts.
