# A client that withheld a receipt could stop a sound cluster

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_client_that_has_a_saved_tail_dropped_stops_only_that_channel` in `crates/consensus/tests/protocol/false_proofs.rs`

**How it showed.** A raw client saved an update, sent no receipt, vetoed the tail and showed the secret. The cluster took itself to be behind.

**Cause.** A record kept no trace of a tail that it had dropped.

**Fix.** It keeps the highest `seq` and commitment of ours that it has ever accepted. A proof within those stops only its channel.
