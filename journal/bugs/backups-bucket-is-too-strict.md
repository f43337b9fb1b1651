# One passing error ended `backup fetch`, and Object Lock refused every copy

- State: fixed
- Harm: minor
- Found by: a tester of 0.7.0
- Test: `the_backups_requests_are_repeated_and_its_puts_have_checksums` in `crates/marks/tests/marks.rs`

**How it showed.** A single 500 failed the fetch, and each rerun failed on the files that it had. A locked bucket answered every put with 400. With the bucket in the URL's host, uploads worked and nothing could list them.

**Cause.** The backup shared the marks' client, which repeats nothing and sends no checksum. A node never listed.

**Fix.** The backup's client repeats a request three times and sends checksums. A fetch passes over a file with the same bytes. A node lists its folder once, and a failure counts as a failing backup.
