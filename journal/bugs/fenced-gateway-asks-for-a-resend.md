# A fenced gateway answers an update with a new ticket, not with `fenced`

- State: open
- Harm: minor
- Found by: a tester who checked a record of clients' calls
- Test: `faults/tests/open/test_fenced_gateway_asks_for_a_resend.py`

**How it showed.** After answering `fenced`, the gateway answered `refused`, `CAUSE_STALE_TICKET`, with a ticket for resending. Nothing is saved, and a current ticket gets `fenced`, so the cost is one round trip. The Python writers hide it. It takes a plain takeover, then an update whose ticket is void. A read that is itself answered `fenced` voids it.

**Cause.** The code in crates/gateway/src/service.rs checks the ticket before the writer is asked. `writer()` at line 91 knows only a fence at the start.

**Left to try.** Have `writer()` return the writer's final error once it has finished. That covers every call that the gateway answers by itself.
