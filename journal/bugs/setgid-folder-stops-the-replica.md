# A store's folder with mode 2750 stops the replica under its own unit

- State: fixed
- Harm: stops
- Found by: a review
- Test: `closing_a_folder_asks_for_no_set_group_id_bit_which_the_unit_forbids` in `crates/store/tests/store/durable_witness.rs`

**How it showed.** The replica could not make its folder private, and exited at every start.

**Cause.** Its `chmod` kept the set-group-ID bit, which `RestrictSUIDSGID` forbids.

**Fix.** It keeps only the owner's rights (`store/src/machine/private.rs`).
