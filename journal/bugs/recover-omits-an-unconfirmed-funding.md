# `recover` did not list a channel whose funding was still in the mempool

- State: fixed
- Harm: wrong answer
- Found by: a review, on real processes, before any release
- Test: `test_a_channel_whose_funding_is_unconfirmed_is_listed_and_awaited` in `testing/faults/tests/test_recover.py`

**How it showed.** It said that no channel was open, and ended. Nobody learned which peer to ask.

**Cause.** It listed the fundings that were unspent on the chain.

**Fix.** It lists, and waits for, every channel that no block has closed.
