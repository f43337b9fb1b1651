# An unused `--allow-takeover` lets a standby fence the live node weeks later

- State: fixed
- Harm: stops
- Found by: a review
- Test: `a_word_that_is_not_used_ends_after_an_hour` in `crates/gateway/src/tenure.rs`

**How it showed.** A failover was called off after the word was given. The standby's next start took over from the node, which had served on.

**Cause.** The word ended only when it was used, or when another writer came.

**Fix.** It also ends after an hour.
