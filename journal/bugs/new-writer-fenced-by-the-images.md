# A writer that started just after the real disks had returned could be fenced by the one that had run on the images

- State: fixed
- Harm: stops
- Found by: a developer, who played the scenes of restores on whole images
- Test: `a_new_writer_outbids_one_that_the_replicas_have_only_heard_of` in `crates/consensus/tests/protocol/returns.rs`

**How it showed.** In about half of the runs, a fresh LDK node was told that another writer had taken over. A later start got through.

**Cause.** The real disks had heard of the images' last writer but held a lower promise, and the new writer outbid only that.

**Fix.** A writer that is taking over also outbids the epoch in each answer's head. A first try had used the one in the answers to a promise, which is only the stored one.
