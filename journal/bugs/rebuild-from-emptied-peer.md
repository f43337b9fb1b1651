# A rebuild took an emptied peer's word that values do not exist

- State: fixed
- Harm: lost data
- Found by: a tester of the store
- Test: `a_rebuild_does_not_take_an_emptied_peers_word_for_what_its_last_store_listed` in `crates/consensus/tests/protocol/unreadable_values.rs`

**How it showed.** The source of a rebuild restarted with its disk unmounted. The rebuild ended at once, and a read then showed thousands of values as they were before their acknowledged puts.

**Cause.** A lost store answered a fetch of values under its predecessor's incarnation. Only fetches of channels left that out.

**Fix.** Every fetch is answered in the store's own life, so the page is void.
