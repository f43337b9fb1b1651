# A witness path with `..` in it reached a unit's root command

- State: fixed
- Harm: security
- Found by: an independent tester of the guards and limits
- Test: `test_init_refuses_a_witness_path_that_leads_out_of_memory` in `testing/faults/tests/test_operator_hosts.py`

**How it showed.** `/dev/shm/../../etc` passed `init`, and the unit would have given that folder to the service.

**Cause.** The list of shared folders was compared with the path as written.

**Fix.** A unit names no path with `..` in it.
