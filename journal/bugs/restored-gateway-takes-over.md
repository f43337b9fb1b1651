# A replaced gateway that is started from a backup of its folder takes over again

- State: fixed
- Harm: stops
- Found by: a developer
- Test: `test_a_replaced_gateway_stays_fenced_when_its_folder_is_restored` in `testing/faults/tests/test_core_gateway.py`

**How it showed.** A gateway on a copy of a fenced gateway's folder becomes the writer, and fences its successor. The documents say so.

**Cause.** A standby is made by copying the folder too, and must take over. Nothing in a copy tells the two apart.

**Tried.** No rule can tell them apart. A backup from before the fencing has the same bytes as a standby's copy from that time, and meets the same cluster if the successor has just died, when the standby must take over.

**Fix.** Every copy stays fenced until `--allow-takeover`, which [names the writer](../takeovers.md) that it may replace. The scene `fenced_node_not_told.py` relied on a copy taking over. It is now `test_a_standby_takes_over_only_at_the_operators_word`, with that one command added. `fenced_gateway_refuses.py` and `fenced_gateway_grows.py` start their standby from a copy too. Their bugs keep their own tests, which do not.
