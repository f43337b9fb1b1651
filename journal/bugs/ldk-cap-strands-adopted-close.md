# The cap of 25 sat/vB also held adopted channels, whose closes then missed the mempool

- State: fixed
- Harm: money
- Found by: a tester of the LDK router
- Test: `an_adopted_channels_commitment_pays_its_way` in `crates/ldk/tests/node/spikes.rs`

**How it showed.** With mempools at 30 sat/vB, a broadcaster without packages was refused 79 times, and the payer took back a paid forward.

**Cause.** LDK asks for one rate for all anchor channels that the node funds.

**Fix.** While the node funds an adopted channel there is no cap.

**Cost.** A fee spike or a payer can take [a guarded channel](ldk-one-rate-for-all-channels.md) to its fee limit, which closes it.
