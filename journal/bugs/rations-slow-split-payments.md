# Rations slow a channel on which one payment in four succeeds, if payments come in parts

- State: fixed
- Harm: minor
- Found by: a tester of the clients
- Test: `a_channel_on_which_one_split_payment_in_four_succeeds_is_never_slowed` in `crates/consensus/tests/protocol/rations.rs`

**How it showed.** After 1,968 HTLCs, a quarter of them settled with their preimages saved, a step was refused as `CAUSE_DISKS_FULL`. It takes plain use with rations in force: payments of four parts.

**Cause.** Each part is charged, but a call credits only one HTLC for each hash (crates/writer/src/admission.rs). By reading, credit is also lost whenever a channel has no debt (crates/policy/src/rations.rs), so successes before failures count for nothing.

**Fix.** Each part earns credit, and a channel keeps what it has not used, up to 3,864 HTLCs.

**Cost.** A few bytes of the writer's memory for each channel, while rations are in force.
