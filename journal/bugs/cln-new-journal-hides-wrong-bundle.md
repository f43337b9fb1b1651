# With a new journal, Core Lightning starts on the wrong bundle and takes its guarded channels for unguarded

- State: open
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_new_journal_hides_no_wrong_bundle` in `crates/cln/tests/scripted/starts.rs`

**How it showed.** After `setup` with an unused bundle and `recover`, the node started, and its peers closed by force.

**Cause.** The bundle is checked against a journal's entry, and every channel that has none counts as unguarded.

**Not tried.** A channel should be unguarded only if the stock signer derives its keys. `listpeerchannels` does not show our keys, so they would have to be read from the first message of each `channeld`.
