# `backup save` destroyed two lines of a copy that lacked its last line end

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `a_copy_without_its_last_line_end_loses_nothing` in `crates/client/src/backup/file.rs`

**How it showed.** A whole copy with one channel was left with none, and the command succeeded.

**Cause.** The next line was appended to the last.

**Fix.** Such a file is written anew, also by a node. `save` fails if what it reads back is damaged.
