# For a while before any release, root's `--allow-takeover` kept the gateway from starting

- State: fixed
- Harm: stops
- Found by: the fixes to reads and restores
- Test: `test_roots_allow_takeover_leaves_the_tenure_with_its_owner` in `testing/faults/tests/test_core_gateway.py`, which needs root

**How it showed.** It left `gateway-tenure.json` to root, and the service's gateway could not read it.

**Cause.** The command had come to rewrite the file, where it used to remove it.

**Fix.** The new file keeps the old one's owner.
