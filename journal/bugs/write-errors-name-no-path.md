# Some commands that could not write a file did not say what was missing

- State: fixed
- Harm: minor
- Found by: a reading of the manual
- Test: `crates/quorumwatch/tests/operator/paths.rs`

**How it showed.** `backup save` into a folder whose parent was missing said "No such file or directory" of the file that it was to make. `chain --record`, `demo --out` and `pool init` named no path at all.

**Cause.** They passed the system's error on as it was.

**Fix.** The backup names the missing folder, also in a node's log. It does not make that folder, which may be on a disk that is not mounted. The others name their path.
