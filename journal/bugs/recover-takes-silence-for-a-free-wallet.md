# `recover` emptied the fee wallet of salvaging replicas that were only down

- State: fixed
- Harm: money
- Found by: a developer, by reading
- Test: `test_replicas_that_are_only_down_keep_the_wallet` in `testing/faults/tests/test_recover_disarms_the_salvage.py`

**How it showed.** Two stores held an HTLC that the backup lacked. While all five processes were down, `recover --yes` swept the coins that they needed to claim it.

**Cause.** [The earlier fix](recover-disarms-the-salvage.md) kept the wallet while some replicas were silent, and took the silence of all five for their end.

**Fix.** Silence proves nothing, so the wallet then stays until the operator says `--replicas-gone`. `--yes` does not say that.
