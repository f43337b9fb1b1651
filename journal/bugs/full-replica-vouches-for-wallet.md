# Full replicas vouched for the fee wallet against HTLCs that they had never seen

- State: fixed
- Harm: money
- Found by: an independent tester of clients' requests
- Test: `a_replica_that_has_missed_updates_vouches_for_no_fee_wallet` in `crates/consensus/tests/protocol/full_replicas.rs`

**How it showed.** One zone's disks were full, and another's Bitcoin nodes were down. A wallet that could defend three channels of forwards admitted eight, and about 2,700 paid HTLCs were lost.

**Cause.** A replica's measure of the wallet counted as new however old its records were. The writer took the middle one, and dropped its own bookings as counted.

**Fix.** A measure is as old as the records under it. A replica that has not been level with its peers for 3 s gives none, whatever has held it back.

**Cost.** Forwards are declined while no replica is both level and following the chain.
