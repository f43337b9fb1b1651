# The cap of 25 sat/vB also held adopted channels, whose closes then missed the mempool

- State: fixed
- Harm: money
- Found by: a tester of the LDK router
- Test: `an_adopted_channels_commitment_pays_its_way` in `crates/ldk/tests/node/spikes.rs`

**How it showed.** With mempools at 30 sat/vB, a broadcaster without packages was refused 79 times, and the payer took back a paid forward.

**Cause.** LDK asks for one rate for all anchor channels that the node funds.

**Fix.** While the node funds an adopted channel there is no cap, and the guarded channels that it opens get slots but no limits of their own. A node that has funded both kinds under 0.5.0 [keeps the cap](ldk-capped-fee-closes-channels.md).

**Cost.** A fee spike or a payer can take such a guarded channel to its fee limit, which closes it.
