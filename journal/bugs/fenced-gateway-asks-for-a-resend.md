# A fenced gateway answers an update with a new ticket, not with `fenced`

- State: fixed
- Harm: minor
- Found by: a tester who checked a record of clients' calls
- Test: `a_gateway_that_was_replaced_says_so_and_takes_over_again_only_when_allowed` in `crates/quorumwatch/tests/operator/gateway_answers.rs`

**How it showed.** After answering `fenced`, the gateway answered `refused`, `CAUSE_STALE_TICKET`, with a ticket for resending. Nothing is saved, and a current ticket gets `fenced`, so the cost is one round trip. The Python writers hide it. It takes a plain takeover, then an update whose ticket is void. A read that is itself answered `fenced` voids it.

**Cause.** The code in crates/gateway/src/service.rs checks the ticket before the writer is asked. `writer()` at line 91 knows only a fence at the start.

**Fix.** Every call first looks whether the writer has finished, and gets its final error.

**Cost.** One look at a shared flag for each call.
