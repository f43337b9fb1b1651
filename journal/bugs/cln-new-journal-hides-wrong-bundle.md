# With a new journal, Core Lightning starts on the wrong bundle and takes its guarded channels for unguarded

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `a_new_journal_hides_no_wrong_bundle` in `crates/cln/tests/scripted/starts.rs`

**How it showed.** After `setup` with an unused bundle and `recover`, the node started, and its peers closed by force.

**Cause.** The bundle is checked against a journal's entry, and every channel that has none counts as unguarded.

**Fix.** The node's datastore records the bundle, with the channels from before it, so that travels with the database. A start on another bundle is refused, before it connects, while a later channel is unspent.

**Not chosen.** No command shows our keys. They are in `channeld`'s first message, which comes only after the node has started.

**What remains.** A database gets the record at its first start after 0.5.0, so one whose journal is lost before then is not protected.
