# `pool upgrade` reported success while all five ran the old program

- State: fixed
- Harm: wrong answer
- Found by: a tester of pools
- Test: `test_a_program_behind_a_wrapper_is_upgraded_and_a_missing_one_is_named` in `testing/faults/tests/test_pool_upgrades.py`

**How it showed.** `host.command` began with `nice`, or named a program that was not installed.

**Cause.** The agent looked only at the command's first word, and took whatever it could not read for unchanged.

**Fix.** It compares every program that the command names. What it cannot read is outdated, and `pool status` gives the cause. A start that fails no longer records its inputs. A program that only a script names is still not seen, which the manual says.
