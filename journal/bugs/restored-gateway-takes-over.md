# A replaced gateway that is started from a backup of its folder takes over again

- State: open
- Harm: stops
- Found by: a developer
- Test: `test_a_replaced_gateway_stays_fenced_when_its_folder_is_restored` in `faults/tests/test_core_gateway.py`

**How it showed.** A gateway on a copy of a fenced gateway's folder becomes the writer, and fences its successor. The documents say so.

**Cause.** A standby is made by copying the folder too, and must take over. Nothing in a copy tells the two apart.

**Tried.** Nothing yet. A copy of a folder that has served could stay fenced until `--allow-takeover`, but every documented failover would then need that step.
