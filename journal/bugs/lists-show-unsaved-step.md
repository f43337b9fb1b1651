# A list, or an operator's read, can show figures from an update that is not saved

- State: fixed
- Harm: minor
- Found by: a developer
- Test: `lists_and_an_operators_reads_show_nothing_undecided_as_saved` in `crates/consensus/tests/protocol/writers/tails.rs`

**How it showed.** Only in a test. The documents say so, and send a node to its own read.

**Cause.** Both merge a majority's records, with their tails. Only the writer can decide a tail, and an operator has no epoch.

**Tried.** A [veto](read-forks-restored-channel-later.md) takes a tail out of lists too, once a node's read has decided it. Before that, three answers cannot tell a tail that is saved from one that is not: leaving it out would hide a saved update whose receipt was lost.

**Fix.** Such figures are marked as undecided, in every client and in `quorumwatch channel`. The test used to ask that the tail be left out, and now asks for the mark.
