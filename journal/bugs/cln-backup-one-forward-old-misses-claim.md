# A Core Lightning recovery loses a forward that is an unguarded channel's only change since the backup

- State: fixed
- Harm: money
- Found by: a tester of Core Lightning
- Test: `a_close_is_searched_whatever_onchaind_calls_it` in `crates/cln/tests/scripted/preimages.rs`

**How it showed.** The payee claimed 500,000 sat on chain while the node and the cluster ran. The payer then timed the guarded incoming HTLC out.

**Cause.** The search for preimages began only at one line of `onchaind`'s log, which it does not write for the very next commitment.

**Fix.** Every close of an unguarded channel is searched, and no log line is read.

**Cost.** Each block is fetched once more while such a close resolves. An HTLC that has no output in it fails six blocks after its expiry, and no longer with the close.
