# A read could call a close final before a majority had copied its preimage

- State: fixed
- Harm: wrong answer
- Found by: continuous integration
- Test: `a_final_close_comes_with_a_preimage_that_no_peer_has_copied_yet` in `crates/consensus/tests/protocol/full_replicas.rs`

**How it showed.** `test_a_read_that_shows_a_final_close_has_its_preimages` failed in two of three runs on a busy machine.

**Cause.** Found by reading. One replica's word makes a close final, while the preimages came from any majority's records. The first replica to read the chain need not be in that majority.

**Fix.** The answer that calls a close final carries that replica's preimages, and the gateway adds them to the read.
