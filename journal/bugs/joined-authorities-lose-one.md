# A `trusted.pem` that was joined from two files lost its second authority

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `each_authority_of_a_joined_file_counts` in `crates/wire/tests/links.rs`

**How it showed.** `status` took a sound cluster for down.

**Cause.** The parser knows `BEGIN` only at a line's start, and the first file lacked its last line end, or the second had a byte order mark.

**Fix.** Both are mended as the file is read.
