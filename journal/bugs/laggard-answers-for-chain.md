# A replica that has missed a channel's close says that it knows its chain, so a read lacks a failed HTLC

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the core
- Test: `replicas_that_missed_a_channel_do_not_answer_for_its_chain` in `crates/claims/tests/chain/refunds.rs`

**How it showed.** Two replicas had missed a channel's whole life and could not catch up, and a third had no Bitcoin node. About one read in six lacked an HTLC that had been told as failed, and did not say that the chain was unknown.

**Cause.** A replica with no seal took the channel for open, and one answer of "known" was enough.

**Fix.** One that has not caught up for 5 s says that it does not know of a channel that it holds as open. The client then waits for those that do.
