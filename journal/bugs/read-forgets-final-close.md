# With Bitcoin nodes down, a read says that nothing has failed and the close is not final

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of clients' records under load
- Test: `one_replica_that_sees_the_chain_answers_for_it` and the two tests after it in `crates/claims/tests/chain/refunds.rs`

**How it showed.** With four Bitcoin nodes down and `HtlcFailed` already sent, 146 of 200 reads had neither the failed HTLC nor the final close.

**Cause.** A replica that did not see the chain answered that it had found nothing, and the writer took the first three answers.

**Fix.** Each answer says whether its replica has read that channel from a chain that it believes. The writer waits for one that has, and asks again of one that is at work on it. If none knows, the answer says so: `is_unknown` in Rust, and `is_chain_unknown` from the gateway. The read does not fail, since the node needs the channel's state and preimages all the same.

**Cost.** A read of a frozen channel can wait up to 2 s. The answer has two more fields, which 0.3.0 passes over. A replica of 0.3.0 still answers as if it knew.
