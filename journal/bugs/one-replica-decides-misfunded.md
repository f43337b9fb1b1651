# With a zone down, one replica's word had a sound channel refused as misfunded

- State: fixed
- Harm: wrong answer
- Found by: a tester of the clients
- Test: `nor_does_one_replica_stop_a_channel_where_a_new_writer_hears_only_three` in `crates/consensus/tests/protocol/admission.rs`

**How it showed.** One Bitcoin node gave a wrong amount, two replicas were down, and the gateway restarted. The next step got the final `CAUSE_MISFUNDED`.

**Cause.** The writer took the third lowest of the answers, which among three is the highest.

**Fix.** It takes the third highest, so three must say so. The other limits keep the strict reading, since their refusals pass.
