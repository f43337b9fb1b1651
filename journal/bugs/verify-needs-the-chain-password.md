# A backup could not be checked against the offline seed

- State: fixed
- Harm: minor
- Found by: a review that worked from the manual
- Test: `testing/faults/tests/test_backup.py`

**How it showed.** `backup verify --replica cluster/replica0` failed for want of the file `chain-password`, which only the hosts have.

**Cause.** It loaded the whole bundle.

**Fix.** It reads only the seed.
