# In a copy of a pool's folder, certificates were not renewed, and a rotation locked the operator out

- State: fixed
- Harm: wrong answer
- Found by: a tester who followed the operator's manual
- Test: `test_a_certificate_is_renewed_by_its_expiry_and_not_by_its_files_time` in `testing/faults/tests/test_pool_folder.py`, and the test after it

**How it showed.** After `scp -r`, `pool renew` called a certificate with 30 days left up to date.

**Cause.** A certificate's age was its file's time, and only a link joined the cell's operator's bundle to the pool's.

**Fix.** It reads the certificate's expiry. Opening the folder makes a missing link again, and takes in a folder that stands in its place.
