# A list, or an operator's read, can show figures from an update that is not saved

- State: open
- Harm: minor
- Found by: a developer
- Test: `an_operators_read_shows_only_what_is_saved` in `crates/quorum/tests/protocol/writers/tails.rs`

**How it showed.** Only in a test. The documents say so, and send a node to its own read.

**Cause.** Both merge a majority's records, with their tails. Only the writer can decide a tail, and an operator has no epoch.

**Tried.** Nothing yet. Leaving tails out would hide an update whose receipt was lost. The likely fix marks such figures as undecided.
