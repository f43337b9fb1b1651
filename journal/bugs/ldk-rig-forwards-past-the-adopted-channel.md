# The scene of a payee that claims on an adopted channel often missed that channel, and sometimes hung

- State: fixed
- Harm: minor
- Found by: CI
- Test: `ldk_failover --only collusion`

**How it showed.** A forced close was not seen at both ends, in 6 of 150 runs on a crowded machine. Of 8 runs that passed, 3 had the preimage before any block.

**Cause.** The router had a guarded channel to the payee too, and LDK forwards over any channel with the next peer. No adopted channel then had the HTLC, so the router could pick the one to the killed payer to close.

**Fix.** The payee has only the adopted channel, and the scene fails if the preimage needs no block. It then passed 60 of 60 runs.
