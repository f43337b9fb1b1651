# Keys files with `#` in a key, quotes, `export` or one named profile were misread

- State: fixed
- Harm: minor
- Found by: a tester of 0.7.0
- Test: `keys_are_read_as_people_save_them` in `crates/marks/tests/marks.rs`

**How it showed.** The server answered 403, or `--check` said that a file with keys had none.

**Cause.** The parser took any `#` or `;` for a comment, and only the profile `default` was read.

**Fix.** A comment takes a space before it, quotes and `export` are dropped, and a bundle's only profile counts. A refusal names the profile. A tester found that this made a token of `aws_session_token = # none`, so a token that begins with either sign is now a comment (`a_comment_in_place_of_a_token_is_no_token`).
